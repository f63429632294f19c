#!/usr/bin/env bash
# Builds the release archive and the Debian package for this machine's architecture.
# Usage: packaging/build.sh OUTPUT_DIRECTORY
set -euo pipefail
umask 022
output_directory=$(realpath --canonicalize-missing "$1")
cd "$(dirname "$0")/.."

version=$(awk '$1 == "##" { print $2; exit }' CHANGELOG.md)
architecture=$(dpkg --print-architecture)
archive_name=picket-$version-linux-$architecture
SOURCE_DATE_EPOCH=$(git log -1 --format=%ct)
export SOURCE_DATE_EPOCH
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
# The archive has the layout of an installation prefix. The package installs it in /usr.
prefix=$work_directory/$archive_name

print_dependency_licenses() {
    go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/... | sort -u |
        while read -r module module_directory; do
            printf '\n===== %s =====\n\n' "$module"
            find "$module_directory" -maxdepth 1 -type f -iregex '.*/\(\(un\)?licen[cs]e\|copying\|notice\).*' -exec cat {} +
        done
}

install_files() {
    local documentation_directory=$prefix/share/doc/picket
    MAKEFLAGS="" make build BIN_DIRECTORY="$prefix/bin" BUILD_FLAGS="-trimpath -ldflags '-s -X github.com/pumice-fleetworks/picket/internal/platform/release.version=$version'"
    install -D -m 644 -t "$prefix/lib" "$prefix/bin/libpicket.so"
    rm -f "$prefix"/bin/libpicket.*
    install -D -m 644 -t "$prefix/lib/systemd/system" deploy/*.service
    install -D -m 644 deploy/picket.sysusers "$prefix/lib/sysusers.d/picket.conf"
    mkdir -p "$documentation_directory"
    git ls-files -z -- ':(glob)*.md' LICENSE docs 'deploy/*alerts.yml' examples | xargs -0 cp --parents -t "$documentation_directory"
    { cat LICENSE; print_dependency_licenses; } >"$documentation_directory/copyright"
}

build_archive() {
    tar --create --gzip --sort=name --owner=0 --group=0 --numeric-owner --mtime="@$SOURCE_DATE_EPOCH" \
        --file "$output_directory/$archive_name.tar.gz" --directory "$work_directory" "$archive_name"
}

build_package() {
    local root=$work_directory/package
    install -D -t "$root/DEBIAN" packaging/debian/{postinst,prerm}
    mkdir -p "$root/etc/picket"
    mv "$prefix" "$root/usr"
    sed -e "s/@VERSION@/$version/; s/@ARCHITECTURE@/$architecture/" \
        -e "s/@MAINTAINER@/$(git log -1 --format='%an <%ae>')/" \
        -e "s/@INSTALLED_SIZE@/$(du -sk "$root" | cut -f1)/" \
        -e "s/@LIBC_VERSION@/$(getconf GNU_LIBC_VERSION | cut -d' ' -f2)/" packaging/debian/control >"$root/DEBIAN/control"
    dpkg-deb --root-owner-group -Zgzip --build "$root" "$output_directory/picket_${version}_$architecture.deb"
}

mkdir -p "$output_directory"
rm -f "$output_directory"/picket[-_]*.{tar.gz,deb}
install_files
build_archive
build_package
cd "$output_directory"
sha256sum picket[-_]* | tee SHA256SUMS
