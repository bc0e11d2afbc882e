# shellcheck disable=SC2034 # The scripts read the variables that these functions set.
# The set-up of every reproduction. It restarts the script, whose $1 is the binary's path, in new PID, mount and network
# namespaces, so that none of its processes or interfaces outlives it.
[[ -z ${LIBRARY_DIRECTORY:-} ]] || return 0
set -u
if [[ -z ${CASE_DIRECTORY:-} ]]; then
    binary=$(realpath -e "${1:?usage: $0 BINARY}") || exit 2
    CASE_DIRECTORY=$(mktemp -d) || exit 2
    export CASE_DIRECTORY
    trap 'rm -rf "$CASE_DIRECTORY"' EXIT
    ((EUID == 0)) && user_flags=() || user_flags=(--map-root-user)
    timeout -s KILL "${CASE_TIMEOUT_S:-300}" unshare "${user_flags[@]}" --net --mount --pid --fork --kill-child \
        --mount-proc bash "$(realpath "$0")" "$binary" "${@:2}"
    exit
fi
BINARY=$1
LIBRARY_DIRECTORY=$(dirname "$(realpath "${BASH_SOURCE[0]}")")
CHECKOUT=$(realpath "$LIBRARY_DIRECTORY/../../..")
export BINARY CHECKOUT TMPDIR=$CASE_DIRECTORY XDG_RUNTIME_DIR=$CASE_DIRECTORY XDG_STATE_HOME=$CASE_DIRECTORY
export PYTHONPATH=$LIBRARY_DIRECTORY PYTHONDONTWRITEBYTECODE=1
unset HTTPS_PROXY https_proxy HTTP_PROXY http_proxy ALL_PROXY all_proxy NO_PROXY no_proxy SSL_CERT_FILE SSL_CERT_DIR
PATH=$PATH:/usr/sbin:/sbin
cd "$CASE_DIRECTORY" || exit 2
mount -t tmpfs tmpfs /run || exit 2

abort_setup() { echo "set-up failed: $*"; exit 2; }
get_time() { date +%s.%N; }
is_at_most() { awk -v value="$1" -v limit="$2" 'BEGIN { exit !(value != "never" && value <= limit) }'; }

fetch_url() { curl --silent "$@"; }

# wait_for_exit PID
wait_for_exit() { while kill -0 "$1" 2> /dev/null; do sleep 0.05; done; }

# get_last_state NAME: prints the newest state in the JSON events of NAME.log.
get_last_state() { grep -oP '"state":"\K[a-z-]+' "$1.log" | tail -1; }

# run_on HOST COMMAND...
run_on() { ip netns exec "rep-$1" "${@:2}"; }

# start_on HOST LOG_NAME ARGUMENT...: starts the binary in the background. $! is its process ID.
start_on() { ip netns exec "rep-$1" "$BINARY" "${@:3}" 2> "$2.log" & disown; }

ip netns add rep-router || abort_setup "cannot create a network namespace"
run_on router sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1 net.ipv6.conf.default.accept_dad=0
run_on router nft 'add table inet router
    add chain inet router forward { type filter hook forward priority 0; }
    add chain inet router postrouting { type nat hook postrouting priority 100; }'

# add_interface HOST INDEX [FAMILIES]: connects HOST to the router as 10.0.INDEX.2 and fd00:INDEX::2.
# FAMILIES is 4, 6 or 46 (default). The device is ethINDEX on HOST and portINDEX on the router.
add_interface() {
    local host=rep-$1 index=$2 families=${3:-46}
    ip -n rep-router link add name "port$index" up type veth peer name "eth$index" netns "$host"
    ip -n "$host" link set "eth$index" up
    if [[ $families == *4* ]]; then
        ip -n rep-router address add "10.0.$index.1/24" dev "port$index"
        ip -n "$host" address add "10.0.$index.2/24" dev "eth$index"
        ip -n "$host" route replace default via "10.0.$index.1"
    fi
    if [[ $families == *6* ]]; then
        ip -n rep-router address add "fd00:$index::1/64" dev "port$index" nodad
        ip -n "$host" address add "fd00:$index::2/64" dev "eth$index" nodad
        ip -n "$host" -6 route replace default via "fd00:$index::1"
    fi
}

# add_host HOST INDEX [FAMILIES]
add_host() {
    ip netns add "rep-$1"
    run_on "$1" sysctl -qw net.ipv6.conf.default.accept_dad=0
    ip -n "rep-$1" link set lo up
    add_interface "$@"
}

# add_filter RULE and clear_filters change the router's forward chain.
add_filter() { run_on router nft "add rule inet router forward $*" || abort_setup "nft rejected: $*"; }
clear_filters() { run_on router nft flush chain inet router forward; }

