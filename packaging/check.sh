#!/usr/bin/env bash
# Installs Picket in each documented way, in a temporary directory, and runs the main job with each.
# The Go methods use the last commit. Needs sqlite3. Usage: packaging/check.sh DIST_DIRECTORY
set -euo pipefail
dist_directory=$(realpath "$1")
repository=$(realpath "$(dirname "$0")/..")
commit=$(git -C "$repository" rev-parse HEAD)
module=github.com/pumice-fleetworks/picket
work_directory=$(mktemp -d)
cluster_directory=$work_directory/cluster
export PICKET_CONFIG=$cluster_directory/client.json
picket=true
trap '[[ ! -d $cluster_directory ]] || "$picket" cluster down --dir "$cluster_directory"; rm -rf "$work_directory"' EXIT
cd "$work_directory"

# run_main_job PICKET CLIENT_COMMAND...: the client inserts one row into the database "visits" and prints the row count.
run_main_job() {
    picket=$1
    shift
    "$picket" version
    "$picket" cluster up --dir "$cluster_directory" --detach
    local row_counts
    row_counts=$("$@")
    kill -KILL "$(cat "$cluster_directory/node-0.pid")"
    row_counts+=" $("$@")"
    "$picket" db export visits visits.db --overwrite
    row_counts+=" $(sqlite3 visits.db 'SELECT count(*) FROM visit')"
    if [[ $row_counts != "1 2 2" ]]; then
        echo "row counts are '$row_counts', expected '1 2 2'" >&2
        exit 1
    fi
    "$picket" cluster down --dir "$cluster_directory"
    rm -r "$cluster_directory"
}

run_shell_example() {
    local prefix=$1
    sqlite3 -bail -cmd ".load $prefix/lib/libpicket" <"$prefix/share/doc/picket/examples/shell/visits.sql"
}

echo "=== release archive"
(cd "$dist_directory" && sha256sum --check SHA256SUMS)
mkdir archive
tar --extract --strip-components=1 --directory archive --file "$dist_directory"/picket-*.tar.gz
run_main_job "$PWD/archive/bin/picket" run_shell_example "$PWD/archive"

echo "=== Debian package"
mkdir -p root/var/lib/dpkg
# The empty root has no libc6 package.
dpkg --root="$PWD/root" --log=/dev/null --force-depends,not-root,script-chrootless,bad-path --install "$dist_directory"/picket_*.deb
run_main_job "$PWD/root/usr/bin/picket" run_shell_example "$PWD/root/usr"

echo "=== go install, and a Go dependency"
export GOPRIVATE=$module GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0="url.file://$repository.insteadOf" GIT_CONFIG_VALUE_0=https://$module
GOBIN=$PWD/go go install -trimpath "$module/cmd/picket@$commit"
mkdir application
cp "$repository/examples/go/main.go" application
(cd application && go mod init example.com/application && go get "$module@$commit" && go build -trimpath)
run_main_job "$PWD/go/picket" application/application
echo "=== passed"
