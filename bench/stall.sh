#!/usr/bin/env bash
# Plots commit latency while the busiest node fails in the middle of a run. Needs jq and gnuplot.
#   bench/stall.sh OUTPUT.svg FAULT [PICKET_BENCH_FLAG...]
# FAULT is pause, kill, or the directory of a cgroup that throttles the disk.
# shellcheck source=bench/cluster.sh
. bench/cluster.sh
output_path=${1:?usage: bench/stall.sh OUTPUT.svg FAULT [PICKET_BENCH_FLAG...]}
fault=${2:?FAULT is pause, kill or a cgroup directory}
shift 2
readonly warmup_seconds=3 phase_seconds=10

# print_busiest_node prints the record count and the index of the node with the most records.
print_busiest_node() {
    "$picket" status --json | jq -r '.nodes | max_by(.counters.appended_records) | "\(.counters.appended_records) \(.id - 1)"'
}

start_cluster
report_path=$cluster_directory/report.json
"$picket" bench --databases 64 --processes 1 --rate 400 --warmup ${warmup_seconds}s --duration $((2 * phase_seconds))s \
    --timeline 500ms --json "$@" >"$report_path" &
bench_pid=$!
# Creating 64 databases appends a few hundred records, so a thousand mean that the load has begun.
# With fewer databases or a lower rate, set START_RECORD_COUNT in proportion.
until read -r record_count _ < <(print_busiest_node) && ((record_count > ${START_RECORD_COUNT:-1000})); do
    kill -0 $bench_pid
    sleep 0.1
done
sleep $((warmup_seconds + phase_seconds))
read -r _ node_index < <(print_busiest_node)
node_pid=$(<"$cluster_directory/node-$node_index.pid")
case $fault in
pause) kill -STOP "$node_pid" ;;
kill) kill -KILL "$node_pid" ;;
*) echo "$node_pid" >"$fault/cgroup.procs" ;;
esac
bench_status=0
wait $bench_pid || bench_status=$?
[[ $fault != pause ]] || kill -CONT "$node_pid"
((bench_status == 0))

# The fault begins within half a second of phase_seconds, so the healthy phase ends that much earlier.
jq -c --argjson onset $phase_seconds '.timeline | group_by(.start_seconds >= $onset - 0.5)[] | {
    from_seconds: .[0].start_seconds, median_p50_ms: (map(.p50_ms) | sort | .[length / 2 | floor]),
    median_p99_ms: (map(.p99_ms) | sort | .[length / 2 | floor]), worst_p99_ms: (map(.p99_ms) | max), max_ms: (map(.max_ms) | max)}' "$report_path"
gnuplot <<PLOT >"$output_path"
\$points <<DATA
$(jq -c '.timeline[]' "$report_path" | print_fields start_seconds p50_ms p99_ms max_ms)
DATA
set terminal svg size 720,360 background "white"
set key left top horizontal
set grid
set logscale y
set yrange [0.5:*]
set xlabel "seconds; the node fails at the dashed line"
set ylabel "BEGIN to COMMIT, ms"
set arrow from $phase_seconds, graph 0 to $phase_seconds, graph 1 nohead dashtype 2
plot \$points using 1:4 with steps title "max", "" using 1:3 with steps title "p99", "" using 1:2 with steps title "p50"
PLOT