# create_organization ROSTER_ADDRESS RELAY_ADDRESS...: writes roster.key, relay-N.key, credentials, viewer.ticket
# and source.invite. create_ticket NAME needs the roster.
create_organization() {
    local index=0 address
    {
        "$BINARY" organization create &&
            echo "roster $1 $("$BINARY" key create roster.key)" > hosts.txt &&
            for address in "${@:2}"; do
                index=$((index + 1))
                echo "relay $address $("$BINARY" key create "relay-$index.key")" >> hosts.txt
            done &&
            "$BINARY" manifest sign hosts.txt && "$BINARY" channel create news &&
            "$BINARY" credential create administrator && "$BINARY" credential create publisher --channel news &&
            "$BINARY" credential create reporter && "$BINARY" invite create source --output source.invite
    } > setup.log 2>&1 || abort_setup "$(tail -1 setup.log)"
}

create_ticket() {
    run_on server "$BINARY" subscriber add "$1@example.org" --channel news --output "$1.ticket" > setup.log 2>&1 ||
        abort_setup "$(tail -1 setup.log)"
}

# start_cluster [ROSTER_ADDRESS RELAY_ADDRESS...]: runs all nodes on the host "server" (index 1), and creates
# viewer.ticket. It sets roster_pid and relay_pids.
start_cluster() {
    (($#)) || set -- 10.0.1.2:7400 10.0.1.2:7401 10.0.1.2:7402
    [[ -e /run/netns/rep-server ]] || add_host server 1
    create_organization "$@"
    start_on server roster roster --key roster.key
    relay_pids=()
    local index
    for ((index = 1; index < $#; index++)); do
        start_on server "relay-$index" relay --key "relay-$index.key"
        relay_pids+=($!)
    done
    create_ticket viewer
}

# wait_for_line FILE PATTERN [TIMEOUT_S]
wait_for_line() {
    local deadline=$((SECONDS + ${3:-20}))
    while ((SECONDS <= deadline)); do
        grep -qsE "$2" "$1" && return
        sleep 0.05
    done
    return 1
}

# start_publisher HOST ARGUMENT...: sets publisher_pid.
start_publisher() {
    start_on "$1" publisher publish "${@:2}"
    publisher_pid=$!
    wait_for_line publisher.log live || abort_setup "the publisher is not live: $(tail -1 publisher.log)"
}

# record_frames FILE: writes the arrival time, kind and length of each frame on standard input.
record_frames() { python3 -m numbered_frames record "$1"; }

# start_receiver HOST NAME ARGUMENT...: runs watch or call, and writes NAME.log and NAME.frames. $! is its process ID.
start_receiver() {
    : > "$2.frames"
    mkfifo "$2.fifo"
    record_frames "$2.frames" < "$2.fifo" &
    disown
    ip netns exec "rep-$1" "$BINARY" "${@:3}" --output - > "$2.fifo" 2> "$2.log" &
    disown
}

# get_first_frame_delay NAME START_TIME [KIND]: prints the seconds until the first frame, or "never".
get_first_frame_delay() {
    awk -v start="$2" -v kind="${3:-}" '$1 >= start && (kind == "" || $2 == kind) { delay = $1 - start; exit }
        END { if (delay == "") print "never"; else printf "%.2f\n", delay }' "$1.frames"
}

# get_max_gap NAME START_TIME: prints the longest time without a frame between START_TIME and now.
get_max_gap() {
    awk -v previous="$2" -v now="$(get_time)" '$1 >= previous { if ($1 - previous > gap) gap = $1 - previous; previous = $1 }
        END { if (now - previous > gap) gap = now - previous; printf "%.2f\n", gap }' "$1.frames"
}

# count_frames NAME START_TIME [KIND]
count_frames() {
    awk -v start="$2" -v kind="${3:-}" '$1 >= start && (kind == "" || $2 == kind) { count++ } END { print count + 0 }' "$1.frames"
}

# block_udp PORT_INDEX...
block_udp() {
    local index
    for index; do
        add_filter "iifname port$index meta l4proto udp drop"
        add_filter "oifname port$index meta l4proto udp drop"
    done
}

# add_distant_host HOST INDEX ROUND_TRIP_MS [LOSS_PERCENT [TAMPER_PERCENT]]: connects HOST as 10.0.INDEX.2 through delay_link.
add_distant_host() {
    ip netns add "rep-$1"
    python3 -m delay_link "${@:2}" > "delay-$2.log" 2>&1 &
    disown
    wait_for_line "delay-$2.log" ready || abort_setup "$(tail -1 "delay-$2.log")"
    ip link set "port$2" netns rep-router
    ip link set "eth$2" netns "rep-$1"
    ip -n rep-router address add "10.0.$2.1/24" dev "port$2"
    ip -n rep-router link set "port$2" up
    ip -n "rep-$1" address add "10.0.$2.2/24" dev "eth$2"
    ip -n "rep-$1" link set "eth$2" up
    ip -n "rep-$1" link set lo up
    ip -n "rep-$1" route add default via "10.0.$2.1"
}
