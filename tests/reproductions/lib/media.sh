# shellcheck disable=SC2034 # The scripts read the variables that these functions set.
# MPEG-TS inputs and recordings. It needs ffmpeg with libx264 and libx265.
source "$(dirname "${BASH_SOURCE[0]}")/common.sh" || exit 2
command -v ffmpeg > /dev/null || abort_setup "ffmpeg is not installed"

# encode_stream FILE DURATION_S FFMPEG_OUTPUT_OPTION...: encodes a test pattern (input 0) and a tone (input 1).
encode_stream() {
    ffmpeg -nostdin -v error -f lavfi -i "testsrc2=size=${VIDEO_SIZE:-320x180}:rate=30" -f lavfi -i sine=sample_rate=48000 \
        -t "$2" "${@:3}" -f mpegts "$1" || abort_setup "ffmpeg cannot encode $1"
}

# send_stream FILE URL FFMPEG_OUTPUT_OPTION...: sends all streams of FILE in real time, without encoding them again.
send_stream() { run_on server ffmpeg -nostdin -v error -re -i "$1" -map 0 -c copy "${@:3}" -f mpegts "$2"; }

# start_json_publisher NAME ARGUMENT...: starts `publish --json` and waits until it is live. It sets publisher_pid.
start_json_publisher() {
    start_on server "$1" --json publish "${@:2}"
    publisher_pid=$!
    wait_for_line "$1.log" '"live"' || abort_setup "the publisher is not live: $(tail -1 "$1.log")"
}

# start_recorder HOST NAME ARGUMENT...: runs `watch --json --output -` into NAME.out. It sets recorder_pid.
start_recorder() {
    ip netns exec "rep-$1" "$BINARY" --json watch "${TICKET:-viewer.ticket}" --output - "${@:3}" > "$2.out" 2> "$2.log" &
    recorder_pid=$!
    disown
}

# stop_client PID NAME: sends SIGTERM and waits for the summary in NAME.log.
stop_client() {
    kill "$1"
    wait_for_line "$2.log" '"summary"' || abort_setup "$2 printed no summary"
}

# get_counter NAME FIELD: prints a field of the last progress or summary event in NAME.log.
get_counter() { grep -oE "\"$2\":[0-9]+" "$1.log" | tail -1 | cut -d: -f2; }

# print_counters NAME: prints the fields of the summary that are not 0.
print_counters() { echo "$1: $(grep '"summary"' "$1.log" | grep -oE '"[a-z_]+":[1-9][0-9]*' | tr -d '"' | xargs)"; }

# hash_pictures FILE [STREAM]: prints the MD5 of each decoded picture. Decoder errors go to FILE.errors.
hash_pictures() {
    ffmpeg -nostdin -v error -threads 1 -i "$1" -map "0:${2:-v:0}" -vsync passthrough -autoscale 0 -f framemd5 - 2> "$1.errors" |
        awk '!/^#/ { print $NF }'
}

# count_packets FILE SELECTOR: prints the number of packets of the first video (v) or audio (a) stream.
count_packets() { ffprobe -v quiet -f mpegts -select_streams "$2:0" -show_entries packet=size -of csv "$1" | grep -c '^packet'; }
