#!/usr/bin/env bash
# For `go test -exec`: runs each test of a test program in a process of its own, because with the race detector a
# process can run only one synctest bubble at a time.
set -euo pipefail

run_test() {
    local test_name=$1 output
    shift
    if output=$("$@" -test.run "^$test_name\$" 2>&1); then
        echo "ok   $test_name ${SECONDS}s"
    else
        printf '%s\nFAIL %s\n' "$output" "$test_name"
        return 1
    fi
}

export -f run_test
"$1" -test.list '^(Test|Fuzz|Example)' | xargs --max-procs="$(nproc)" -I '{}' bash -c 'run_test "$@"' bash '{}' "$@"
