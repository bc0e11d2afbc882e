#!/usr/bin/env bash
# Usage: fuzz/run.sh SECONDS [TARGET...]
# Fuzzes the targets (by default all) in parallel, each on one core. Needs cargo-fuzz and a nightly toolchain.
set -euo pipefail
cd "$(dirname "$0")"
seconds=${1:?usage: fuzz/run.sh SECONDS [TARGET...]}
shift
targets=("$@")
((${#targets[@]})) || mapfile -t targets < <(cargo +nightly fuzz list)

cp ../Cargo.lock .
cargo run --quiet --example write_seeds
mkdir -p logs
process_ids=()
for target in "${targets[@]}"; do
    # Only the erasure code reaches unsafe code that input controls. Elsewhere a sanitizer would only cost time.
    sanitizer=none
    [[ $target == erasure ]] && sanitizer=address
    options=(--sanitizer "$sanitizer" --target-dir "target/$sanitizer" --codegen-units 16)
    cargo +nightly fuzz build "${options[@]}" "$target"
    cargo +nightly fuzz run "${options[@]}" "$target" -- \
        -max_total_time="$seconds" -len_control=10 -timeout=10 -print_final_stats=1 >"logs/$target.log" 2>&1 &
    process_ids+=($!)
done

exit_code=0
for index in "${!targets[@]}"; do
    log=logs/${targets[index]}.log
    if wait "${process_ids[index]}"; then
        echo "${targets[index]}: $(grep DONE "$log")"
    else
        echo "${targets[index]}: failed, see fuzz/$log"
        exit_code=1
    fi
done
exit "$exit_code"
