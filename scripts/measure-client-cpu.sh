#!/usr/bin/env bash
# Prints the CPU time and the wakeups of publish, watch and call on a local cluster, for each thread.
#
# usage: [INPUT=synthetic|udp|stdin] scripts/measure-client-cpu.sh BINARY [VIDEO_KBPS...]
#
# With udp or stdin, ffmpeg feeds each sender MPEG-TS, and the parties of the call write what they receive.
set -euo pipefail
shopt -s nullglob

binary=$(realpath "$1")
shift
(($#)) || set -- 300 1200 8000
duration_s=${DURATION_S:-10}
input=${INPUT:-synthetic}
next_port=$((20000 + RANDOM % 9000))
directory=$(mktemp -d)
process_ids=()
trap 'kill "${process_ids[@]}" 2> /dev/null; wait; rm -rf "$directory"' EXIT
cd "$directory"

TMPDIR=$directory "$binary" dev --relays 1 > dev.log &
process_ids+=($!)
until grep -qs Ctrl-C dev.log; do sleep 0.1; done
cd blindrelay-*

# start_client NAME ARGUMENT...
start_client() {
    "$binary" "${@:2}" <&0 > /dev/null 2> "$1.log" &
    clients[$1]=$!
    process_ids+=($!)
}

# start_sender NAME ARGUMENT...
start_sender() {
    local encoder=(ffmpeg -nostdin -loglevel quiet -re -i source.ts -c copy -pes_payload_size 0 -muxdelay 0 -f mpegts)
    case $input in
        synthetic) start_client "$@" --video-kbps "$video_kbps" ;;
        stdin) start_client "$@" --input - --input-mode live < <("${encoder[@]}" -) ;;
        udp)
            start_client "$@" --input "udp://127.0.0.1:$((++next_port))" --input-mode live
            "${encoder[@]}" "udp://127.0.0.1:$next_port?pkt_size=1316" &
            process_ids+=($!)
            ;;
    esac
}

# Prints the name of the client and the thread, the CPU time in nanoseconds, and the number of time slices.
read_threads() {
    for name in "${!clients[@]}"; do
        for task in "/proc/${clients[$name]}"/task/*; do
            echo "$name $(< "$task/comm") $(cut -d ' ' -f 1,3 "$task/schedstat")"
        done
    done
}

for video_kbps in "$@"; do
    declare -A clients=()
    call_output=none
    if [[ $input != synthetic ]]; then
        call_output=-
        ffmpeg -nostdin -loglevel error -y -f lavfi -i testsrc2=size=640x360:rate=30 -f lavfi -i sine=sample_rate=48000 \
            -t $((duration_s + 6)) -c:v libx264 -preset ultrafast -g 60 -x264-params nal-hrd=cbr -b:v "${video_kbps}k" \
            -maxrate "${video_kbps}k" -bufsize "$((video_kbps / 2))k" -c:a libopus -b:a 32k source.ts
    fi
    start_sender publish publish
    start_client watch watch viewer.ticket
    start_client watch-stdout watch viewer.ticket --output -
    start_client watch-udp watch viewer.ticket --output udp://127.0.0.1:9
    start_sender listen call listen --output "$call_output"
    start_sender dial call dial source.invite --output "$call_output"
    sleep 4
    read_threads > before.txt
    sleep "$duration_s"
    read_threads | awk -v duration_s="$duration_s" -v video_kbps="$video_kbps" '
        { sign = FILENAME == "before.txt" ? -1 : 1; total[$1] += sign * $3; time[$1, $2] += sign * $3; wakeups[$1, $2] += sign * $4 }
        END {
            for (key in time) {
                split(key, names, SUBSEP)
                if (wakeups[key] > 0) {
                    threads[names[1]] = sprintf("%s  %s %.2f ms/s, %.0f wakeups/s;", threads[names[1]], names[2], time[key] / 1e6 / duration_s, wakeups[key] / duration_s)
                }
            }
            for (name in total) printf "%5d kbit/s %-12s %6.2f ms/s:%s\n", video_kbps, name, total[name] / 1e6 / duration_s, threads[name]
        }' before.txt - | sort
    kill "${clients[@]}" || true
    wait "${clients[@]}" || true
    grep -H summary ./*.log
done
