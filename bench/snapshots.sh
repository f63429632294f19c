#!/bin/bash
# Times snapshots and clones of one database on a new local cluster, and prints the space of all shard files after each step.
# Usage, after make: bench/snapshots.sh DIRECTORY MEGABYTES
# shellcheck source=bench/one_database.sh
source "$(dirname "$0")/one_database.sh"

time_step() {
    local start=${EPOCHREALTIME/./}
    "${@:2}" >/dev/null
    printf '%-24s %7d ms %7d MiB\n' "$1" $(((${EPOCHREALTIME/./} - start) / 1000)) \
        "$(du -cm cluster/node-*/shards/files 2>/dev/null | tail -1 | cut -f1)"
}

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
