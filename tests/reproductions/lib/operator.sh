# A cluster on loopback, with one directory for each node and role.
source "$(dirname "${BASH_SOURCE[0]}")/common.sh" || exit 2
ip link set lo up
declare -A node_pids

# run_in DIRECTORY ARGUMENT...: runs the binary in DIRECTORY.
run_in() { "$BINARY" -C "$1" "${@:2}" < /dev/null; }

# require_success DIRECTORY ARGUMENT...: like run_in, and aborts the set-up on failure.
require_success() { run_in "$@" > setup.log 2>&1 || abort_setup "${*:2}: $(tail -1 setup.log)"; }

# print_command DIRECTORY ARGUMENT...: like run_in, prints the output, and sets exit_code and command_output.
print_command() {
    command_output=$(run_in "$@" 2>&1)
    exit_code=$?
    echo "[$1] blindrelay ${*:2} -> exit $exit_code"
    echo "$command_output"
}

# create_node ROLE INDEX: creates the node's key, and prints its line of hosts.txt. Ports are 7400+INDEX for roster
# nodes and 7500+INDEX for relays.
create_node() {
    local base_port=7500
    [[ $1 == roster ]] && base_port=7400
    mkdir -p "$1-$2"
    echo "$1 127.0.0.1:$((base_port + $2)) $(run_in "$1-$2" key create)"
}

# start_node NAME [ARGUMENT...]
start_node() {
    [[ -e $1/manifest ]] || cp operator/manifest "$1/"
    "$BINARY" -C "$1" "${1%-*}" "${@:2}" 2>> "$1.log" &
    node_pids[$1]=$!
}

# stop_node NAME [SIGNAL]
stop_node() { kill "-${2:-TERM}" "${node_pids[$1]}"; wait "${node_pids[$1]}" 2> /dev/null; }

wait_until_serving() {
    for _ in {1..20}; do
        run_in operator status --timeout 2s > status.log 2>&1 && return
        sleep 0.2
    done
    abort_setup "the cluster is not serving: $(cat status.log)"
}

# create_cluster ROSTER_COUNT RELAY_COUNT: creates the directory "operator" and the channel "news", and starts the nodes.
create_cluster() {
    local index
    mkdir operator
    require_success operator organization create
    for ((index = 1; index <= $1; index++)); do create_node roster $index; done > operator/hosts.txt
    for ((index = 1; index <= $2; index++)); do create_node relay $index; done >> operator/hosts.txt
    require_success operator manifest sign hosts.txt
    require_success operator channel create news
    require_success operator credential create administrator
    require_success operator credential create publisher --channel news
    for ((index = 1; index <= $1; index++)); do start_node "roster-$index"; done
    for ((index = 1; index <= $2; index++)); do start_node "relay-$index"; done
    wait_until_serving
}

# start_broadcast [ARGUMENT...]: starts the publisher, by default with synthetic frames.
start_broadcast() {
    mkdir -p publisher
    cp -n operator/{manifest,publisher.key} publisher/ 2> /dev/null
    "$BINARY" -C publisher publish "$@" 2> publisher.log &
    node_pids[publisher]=$!
    wait_for_line publisher.log live || abort_setup "the publisher is not live: $(tail -1 publisher.log)"
}

# count_played_bytes TICKET [SECONDS]: prints how many bytes of media `watch` decrypts.
count_played_bytes() { timeout "${2:-3}" "$BINARY" watch "$1" --output - 2> watch.log < /dev/null | wc -c; }

# count_call_bytes INVITE [SECONDS]: prints how many bytes of media `call dial` decrypts.
count_call_bytes() { timeout "${2:-3}" "$BINARY" call dial "$1" --output - 2> dial.log < /dev/null | wc -c; }
