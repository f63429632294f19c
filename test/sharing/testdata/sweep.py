"""Injects a fault into the first, second, ... call of the engine, and compares each result with what is stored.

The agent has the patches of sweep_test.go. Usage: sweep.py EXTENSION_PATH KIND LOCAL_DIRECTORY
"""

import contextlib
import itertools
import sqlite3
import sys

EXTENSION_PATH, KIND, LOCAL_DIRECTORY = sys.argv[1:]
ROW_COUNT = 12
INCREMENT = "UPDATE item SET version = version + 1, text = printf('%*d', 1500 + version % 2 * 1500, version + 1)"
DAMAGE = "UPDATE item SET version = -id"
# Each script commits one increment.
SCRIPTS = [
    [INCREMENT],
    ["BEGIN IMMEDIATE", INCREMENT, "COMMIT"],
    ["PRAGMA cache_size=2", "BEGIN IMMEDIATE", "SAVEPOINT inner", DAMAGE, "ROLLBACK TO inner", INCREMENT, "COMMIT"],
]
ATTACHMENTS: dict[str, list[str]] = {
    "none": [],
    "local": [f"ATTACH 'file:{LOCAL_DIRECTORY}/local?vfs=unix' AS other", "PRAGMA other.user_version=1"],
    "picket": [f"ATTACH 'file:{KIND}-other?vfs=picket&share=host' AS other", "PRAGMA other.user_version=1"],
}


def open_connection(uri: str, *statements: str) -> sqlite3.Connection:
    connection = sqlite3.connect(uri, uri=True, isolation_level=None)
    for statement in statements:
        connection.execute(statement).fetchall()
    return connection


def read_version(connection: sqlite3.Connection) -> int:
    assert connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
    rows = connection.execute("SELECT version, 0 + text FROM item").fetchall()
    version: int = rows[0][0]
    assert rows == [(version, version)] * ROW_COUNT, rows
    return version


def arm_fault(connection: sqlite3.Connection, call_count: int) -> bool:
    """Reports whether the previous setting has injected its fault."""
    answer: str = connection.execute(f"PRAGMA 'picket_fail {KIND} {call_count}'").fetchone()[0]
    return answer == "true"


def sweep_script(uri: str, settings: list[str], script: list[str]) -> int:
    """Returns the number of trials that have failed."""
    failure_count = 0
    # The reader asks the nodes. In WAL mode, a commit is grouped only beside a second connection.
    with (contextlib.closing(open_connection(uri + "&mode=ro")) as reader,
          contextlib.closing(open_connection(uri, "SELECT * FROM item")) as control):
        for call_count in itertools.count():
            print(uri, settings, script, call_count, file=sys.stderr)
            expected_version = read_version(reader)
            with contextlib.closing(open_connection(uri, *settings, "SELECT * FROM item")) as writer:
                arm_fault(control, call_count)
                try:
                    for statement in script:
                        writer.execute(statement)
                    expected_version += 1
                except sqlite3.OperationalError:
                    failure_count += 1
                is_injected = arm_fault(control, -1)
            assert read_version(reader) == read_version(control) == expected_version
            if not is_injected:
                break
    return failure_count


loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(EXTENSION_PATH)
for journal_mode, group_commit in itertools.product(["DELETE", "WAL"], [0, 1]):
    database_uri = f"file:{KIND}-{journal_mode}-{group_commit}?vfs=picket&share=host&group_commit={group_commit}"
    open_connection(database_uri, f"PRAGMA journal_mode={journal_mode}",
                    "CREATE TABLE item(id INTEGER PRIMARY KEY, version, text)",
                    *["INSERT INTO item VALUES (NULL, 0, '0')"] * ROW_COUNT).close()
    for name, attachment in ATTACHMENTS.items():
        failure_counts = [sweep_script(database_uri, attachment, script) for script in SCRIPTS]
        print(journal_mode, group_commit, name, failure_counts)
        assert min(failure_counts) > 0, "no fault has failed a transaction"
