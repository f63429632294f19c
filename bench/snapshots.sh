#!/bin/bash
# Times snapshots and clones of one database on a new local cluster, and prints the space of all shard files after each step.
# Usage, after make: bench/snapshots.sh DIRECTORY MEGABYTES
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

time_step() {
    local start=${EPOCHREALTIME/./}
    "${@:2}" >/dev/null
    printf '%-24s %7d ms %7d MiB\n' "$1" $(((${EPOCHREALTIME/./} - start) / 1000)) \
        "$(du -cm cluster/node-*/shards/files 2>/dev/null | tail -1 | cut -f1)"
}

"$picket" cluster up --dir cluster --detach >/dev/null
sqlite3 source.db "CREATE TABLE item(id INTEGER PRIMARY KEY, flag, data);
    INSERT INTO item SELECT value, 2, randomblob(990) FROM generate_series(1, $row_count)"
time_step import "$picket" db import source.db db
for label in 1 2 3; do
    time_step create "$picket" snapshot create db "$label"
    time_step clone "$picket" db clone db "clone-$label"
    time_step "open and read one row" run_sql "db?vfs=picket&snapshot=$label" "SELECT flag FROM item WHERE id = $row_count"
    time_step export "$picket" db export db export.db --snapshot "$label"
    cmp source.db export.db
    rm export.db
    time_step "update 1% of the rows" run_sql "db?vfs=picket" "UPDATE item SET flag = 3 WHERE id IN (SELECT value FROM generate_series(1, $row_count, 100))"
    time_step restore "$picket" snapshot restore db "$label"
done
time_step "rewrite 20% of the rows" run_sql "db?vfs=picket" "UPDATE item SET data = randomblob(990) WHERE id % 5 = 0"
time_step create "$picket" snapshot create db 4
time_step "delete the source" "$picket" db delete db --with-snapshots
time_step "delete the clones" "$picket" db delete clone-{1,2,3}
time_step "wait" sleep 2
