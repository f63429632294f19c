#!/bin/sh
# Usage: watchdog.sh DIRECTORY
# Waits for the end of standard input, which the kernel also closes if the test
# binary is killed. Then kills the servers of the cluster in DIRECTORY and removes it.
directory=$1
read -r _
for pid_file in "$directory"/*.pid; do
    [ -f "$pid_file" ] || continue
    pid=$(cat "$pid_file")
    # The process ID of a server that has exited can belong to another process by now.
    if grep -qsF "$directory/" "/proc/$pid/cmdline"; then
        kill -KILL "$pid"
        while grep -qsF "$directory/" "/proc/$pid/cmdline"; do sleep 0.01; done
    fi
done
rm -rf "$directory"
