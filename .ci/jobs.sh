# shellcheck shell=bash
# Runs jobs concurrently, each with its own log. On a small machine they run in turn, because tests in real time need spare CPUs.

MIN_PARALLEL_CPU_COUNT=16
LOG_DIRECTORY=$PWD/target/ci-logs
declare -A job_ids=()
failed_jobs=()
rm -rf "$LOG_DIRECTORY"
mkdir -p "$LOG_DIRECTORY"

# run_step COMMAND...: runs COMMAND, and records when it started and how long it took.
run_step() {
    local start_s=$SECONDS
    echo "==> [${start_s}s] $*"
    "$@"
    printf '%5d %5d  %s\n' "$start_s" $((SECONDS - start_s)) "$*" >>"$LOG_DIRECTORY/durations"
}

# start_job NAME COMMAND...
start_job() {
    local name=$1
    shift
    # Bash makes background commands ignore SIGINT unless job control is on, and tests send that signal.
    set -m
    (set +m && "$@" </dev/null >"$LOG_DIRECTORY/$name.log" 2>&1) &
    set +m
    job_ids[$name]=$!
    (($(nproc) >= MIN_PARALLEL_CPU_COUNT)) || wait_for_job "$name"
}

# wait_for_job NAME: prints the job's log after its end, and adds NAME to failed_jobs if it failed.
wait_for_job() {
    [[ -v job_ids[$1] ]] || return 0
    wait "${job_ids[$1]}" || failed_jobs+=("$1")
    cat "$LOG_DIRECTORY/$1.log"
    unset "job_ids[$1]"
}

stop_jobs() {
    local process_id
    for process_id in "${job_ids[@]}"; do
        kill -- "-$process_id" 2>/dev/null || true
    done
}
trap stop_jobs EXIT

# Makes the calling job yield to the tests that run in real time.
lower_priority() {
    local process_id=$BASHPID
    renice --priority 15 --pid "$process_id"
}

# Waits for all jobs, and fails if one has.
finish_jobs() {
    local name
    for name in "${!job_ids[@]}"; do
        wait_for_job "$name"
    done
    printf '\n%5s %5s  %s\n' start took step
    sort -n "$LOG_DIRECTORY/durations"
    for name in "${failed_jobs[@]}"; do
        echo "error: the job $name failed. Its log ends with:"
        tail -n 40 "$LOG_DIRECTORY/$name.log"
        # Cargo prints the results of later test binaries after those of a failed one.
        sed -n '/^---- .* stdout ----$/,/^test result: FAILED/p' "$LOG_DIRECTORY/$name.log" | grep -vE '^ +([0-9]+:|at) ' | cut -c 1-400 | head -n 80 || true
    done
    ((${#failed_jobs[@]} == 0))
}
