# shellcheck shell=bash
# Shared by the benchmark scripts, which run from the repository's root after `make build`.
set -euo pipefail

picket=$PWD/bin/picket

# start_cluster starts a default cluster on the disk of $TMPDIR, which is removed on exit.
start_cluster() {
    cluster_directory=$(mktemp -d -p "${TMPDIR:-/var/tmp}")
    trap remove_cluster EXIT
    "$picket" cluster up --dir "$cluster_directory" --detach >/dev/null
    export PICKET_CONFIG=$cluster_directory/client.json
}

remove_cluster() {
    "$picket" cluster down --dir "$cluster_directory" >/dev/null
    rm -rf "$cluster_directory"
    trap - EXIT
}

# print_fields FIELD...: prints fields of the JSON reports on standard input, one line for each report.
print_fields() {
    jq -r '[.[$ARGS.positional[]] | (numbers |= (. * 100 | round / 100))] | @tsv' --args "$@"
}
