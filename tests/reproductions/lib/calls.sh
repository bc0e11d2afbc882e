# The hosts of a call, and the Python part of a script.
source "$(dirname "${BASH_SOURCE[0]}")/common.sh" || exit 2

# add_call_hosts: adds the reporter's host "office" (index 2), the sources' hosts "home" (3) and "cafe" (4), and
# second.invite.
add_call_hosts() {
    add_host office 2 4
    add_host home 3 4
    add_host cafe 4 4
    "$BINARY" invite create second --output second.invite > setup.log 2>&1 || abort_setup "$(tail -1 setup.log)"
}

# run_program ARGUMENT...: runs the Python program that has the script's name and the extension .py.
run_program() { RELAY_PIDS="${relay_pids[*]:-}" python3 "$0.py" "$@"; }
