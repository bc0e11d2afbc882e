# Publishers and viewers of numbered frames.
source "$(dirname "${BASH_SOURCE[0]}")/common.sh" || exit 2

# start_source HOST NAME SOURCE_ID "TRACK..." [PUBLISH_ARGUMENT...]: publishes generated frames. $! is the process ID.
start_source() {
    rm -f "$2.input"
    mkfifo "$2.input"
    python3 -m numbered_frames generate "$3" "$4" > "$2.input" 2> /dev/null &
    disown
    ip netns exec "rep-$1" "$BINARY" publish --input - --input-format frames "${@:5}" < "$2.input" 2> "$2.log" &
    disown
}

# start_viewer HOST NAME TICKET [WATCH_ARGUMENT...]: writes NAME.log as JSON, and NAME.frames. $! is the process ID.
start_viewer() {
    : > "$2.frames"
    mkfifo "$2.fifo"
    python3 -m numbered_frames record "$2.frames" < "$2.fifo" &
    disown
    ip netns exec "rep-$1" "$BINARY" --json watch "$3" --output - --output-format frames "${@:4}" > "$2.fifo" 2> "$2.log" &
    disown
}
