#!/usr/bin/env bash
# Runs each test of this package in a process of its own, because with the race detector a process can run only one
# simulation at a time. The arguments are build flags, such as -race.
set -euo pipefail
cd "$(dirname "$0")"

test_program=$(mktemp)
trap 'rm -f "$test_program"' EXIT
go test -c -o "$test_program" "$@"

run_test() {
    local output
    if output=$("$test_program" -test.run "^$1\$" -test.timeout 30m 2>&1); then
        echo "ok   $1 ${SECONDS}s"
    else
        printf '%s\nFAIL %s\n' "$output" "$1"
        return 1
    fi
}

export test_program
export -f run_test
"$test_program" -test.list '^Test' | xargs --max-procs="$(nproc)" -I '{}' bash -c 'run_test {}'
