#!/usr/bin/env bash
# Lints the fuzz targets on the stable toolchain, and runs each on its seeds.
set -euo pipefail
cd "$(dirname "$0")"

# The product's lock file selects the versions, and cargo adds the few packages that only fuzzing needs.
cp ../Cargo.lock .
export CARGO_TARGET_DIR=${CARGO_TARGET_DIR:-../target}
cargo fmt --check
cargo clippy --all-targets -- -D warnings
cargo test --lib
