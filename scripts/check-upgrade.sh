#!/usr/bin/env bash
# Usage: check-upgrade.sh OLD_BINARY NEW_BINARY
# Follows the quick start with an earlier release, takes the steps of CHANGELOG.md, and checks that the cluster, its
# tickets, links, lists and invites work with the new one. It uses the ports 7401 to 7403 on loopback.
set -euo pipefail
old_binary=$(realpath -e "${1:?usage: $0 OLD_BINARY NEW_BINARY}")
new_binary=$(realpath -e "${2:?usage: $0 OLD_BINARY NEW_BINARY}")
old_version=$("$old_binary" --version | cut -d ' ' -f 2)
directory=$(mktemp -d)
trap 'stop_jobs; rm -rf "$directory"' EXIT
cd "$directory"

stop_jobs() {
    local process_ids
    mapfile -t process_ids < <(jobs -p)
    kill "${process_ids[@]}" 2>/dev/null || true
    wait
}

# expect_exit CODE ARGUMENT...: runs the current binary.
expect_exit() {
    local expected_code=$1 code=0
    shift
    "$binary" "$@" >output.txt 2>&1 </dev/null || code=$?
    ((code == expected_code)) && return
    echo "error: '$*' exited with $code instead of $expected_code:" >&2
    cat output.txt >&2
    exit 1
}

start_cluster() {
    "$binary" relay --key relay-1.key 2>relay-1.log &
    "$binary" relay --key relay-2.key 2>relay-2.log &
    "$binary" roster --key roster-1.key 2>roster-1.log &
    timeout 30 bash -c "until '$binary' status >/dev/null 2>&1; do sleep 0.2; done"
}

start_clients() {
    "$binary" publish 2>publisher.log &
    "$binary" call listen 2>reporter.log </dev/null &
    sleep 2
}

binary=$old_binary
expect_exit 0 organization create
{
    echo "relay  127.0.0.1:7401 $("$binary" key create relay-1.key)"
    echo "relay  127.0.0.1:7402 $("$binary" key create relay-2.key)"
    echo "roster 127.0.0.1:7403 $("$binary" key create roster-1.key)"
} >hosts.txt 2>/dev/null
expect_exit 0 manifest sign hosts.txt
expect_exit 0 channel create briefing
expect_exit 0 credential create administrator
expect_exit 0 credential create publisher --channel briefing
expect_exit 0 credential create reporter
start_cluster
printf 'E-mail\nada@example.org\ncleo@example.org\n' >members.csv
for name in ada ben; do
    expect_exit 0 subscriber add "$name@example.org" --channel briefing --output "$name.ticket"
done
link_options=()
[[ $old_version == 0.1.0 ]] || link_options=(--link https://watch.example.org/)
expect_exit 0 subscriber import members.csv --channel briefing --output tickets.csv "${link_options[@]}"
grep '^cleo' tickets.csv | cut -d , -f 2 >cleo.ticket
expect_exit 0 subscriber remove ben@example.org --channel briefing
for name in kept revoked; do
    expect_exit 0 invite create "$name" --output "$name.invite"
done
expect_exit 0 invite revoke revoked
start_clients
expect_exit 0 watch ada.ticket --duration 2s
stop_jobs

binary=$new_binary
start_cluster
case $old_version in
0.1.0)
    expect_exit 0 subscriber remove ben@example.org --channel briefing
    expect_exit 0 subscriber sync members.csv --channel briefing --output new.csv --record-local-list
    ;;
0.2.0) expect_exit 0 subscriber sync members.csv --channel briefing --output new.csv ;;
esac
[[ $old_version != 0.[12].0 ]] || expect_exit 0 invite confirm --all
start_clients

expect_exit 0 watch ada.ticket --duration 2s
expect_exit 0 watch cleo.ticket --duration 2s
expect_exit 4 watch ben.ticket --duration 5s
expect_exit 0 call dial kept.invite --duration 2s
expect_exit 4 call dial revoked.invite --duration 5s
expect_exit 0 subscriber list --channel briefing
[[ $(grep -cE '(ada|cleo)@example.org.* active' output.txt) == 2 ]]
grep -q 'ben@example.org.* removed' output.txt
expect_exit 0 subscriber add dev@example.org --channel briefing --output dev.ticket
expect_exit 0 watch dev.ticket --duration 2s
expect_exit 0 subscriber remove cleo@example.org --channel briefing
expect_exit 4 watch cleo.ticket --duration 5s

# Files of both releases serve one cluster.
expect_exit 0 manifest sign hosts.txt
expect_exit 0 manifest push
expect_exit 0 credential create publisher --channel briefing --name new-publisher
"$binary" publish --credential new-publisher.key --input synthetic 2>new-publisher.log &
expect_exit 0 watch ada.ticket --duration 3s
expect_exit 0 watch dev.ticket --duration 2s
expect_exit 4 watch ben.ticket --duration 5s
expect_exit 0 status --channel briefing
echo "The files of $old_version work with $("$binary" --version)."
