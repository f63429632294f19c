#!/usr/bin/env bash
# Commits to large databases, with a client cache of 5% of the data, in five phases
# without a pause. One transaction in five also deletes. The last phase repeats the first, so that their
# difference is the decay. Prints each interval and the totals, once every database is verified. Needs jq.
#   bench/sustained.sh DATABASE_COUNT SECONDS_PER_PHASE [PICKET_BENCH_FLAG...]
# DATABASE_MB is the size of each database (default 1000), PROCESS_COUNT the number of client processes (default one for each
# database), and TOTAL_RATE the commits/s that the third phase offers in all (default 4800). The fourth offers half of that.
# The databases take 3.1 times their size on disk, the logs 5 GB, and a million commits 0.6 GB.
# If NODE_CGROUP names a cgroup that limits memory, the nodes join it. Otherwise they may cache all data.
# shellcheck source=bench/cluster.sh
. bench/cluster.sh
database_count=${1:?usage: bench/sustained.sh DATABASE_COUNT SECONDS_PER_PHASE [PICKET_BENCH_FLAG...]}
phase_seconds=${2:?SECONDS_PER_PHASE is missing}
shift 2
database_mb=${DATABASE_MB:-1000}
process_count=${PROCESS_COUNT:-$database_count}
rate=$(jq -n "${TOTAL_RATE:-4800} / $database_count")
phases=('--key-skew 0' '--key-skew 0.99' "--key-skew 0 --rate $rate"
    "--key-skew 0 --rate $(jq -n "$rate / 2") --burst 4 --database-skew 0.3" '--key-skew 0')

start_cluster
mapfile -t node_pids < <(awk 1 "$cluster_directory"/node-*.pid)
if [[ -n ${NODE_CGROUP:-} ]]; then
    for pid in "${node_pids[@]}"; do
        echo "$pid" >"$NODE_CGROUP/cgroup.procs"
    done
fi
# The block cache gets 5/8 of the budget.
budget_mib=$(((database_count * database_mb * 8 - 1) / (100 * process_count) + 1))
jq ".memory_budget_mib = $budget_mib" "$PICKET_CONFIG" >"$cluster_directory/small-cache.json"
reports=$("$picket" bench --config "$cluster_directory/small-cache.json" --databases "$database_count" --processes "$process_count" \
    --rows $((database_mb * 4700)) --keep --delete-fraction 0.2 --warmup 0s --duration "${phase_seconds}s" --timeline $((phase_seconds / 6))s \
    --json "${phases[@]/#/--phase=}" "$@" | jq -s)

echo "intervals: start, commits/s, p50 ms, p99 ms, max ms"
echo "totals: verified, commits/s, mean ms, p50 ms, p99 ms, max ms"
echo "per commit: storage CPU us, client CPU us, disk bytes, reads; at the end: commit logs MiB, unfolded deltas MiB"
for index in "${!phases[@]}"; do
    report=$(jq ".[$index]" <<<"$reports")
    echo "${phases[index]}"
    jq -c '.timeline[]' <<<"$report" | print_fields start_seconds commits_per_second p50_ms p99_ms max_ms
    print_fields verified commits_per_second mean_ms p50_ms p99_ms max_ms <<<"$report"
    print_fields storage_cpu_us_per_commit client_cpu_us_per_commit disk_bytes_per_commit node_reads_per_commit commit_log_mib unfolded_mib <<<"$report"
done
echo "peak resident size of each node, MiB"
for pid in "${node_pids[@]}"; do
    awk '/^VmHWM/ { printf "%d\n", $2 / 1024 }' "/proc/$pid/status"
done | xargs
