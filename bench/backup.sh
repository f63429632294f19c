#!/bin/bash
# Times encrypted backups and restores of one database on a new local cluster, and prints the size of the backup after each step.
# Usage, after make: bench/backup.sh DIRECTORY MEGABYTES
# shellcheck source=bench/one_database.sh
source "$(dirname "$0")/one_database.sh"

mkdir backup
head -c 32 /dev/urandom | base64 >backup.key

run_backup() { "$picket" backup "$1" "file://$directory/backup" --key-file backup.key "${@:2}"; }

time_step() {
    TIMEFORMAT="$1: %R s"
    time "${@:2}" >/dev/null
    du -sk backup
}

time_step import "$picket" db import source.db db
time_step base run_backup create
time_step idle run_backup create
for flag in 3 4 5; do
    run_sql "db?vfs=picket" "UPDATE item SET flag = $flag WHERE id IN (SELECT value FROM generate_series($flag * 100, $row_count, 1000))"
    time_step "increment for 0.1%% of the rows" run_backup create
done
time_step verify run_backup verify
"$picket" db export db source.db --overwrite
for _ in 1 2 3; do
    time_step "restore to a file" run_backup restore db --output restored.db
    cmp source.db restored.db
    rm restored.db
    "$picket" db delete db >/dev/null
    time_step import "$picket" db import source.db db
    "$picket" db delete db >/dev/null
    time_step "restore to the cluster" run_backup restore db
done
