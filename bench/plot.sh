#!/usr/bin/env bash
# Plots the reports of `fleet run --json FILE`. Needs jq and gnuplot.
#   bench/plot.sh load <FILE >OUTPUT.svg       latency against each phase's throughput
#   bench/plot.sh timeline <FILE >OUTPUT.svg   latency in each interval of --timeline, one phase after another
set -euo pipefail

case ${1:-} in
load)
    x_label='commits/s'
    points=$(jq -r '[.commits_per_second, .p50_ms, .p99_ms, .max_ms] | @tsv')
    ;;
timeline)
    x_label='measured seconds'
    points=$(jq -rs '. as $phases | keys[] as $index | ([$phases[:$index][].seconds] | add // 0) as $offset
        | $phases[$index].timeline[] | [$offset + .start_seconds, .p50_ms, .p99_ms, .max_ms] | @tsv')
    ;;
*)
    echo 'usage: bench/plot.sh load|timeline <FILE >OUTPUT.svg' >&2
    exit 2
    ;;
esac
gnuplot <<PLOT
\$points <<DATA
$points
DATA
set terminal svg size 720,360 background "white"
set key left top horizontal
set grid
set logscale y
set xlabel "$x_label"
set ylabel "scheduled start to COMMIT, ms"
set style data linespoints
plot \$points using 1:4 title "max", "" using 1:3 title "p99", "" using 1:2 title "p50"
PLOT
