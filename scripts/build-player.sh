#!/usr/bin/env bash
# Builds the web player's static files into dist/player. It needs Rust's target wasm32-unknown-unknown.
set -euo pipefail
cd "$(dirname "$0")/.."

target=wasm32-unknown-unknown
output_directory=dist/player

if [[ ! -d $(rustc --print target-libdir --target $target) ]]; then
    echo "error: the Rust toolchain lacks $target; run: rustup target add $target" >&2
    exit 1
fi
# The tool and the library must have the same version.
package_id=$(cargo pkgid --locked wasm-bindgen)
version=${package_id##*@}
if [[ $(wasm-bindgen --version 2>/dev/null) != "wasm-bindgen $version" ]]; then
    echo "error: wasm-bindgen $version is missing; run: cargo install wasm-bindgen-cli --version $version" >&2
    exit 1
fi

cargo build --locked --package blindrelay-web --target $target --profile web
rm -rf $output_directory
wasm-bindgen --target web --remove-name-section --out-dir $output_directory --out-name viewer \
    "${CARGO_TARGET_DIR:-target}/$target/web/blindrelay_web.wasm"
# The type checker reads the module's declarations from outside the published files.
mkdir -p dist/player-types
mv $output_directory/*.d.ts dist/player-types
cp player/src/*.{css,html,js} $output_directory
echo $output_directory
