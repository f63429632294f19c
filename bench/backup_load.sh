#!/bin/bash
# Runs `fleet run` beside a backup service with a key, and prints the service's counters and CPU time every 10 s.
# Usage, after make bench-programs: bench/backup_load.sh DIRECTORY SHAPE [FLAG...]
# The backup stays in the new DIRECTORY, as DIRECTORY/backup with DIRECTORY/backup.key.
set -euo pipefail

bin=$(realpath "$(dirname "$0")/../bin")
mkdir "${1:?expected a new directory}"
directory=$(realpath "$1")
metrics_address=${METRICS_ADDRESS:-127.0.0.1:17490}
head -c 32 /dev/urandom | base64 >"$directory/backup.key"

TMPDIR=$directory "$bin/fleet" run "${@:2}" &
fleet_id=$!
until config_path=$(find "$directory" -name client.json -print -quit) && "$bin/picket" db list --config "${config_path:-/dev/null}" &>/dev/null; do
    kill -0 "$fleet_id"
    sleep 0.2
done
TMPDIR=$directory "$bin/picket" backup run "file://$directory/backup" --key-file "$directory/backup.key" --config "$config_path" \
    --listen-address 127.0.0.1:0 --metrics-address "$metrics_address" 2>"$directory/service.log" &
service_id=$!
trap 'kill "$service_id"; wait' EXIT

tick_count=0
while kill -0 "$fleet_id" 2>/dev/null; do
    if ((++tick_count % 10 == 0)); then
        counters=$(curl -s "http://$metrics_address/metrics" | sed -nE 's/^picket_backup_(lag_seconds|passes|failures|log_\w+) /\1=/p' | xargs)
        echo "time_s=$SECONDS $(awk '{ print "cpu_s=" ($14 + $15) / 100, "memory_mib=" int($24 / 256) }' "/proc/$service_id/stat") $counters"
    fi
    sleep 1
done
wait "$fleet_id"
