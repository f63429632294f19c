"""Checks executescript on a connection that threads can share. It is meant for Python before 3.11.

Usage: shared_scripts.py EXTENSION_PATH
Commits to the database "refused" fail.
"""

from __future__ import annotations

import faulthandler
import sqlite3
import sys
import threading
from contextlib import closing, suppress
from typing import Any

SCRIPT_COUNT = 50000
SCHEMA = "DROP TABLE IF EXISTS item; CREATE TABLE item(id INTEGER PRIMARY KEY, value UNIQUE)"
INSERT = "INSERT INTO item(value) VALUES (NULL);"
SCRIPTS = [
    "",
    " ; -- no statement",
    f"{INSERT}; /* comment */ SELECT * FROM item; {INSERT} /* unterminated",
    f"BEGIN; {INSERT}",
    "INSERT INTO item(value) VALUES ('\u00e4'), ('\u00f6') RETURNING id",
    f"{INSERT} SELECT * FROM missing; {INSERT}",
    f"{INSERT} SELECT FROM",
    f"INSERT INTO item(value) VALUES (1), (1); {INSERT}",
    f"BEGIN; {INSERT} INSERT OR ROLLBACK INTO item(value) VALUES (1), (1)",
    "INSERT INTO item(id) VALUES ('text')",
    "SELECT zeroblob(2000000000)",
    f"SELECT divide(1); SELECT divide(0); {INSERT}",
    f"PRAGMA query_only=ON; {INSERT}",
    "DELETE FROM item",
    f"{INSERT}\0{INSERT}",
    "\ud800",
    b"SELECT 1",
    ("SELECT 1",),
]


class CountingConnection(sqlite3.Connection):
    commit_count = 0

    def commit(self) -> None:
        self.commit_count += 1
        super().commit()


def open_database(is_shared: bool) -> CountingConnection:
    return CountingConnection("file:accepted?vfs=picket", uri=True, timeout=0, check_same_thread=not is_shared)


def record_script(script: Any, is_shared: bool) -> list[object]:
    """Returns the trace, the result and the stored rows of script. It begins within a transaction."""
    events: list[object] = []
    with closing(open_database(is_shared)) as connection:
        connection.executescript(SCHEMA)
        connection.create_function("divide", 1, lambda divisor: 1 / int(divisor))
        connection.set_authorizer(lambda action, *_: sqlite3.SQLITE_DENY * (action == sqlite3.SQLITE_DELETE))
        connection.set_trace_callback(events.append)
        cursor = connection.execute(INSERT)
        try:
            events.append(cursor.executescript(script) is cursor)
        except Exception as error:
            events.append(repr(error))
        events += [connection.in_transaction, connection.commit_count]
    with closing(open_database(False)) as checker:
        return events + checker.execute("SELECT * FROM item").fetchall()


def check_results() -> None:
    """On a connection that is confined to one thread, the module runs the script itself."""
    for script in SCRIPTS:
        actual, expected = record_script(script, True), record_script(script, False)
        assert actual == expected, f"{script!r} gave {actual}, expected {expected}"


def count_successes(lock_script: str, prefix: str, script: str) -> int:
    """Another thread's query can replace the result code before Python reads it. No callback can order the two."""
    def run_queries() -> None:
        while not has_finished.is_set():
            with suppress(sqlite3.Error):
                shared.execute("SELECT 1").fetchall()

    has_finished = threading.Event()
    success_count = 0
    with closing(open_database(True)) as shared, closing(open_database(False)) as other:
        shared.executescript(SCHEMA)
        other.executescript(lock_script)
        shared.execute(prefix)
        reader = threading.Thread(target=run_queries)
        reader.start()
        for _ in range(SCRIPT_COUNT):
            with suppress(sqlite3.Error):
                shared.executescript(script)
                success_count += 1
        has_finished.set()
        reader.join()
    return success_count


def check_concurrent_queries() -> None:
    for lock_script, prefix, script, expected in [
        ("BEGIN IMMEDIATE", "", INSERT, 0),
        ("BEGIN; SELECT * FROM item", INSERT, "SELECT 1", 0),  # The commit that precedes the script is blocked.
        ("", "", "SELECT 1", SCRIPT_COUNT),
    ]:
        actual = count_successes(lock_script, prefix, script)
        assert actual == expected, f"{actual} scripts have succeeded beside {lock_script!r}, expected {expected}"


def check_closed_cursor() -> None:
    with closing(open_database(True)) as connection:
        cursor = connection.cursor()
        cursor.close()
        with suppress(sqlite3.ProgrammingError):
            cursor.executescript(INSERT)
        assert connection.total_changes == 0, "a closed cursor has run a script"


def check_uninitialized_cursor() -> None:
    with suppress(sqlite3.ProgrammingError):
        sqlite3.Cursor.__new__(sqlite3.Cursor).executescript(INSERT)
        raise AssertionError("a cursor without a connection has run a script")


def check_invalid_message() -> None:
    with closing(open_database(True)) as connection, suppress(sqlite3.OperationalError):
        connection.executescript("SELECT json_extract('{}', CAST(x'ff' AS TEXT))")
        raise AssertionError("an invalid JSON path has raised nothing")


def check_refused_commit() -> None:
    with closing(sqlite3.connect("file:refused?vfs=picket", uri=True, check_same_thread=False)) as connection:
        for prefix, script in [(f"BEGIN; {SCHEMA}", "SELECT 1"), ("", SCHEMA)]:
            connection.executescript(prefix)
            with suppress(sqlite3.OperationalError):
                connection.executescript(script)
                raise AssertionError(f"{script!r} has succeeded after {prefix!r}, expected a failed commit")


faulthandler.dump_traceback_later(300, exit=True)
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
check_results()
check_concurrent_queries()
check_closed_cursor()
check_uninitialized_cursor()
check_invalid_message()
check_refused_commit()
