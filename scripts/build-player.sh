#!/usr/bin/env bash
# Builds the static files of four sites: the player in dist/player, the source's page in dist/call, the reporter's
# in dist/desk, and the editor's in dist/studio. It needs Rust's target wasm32-unknown-unknown.
set -euo pipefail
cd "$(dirname "$0")/.."

target=wasm32-unknown-unknown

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

# build_site FEATURE MODULE SITE PATH...: builds the module of FEATURE as MODULE.js in dist/SITE, and adds the PATHs of player/src.
build_site() {
    local feature=$1 module_directory site_directory=dist/$3
    module_directory=$(dirname "$2")
    cargo build --locked --package blindrelay-web --target $target --profile web --no-default-features --features "$feature"
    rm -rf "$site_directory"
    mkdir -p "$site_directory/$module_directory" "dist/player-types/$module_directory"
    wasm-bindgen --target web --remove-name-section --out-dir "$site_directory/$module_directory" --out-name "$(basename "$2")" \
        "${CARGO_TARGET_DIR:-target}/$target/web/blindrelay_web.wasm"
    # The type checker reads the module's declarations from outside the published files.
    mv "$site_directory/$module_directory"/*.d.ts "dist/player-types/$module_directory"
    (cd player/src && cp -R "${@:4}" "../../$site_directory")
    find "$site_directory" -name '*.d.ts' -delete
    [[ $module_directory == . ]] || mv "$site_directory/$module_directory/index.html" "$site_directory"
    echo "$site_directory"
}

shared_paths=({connector,dom,driver,site,start-time,tunnels,video-track,web-socket}.js)
build_site viewer viewer player "${shared_paths[@]}" index.html style.css viewer {audio-output,audio-track,controls,main,page-state,playback,states,timeline,worker}.js
build_site source source/module call "${shared_paths[@]}" rpc.js call media source
build_site desk desk/module desk "${shared_paths[@]}" rpc.js storage.js call credential media desk
build_site studio studio/module studio "${shared_paths[@]}" rpc.js storage.js call credential media studio
