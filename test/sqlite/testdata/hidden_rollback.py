"""Fails each request of an EXPLAIN that first uses an R*Tree, and checks that a successful commit has stored its row.

Usage: hidden_rollback.py EXTENSION_PATH JOURNAL_MODE
The extension has PRAGMA picket_fail_N, which fails the Nth request from then on, and answers whether one has failed.
"""

import itertools
import sqlite3
import sys
from collections.abc import Callable
from contextlib import closing

extension_path, journal_mode = sys.argv[1:]


def open_database() -> sqlite3.Connection:
    return sqlite3.connect(f"file:{journal_mode}?vfs=picket", uri=True)


def is_successful(call: Callable[[], object]) -> bool:
    try:
        call()
    except sqlite3.OperationalError as error:
        assert error.sqlite_errorcode & 0xFF == sqlite3.SQLITE_IOERR, error
        return False
    return True


def check_commits(commit: Callable[[sqlite3.Connection], object]) -> None:
    hidden_rollback_count = 0
    for request_number in itertools.count(1):
        with checker:  # A failed connection must not affect this one.
            checker.execute("DELETE FROM item")
        with closing(open_database()) as connection:
            connection.execute("INSERT INTO item VALUES (1)")
            connection.execute("PRAGMA shrink_memory")
            connection.execute(f"PRAGMA picket_fail_{request_number}")
            is_explained = is_successful(lambda: connection.execute("EXPLAIN QUERY PLAN SELECT * FROM box").close())
            has_failed = checker.execute("PRAGMA picket_fail_0").fetchone() == ("1",)
            hidden_rollback_count += is_explained and not connection.in_transaction
            is_committed = is_explained and is_successful(lambda: commit(connection))
        (row_count,) = checker.execute("SELECT count(*) FROM item").fetchone()
        assert row_count == is_committed, f"request {request_number}: {row_count} rows, expected {is_committed:d}"
        if not has_failed:
            assert is_committed, "the transaction without a failure is not committed"
            break
    assert hidden_rollback_count > 0, "no failure has rolled the transaction back without an error"


def commit_after_implicit_begin(connection: sqlite3.Connection) -> None:
    with connection:
        connection.executemany("INSERT INTO item VALUES (?)", [])


def check_later_local_commits() -> None:
    """On a connection whose attached database has failed, a commit to another raises only if it stores nothing."""
    for request_number in itertools.count(1):
        with closing(sqlite3.connect(":memory:", uri=True)) as connection:
            connection.executescript(f"CREATE TABLE entry(id); ATTACH 'file:{journal_mode}?vfs=picket' AS remote")
            connection.execute("INSERT INTO item VALUES (1)")
            connection.execute("PRAGMA shrink_memory")
            connection.execute(f"PRAGMA remote.picket_fail_{request_number}")
            is_successful(lambda: connection.execute("EXPLAIN QUERY PLAN SELECT * FROM box").close())
            has_failed = checker.execute("PRAGMA picket_fail_0").fetchone() == ("1",)
            connection.rollback()
            connection.execute("INSERT INTO main.entry VALUES (1)")
            is_committed = is_successful(connection.commit)
            (row_count,) = connection.execute("SELECT count(*) FROM main.entry").fetchone()
        assert row_count == is_committed, f"request {request_number}: {row_count} local rows, expected {is_committed:d}"
        if not has_failed:
            assert is_committed, "the local transaction without a failure is not committed"
            return


loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(extension_path)
checker = open_database()
checker.executescript(
    f"""PRAGMA journal_mode={journal_mode}; CREATE TABLE item(id);
    CREATE VIRTUAL TABLE box USING rtree(id, low, high, +label); INSERT INTO box VALUES (1, 1, 2, NULL); ANALYZE"""
)
check_commits(lambda connection: connection.commit())
check_commits(lambda connection: connection.__exit__(None, None, None))
check_commits(commit_after_implicit_begin)
check_later_local_commits()
checker.close()
