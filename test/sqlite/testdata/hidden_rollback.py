"""Fails each request of a statement that only connects an R*Tree, and checks that a successful commit is stored.

Usage: hidden_rollback.py EXTENSION_PATH JOURNAL_MODE
The extension has PRAGMA picket_fail_N, which fails the Nth request from then on, and answers whether one has failed.
"""

import itertools
import sqlite3
import sys
from collections.abc import Callable
from contextlib import closing, suppress

Call = Callable[[sqlite3.Connection], object]

extension_path, journal_mode = sys.argv[1:]


def open_database() -> sqlite3.Connection:
    return sqlite3.connect(f"file:{journal_mode}?vfs=picket", uri=True)


def attach_database() -> sqlite3.Connection:
    connection = sqlite3.connect(":memory:", uri=True)
    connection.executescript(f"CREATE TABLE entry(id); ATTACH 'file:{journal_mode}?vfs=picket' AS remote")
    return connection


def is_successful(call: Callable[[], object]) -> bool:
    try:
        call()
    except sqlite3.OperationalError as error:
        assert error.sqlite_errorcode & 0xFF == sqlite3.SQLITE_IOERR, error
        return False
    return True


def check_commits(connect_table: Call, commit: Call, schema: str = "main") -> None:
    failed_connection_count = 0
    for request_number in itertools.count(1):
        with checker:  # A failed connection must not affect this one.
            checker.execute("DELETE FROM item")
        with closing(open_database() if schema == "main" else attach_database()) as connection:
            connection.execute("INSERT INTO item VALUES (1)")
            connection.execute("PRAGMA shrink_memory")
            connection.execute(f"PRAGMA {schema}.picket_fail_{request_number}")
            is_connected = is_successful(lambda: connect_table(connection))
            has_failed = checker.execute("PRAGMA picket_fail_0").fetchone() == ("1",)
            is_committed = (is_connected or connection.in_transaction) and is_successful(lambda: commit(connection))
            if not is_committed:
                failed_connection_count += not is_successful(lambda: connection.execute("SELECT * FROM item").close())
        (row_count,) = checker.execute("SELECT count(*) FROM item").fetchone()
        assert row_count == is_committed, f"request {request_number}: {row_count} rows, expected {is_committed:d}"
        if not has_failed:
            assert is_committed, "the transaction without a failure is not committed"
            break
    assert failed_connection_count > 0, "no request of the R*Tree's query of sqlite_stat1 has failed"


def explain_query(connection: sqlite3.Connection) -> None:
    connection.execute("EXPLAIN QUERY PLAN SELECT * FROM box").close()


def query_missing_column(connection: sqlite3.Connection) -> None:
    try:
        connection.execute("SELECT missing FROM box")
    except sqlite3.OperationalError as error:
        if error.sqlite_errorcode != sqlite3.SQLITE_ERROR:
            raise


def explain_in_script(connection: sqlite3.Connection) -> None:
    connection.rollback()
    connection.executescript("BEGIN; INSERT INTO item VALUES (1); EXPLAIN SELECT * FROM box")


def enable_autocommit(connection: sqlite3.Connection) -> None:
    connection.isolation_level = None


def commit_after_detach(connection: sqlite3.Connection) -> None:
    with suppress(sqlite3.OperationalError):  # An intact transaction prevents it.
        connection.execute("DETACH remote")
    connection.commit()


def commit_after_implicit_begin(connection: sqlite3.Connection) -> None:
    with connection:
        connection.executemany("INSERT INTO item VALUES (?)", [])


def check_later_local_commits() -> None:
    """On a connection whose attached database has failed, a commit to another raises only if it stores nothing."""
    for request_number in itertools.count(1):
        with closing(attach_database()) as connection:
            connection.execute("INSERT INTO item VALUES (1)")
            connection.execute("PRAGMA shrink_memory")
            connection.execute(f"PRAGMA remote.picket_fail_{request_number}")
            is_successful(lambda: explain_query(connection))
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
check_commits(explain_query, sqlite3.Connection.commit)
check_commits(explain_query, lambda connection: connection.__exit__(None, None, None))
check_commits(explain_query, commit_after_implicit_begin)
check_commits(explain_query, lambda connection: connection.executescript(""))
check_commits(explain_query, commit_after_detach, "remote")
check_commits(lambda connection: connection("SELECT * FROM box"), sqlite3.Connection.commit)
check_commits(explain_query, enable_autocommit)
check_commits(explain_in_script, enable_autocommit)
check_commits(query_missing_column, enable_autocommit)
check_commits(lambda connection: connection.execute("SELECT 1 WHERE 1 OR (SELECT 1 FROM box)"), enable_autocommit)
check_commits(lambda connection: connection.executemany("DELETE FROM box WHERE id = ?", []), enable_autocommit)
check_later_local_commits()
check_commits(lambda connection: connection("SELECT * FROM box"), enable_autocommit)
checker.close()
