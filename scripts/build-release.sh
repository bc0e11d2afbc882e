#!/usr/bin/env bash
# Builds dist/blindrelay-VERSION-TARGET.tar.gz and its SHA-256 checksum for this machine's target.
# It needs the tools that scripts/build-player.sh names.
set -euo pipefail
cd "$(dirname "$0")/.."

staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

scripts/build-player.sh >&2
CARGO_PROFILE_RELEASE_STRIP=symbols cargo install --locked --no-track --path crates/cli --root "$staging_directory"
binary="$staging_directory/bin/blindrelay"
name="$("$binary" --version | tr ' ' -)-$(rustc --print host-tuple)"

package_directory="$staging_directory/$name"
mkdir -p "$package_directory/completions" dist
cp -R "$binary" README.md CHANGELOG.md LICENSE-APACHE LICENSE-MIT deploy dist/{call,desk,player} docs scenarios "$package_directory"
for shell in bash fish zsh; do
    "$binary" completions "$shell" >"$package_directory/completions/blindrelay.$shell"
done

tar --create --gzip --owner=0 --group=0 --file "dist/$name.tar.gz" --directory "$staging_directory" "$name"
(cd dist && sha256sum "$name.tar.gz" >"$name.tar.gz.sha256")
echo "dist/$name.tar.gz"
