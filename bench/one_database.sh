# shellcheck shell=bash
# Sourced with the arguments DIRECTORY MEGABYTES. Starts a local cluster in that new directory, enters it, and creates source.db.
set -euo pipefail

directory=${1:?expected a new directory}
row_count=$((${2:?expected the size in megabytes} * 1000))
bin=$(realpath "$(dirname "$0")/../bin")
picket=$bin/picket
mkdir "$directory"
directory=$(realpath "$directory")
cd "$directory"
export PICKET_CONFIG=$directory/cluster/client.json
trap '"$picket" cluster down --dir cluster >/dev/null; rm -rf "$directory"' EXIT

run_sql() { sqlite3 -bail -cmd ".load $bin/libpicket" -cmd ".open file:$1" :memory: "$2"; }

"$picket" cluster up --dir cluster --detach >/dev/null
sqlite3 source.db "CREATE TABLE item(id INTEGER PRIMARY KEY, flag, data);
    INSERT INTO item SELECT value, 2, randomblob(990) FROM generate_series(1, $row_count)"
