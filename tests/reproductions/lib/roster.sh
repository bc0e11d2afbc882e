# Set-up of a roster with one host for each node.
# Relays and the publisher run on "server" (10.0.1.2), commands on "admin" (10.0.2.2), node N on "nodeN" (10.0.1N.2).
source "$(dirname "${BASH_SOURCE[0]}")/common.sh" || exit 2

run_admin() { run_on admin "$BINARY" "$@"; }
require_admin() { run_admin "$@" > admin.log 2>&1 || abort_setup "$*: $(tail -1 admin.log)"; }

start_node() {
    start_on "node$1" "node$1" -C "node$1" roster --database data/roster.redb
}

wait_until_healthy() {
    local attempt
    for ((attempt = 0; attempt < 30; attempt++)); do
        run_admin status --timeout 1s > status.log 2>&1 && return
        sleep 0.2
    done
    abort_setup "status fails: $(cat status.log)"
}

# start_roster_cluster NODE_COUNT: each node's data directory is a tmpfs of DISK_SIZE (default 32m).
start_roster_cluster() {
    local index
    add_host server 1 4
    add_host admin 2 4
    {
        "$BINARY" organization create
        for index in 1 2; do echo "relay 10.0.1.2:740$index $("$BINARY" key create "relay-$index.key")" >> hosts.txt; done
        for ((index = 1; index <= $1; index++)); do
            add_host "node$index" "1$index" 4
            mkdir -p "node$index/data"
            mount -t tmpfs -o "size=${DISK_SIZE:-32m}" tmpfs "node$index/data"
            echo "roster 10.0.1$index.2:7400 $("$BINARY" -C "node$index" key create)" >> hosts.txt
        done
        "$BINARY" manifest sign hosts.txt && "$BINARY" channel create news &&
            "$BINARY" credential create administrator && "$BINARY" credential create publisher --channel news
    } > setup.log 2>&1 || abort_setup "$(tail -1 setup.log)"
    for ((index = 1; index <= $1; index++)); do
        cp manifest "node$index/"
        start_node "$index"
    done
    for index in 1 2; do start_on server "relay-$index" relay --key "relay-$index.key"; done
    wait_until_healthy
}
