#!/usr/bin/env bash
# Runs the tests that depend on SQLite's calls with the oldest supported SQLite, the system's and the newest, in parallel.
# The driver, Python and the C hosts all load that version as a shared library.
# Usage: versions.sh build|test
set -euo pipefail
cd "$(dirname "$0")/../.."

output_directory="$PWD/bin/sqlite"
# The sources are those of mattn/go-sqlite3. Its v1.14.15 has SQLite 3.39, and v1.14 means the latest release.
declare -A module_versions=([oldest]=v1.14.15 [newest]=v1.14)
test_pattern='Differential|WAL|Pool|TwoDatabases|Refused|RollsBackTemporary|ExclusiveMode|HiddenEnd|NormalMode|Authorizer|Survive|PageSize|Shrink|NestedStatementSplits|RollbackOfNested|FailedTransactionStays|FailureAtEveryCall/system'

build_library() {
    local directory="$output_directory/$1" module source_directory
    module="$(go list -m -f '{{.Path}}@{{.Version}}' "github.com/mattn/go-sqlite3@${module_versions[$1]}")"
    local library_path="$directory/${module##*@}.so"
    if [[ ! -f "$library_path" ]]; then
        (cd / && go mod download "$module") # Outside this module, so that go.sum is unchanged.
        source_directory="$(go env GOMODCACHE)/$module"
        mkdir -p "$directory"
        cc -O1 -w -shared -fPIC -Wl,-soname,libsqlite3.so.0 -DSQLITE_ENABLE_{COLUMN_METADATA,FTS4,FTS5,RTREE} \
            -o "$library_path" "$source_directory/sqlite3-binding.c" -lm
    fi
    ln -sf "$library_path" "$directory/libsqlite3.so.0"
}

run_tests() {
    export LD_LIBRARY_PATH="$output_directory/$1"
    python3 -c 'import sqlite3; print("SQLite", sqlite3.sqlite_version)'
    cd test/sqlite
    "$output_directory/sqlite.test" -test.timeout 10m -test.parallel "$(($(nproc) / 16 + 2))" -test.run "$test_pattern"
}

if [[ "$*" != build && "$*" != test ]]; then
    echo "the arguments are '$*', expected build or test" >&2
    exit 2
fi
for name in "${!module_versions[@]}"; do
    build_library "$name"
done
# The vet step of `go test -c` fails if standard output is a file in append mode. `make lint` runs vet.
go test -c -vet=off -tags libsqlite3 -o "$output_directory/sqlite.test" ./test/sqlite
[[ "$1" == test ]] || exit 0

process_ids=()
for name in system "${!module_versions[@]}"; do
    (run_tests "$name" 2>&1 | sed --unbuffered "s/^/$name: /") &
    process_ids+=($!)
done
exit_code=0
for process_id in "${process_ids[@]}"; do
    wait "$process_id" || exit_code=1
done
exit "$exit_code"
