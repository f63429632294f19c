#!/usr/bin/env bash
# Plots commit latency against the offered load of 64 databases. Needs jq and gnuplot.
#   bench/load-curve.sh OUTPUT.svg
# shellcheck source=bench/cluster.sh
. bench/cluster.sh
output_path=${1:?usage: bench/load-curve.sh OUTPUT.svg}

measure_rates() {
    for rate in 25 50 100 150 200 250 300 400 500; do
        start_cluster
        "$picket" bench --databases 64 --processes 1 --rate "$rate" --duration 8s --json |
            print_fields commits_per_second p50_ms p99_ms commits_per_second_per_storage_core
        remove_cluster
    done
}

points=$(measure_rates)
printf 'commits/s\tp50 ms\tp99 ms\tcommits/s per storage core\n%s\n' "$points"
gnuplot <<PLOT >"$output_path"
\$points <<DATA
$points
DATA
set terminal svg size 720,360 background "white"
set key left top
set grid
set logscale y
set xlabel "commits/s over 64 databases"
set ylabel "BEGIN to COMMIT, ms"
plot \$points using 1:3 with linespoints title "p99", "" using 1:2 with linespoints title "p50", 2.5 dashtype 2 title "target p99"
PLOT
