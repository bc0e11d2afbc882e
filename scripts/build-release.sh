#!/usr/bin/env bash
# Usage: build-release.sh [BINARY]
# Builds dist/blindrelay-VERSION-TARGET.tar.gz for this machine's target, a Debian package if dpkg-deb is installed, and their
# SHA-256 checksums. It needs Python and the tools that scripts/build-player.sh names. With BINARY, it packs that and the pages in dist/.
set -euo pipefail
binary=${1:+$(realpath "$1")}
cd "$(dirname "$0")/.."
umask 022

staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

if [[ -z $binary ]]; then
    scripts/build-player.sh >&2
    CARGO_PROFILE_RELEASE_STRIP=symbols cargo install --locked --no-track --path crates/cli --root "$staging_directory"
    binary=$staging_directory/bin/blindrelay
fi
version=$("$binary" --version | cut -d ' ' -f 2)
output_directory=${RELEASE_DIRECTORY:-dist}
mkdir -p "$output_directory"

# publish_file NAME: writes the checksum of a file in the output directory, and prints its path.
publish_file() {
    (cd "$output_directory" && sha256sum "$1" >"$1.sha256")
    echo "$output_directory/$1"
}

# copy_documents DIRECTORY: copies the manual, and each file of the checkout that its links lead to.
copy_documents() {
    local paths
    paths=$(scripts/check-links.py --list README.md CHANGELOG.md LICENSE-APACHE LICENSE-MIT docs examples)
    xargs -d '\n' cp --parents --target-directory "$1" <<<"$paths"
}

build_archive() {
    local name directory shell
    name=blindrelay-$version-$(rustc --print host-tuple)
    directory=$staging_directory/$name
    install -D "$binary" "$directory/blindrelay"
    cp -R deploy dist/{call,desk,player,studio} scenarios "$directory"
    copy_documents "$directory"
    mkdir "$directory/completions"
    for shell in bash fish zsh; do
        "$binary" completions "$shell" >"$directory/completions/blindrelay.$shell"
    done
    tar --create --gzip --owner=0 --group=0 --file "$output_directory/$name.tar.gz" --directory "$staging_directory" "$name"
    publish_file "$name.tar.gz"
}

build_debian_package() {
    local root=$staging_directory/package share=$staging_directory/package/usr/share architecture glibc_version name
    architecture=$(dpkg --print-architecture)
    glibc_version=$(grep -aoE 'GLIBC_2\.[0-9]+' "$binary" | sort -uV | tail -n 1)
    install -D "$binary" "$root/usr/bin/blindrelay"
    mkdir -p "$root"/{DEBIAN,usr/lib/systemd/system} "$share"/{blindrelay,doc/blindrelay,bash-completion/completions}
    cp -R deploy dist/{call,desk,player,studio} scenarios "$share/blindrelay"
    copy_documents "$share/doc/blindrelay"
    sed -i 's|/usr/local/bin/blindrelay|/usr/bin/blindrelay|' "$share"/{,doc/}blindrelay/deploy/*.{conf,service}
    mv "$share"/blindrelay/deploy/*.service "$root/usr/lib/systemd/system"
    mv "$share/blindrelay/deploy/blindrelay-hosts" "$root/usr/bin"
    "$binary" completions bash >"$share/bash-completion/completions/blindrelay"
    install deploy/debian/{postinst,prerm} "$root/DEBIAN"
    install -D -m 644 deploy/debian/needrestart.conf "$root/etc/needrestart/conf.d/blindrelay.conf"
    echo /etc/needrestart/conf.d/blindrelay.conf >"$root/DEBIAN/conffiles"
    sed "s/@VERSION@/$version/; s/@ARCHITECTURE@/$architecture/; s/@GLIBC_VERSION@/${glibc_version#GLIBC_}/" \
        deploy/debian/control >"$root/DEBIAN/control"
    rm -r "$share/blindrelay/deploy/debian"
    name=blindrelay_${version}_$architecture.deb
    dpkg-deb --root-owner-group -Zgzip --build "$root" "$output_directory/$name" >&2
    publish_file "$name"
}

build_archive
if command -v dpkg-deb >/dev/null; then
    build_debian_package
fi
