#!/usr/bin/env bash
# Commits to databases of 1 GB, one process each, with a client cache of 5% of the data: with skewed
# keys, with uniform keys, and in bursts, always with deletes. Prints each interval and the totals. Needs jq.
#   bench/sustained.sh DATABASE_COUNT SECONDS_PER_PHASE [PICKET_BENCH_FLAG...]
# Each database takes 3.3 GB of disk. If NODE_CGROUP names a cgroup that limits memory, the nodes join it.
# shellcheck source=bench/cluster.sh
. bench/cluster.sh
database_count=${1:?usage: bench/sustained.sh DATABASE_COUNT SECONDS_PER_PHASE [PICKET_BENCH_FLAG...]}
phase_seconds=${2:?SECONDS_PER_PHASE is missing}
shift 2

start_cluster
if [[ -n ${NODE_CGROUP:-} ]]; then
    for pid_path in "$cluster_directory"/node-*.pid; do
        cat "$pid_path" >"$NODE_CGROUP/cgroup.procs"
    done
fi
# The block cache gets 5/8 of the budget.
jq '.memory_budget_mib = 80' "$PICKET_CONFIG" >"$cluster_directory/small-cache.json"
flags=(--config "$cluster_directory/small-cache.json" --databases "$database_count" --processes "$database_count"
    --rows 4700000 --prefix sustained --keep --delete-fraction 0.2
    --duration "${phase_seconds}s" --timeline $((phase_seconds / 6))s --json "$@")

run_phase() {
    local report
    report=$("$picket" bench "${flags[@]}" "$@")
    echo "$*"
    jq -c '.timeline[]' <<<"$report" | print_fields start_seconds commits_per_second p50_ms p99_ms max_ms
    print_fields verified commits_per_second p50_ms p99_ms max_ms storage_cpu_us_per_commit client_cpu_us_per_commit disk_bytes_per_commit <<<"$report"
}

echo "intervals: start, commits/s, p50 ms, p99 ms, max ms"
echo "totals: verified, commits/s, p50 ms, p99 ms, max ms, storage CPU us, client CPU us, disk bytes"
run_phase --key-skew 0.99
run_phase --key-skew 0 --reuse
run_phase --key-skew 0 --reuse --rate 200 --burst 4 --database-skew 0.3
