# shellcheck disable=SC2034 # The scripts read the variables that these functions set.
# A cluster with one host for each node.
source "$(dirname "${BASH_SOURCE[0]}")/common.sh" || exit 2
declare -A pids
node_names=()
add_host server 1 # The operator's machine.

# add_node ROLE NAME INDEX [ENDPOINTS [ZONE]]: creates the host NAME and its line in hosts.txt.
add_node() {
    add_host "$2" "$3"
    mkdir "$2"
    echo "$1 ${4:-10.0.$3.2:7400} $("$BINARY" -C "$2" key create 2> /dev/null) ${5:-}" >> hosts.txt
    node_names+=("$2")
}

# start_node NAME ARGUMENT...: the role is the part of NAME before the hyphen.
start_node() { start_on "$1" "$1" -C "$1" "${1%%-*}" "${@:2}"; pids[$1]=$!; }

create_credentials() {
    {
        "$BINARY" organization create && "$BINARY" manifest sign hosts.txt && "$BINARY" channel create news &&
            "$BINARY" credential create administrator && "$BINARY" credential create publisher --channel news &&
            "$BINARY" credential create reporter && "$BINARY" invite create source --output source.invite
    } > setup.log 2>&1 || abort_setup "$(tail -1 setup.log)"
    local name
    for name in "${node_names[@]}"; do cp manifest "$name/"; done
}

start_nodes() {
    create_credentials
    local name
    for name in "${node_names[@]}"; do start_node "$name"; done
    create_ticket viewer
}

wait_for_frames() { wait_for_line "$1.frames" . || abort_setup "$1 received no frame: $(tail -1 "$1.log")"; }
