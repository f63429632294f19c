"""Runs transactions around outages, in each mode of the sqlite3 module.

Usage: outages.py EXTENSION_PATH URI
"""

import os
import resource
import sqlite3
import sys
import unittest
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from typing import Any

EXTENSION_PATH, URI = sys.argv[1:]
OUTAGE_PATH = Path(os.environ["OUTAGE_PATH"])
checker = unittest.TestCase()


def open_database(**options: Any) -> sqlite3.Connection:
    connection: sqlite3.Connection = sqlite3.connect(URI, uri=True, **options)
    connection.set_trace_callback(lambda _: None)
    return connection


def insert_item(connection: sqlite3.Connection, value: str) -> None:
    connection.execute("INSERT INTO item(value) VALUES (?)", (value,))


def fail_in_outage(call: Callable[[], object]) -> None:
    OUTAGE_PATH.touch()
    checker.assertRaises(sqlite3.OperationalError, call)
    OUTAGE_PATH.unlink()


def check_transactions(connection: sqlite3.Connection) -> None:
    insert_item(connection, "rolled back")
    connection.rollback()
    with connection:
        insert_item(connection, "stored")


def check_failed_release() -> None:
    with closing(open_database()) as connection:
        connection.execute("SAVEPOINT batch")
        insert_item(connection, "failed")
        fail_in_outage(lambda: connection.execute("RELEASE batch"))
        check_transactions(connection)


def check_failed_commit(**options: Any) -> None:
    with closing(open_database(**options)) as connection:
        insert_item(connection, "failed")
        fail_in_outage(connection.commit)
        connection.rollback()
        check_transactions(connection)


def check_missing_rollback() -> None:
    with closing(open_database(autocommit=False)) as connection:
        insert_item(connection, "failed")
        fail_in_outage(connection.commit)
        for _ in range(2):
            checker.assertRaisesRegex(sqlite3.OperationalError, "disk I/O error", insert_item, connection, "refused")
        checker.assertRaises(sqlite3.Error, connection.executemany, "INSERT INTO item(value) VALUES (?)", [("many",)])
        checker.assertRaises(sqlite3.Error, connection.commit)
        checker.assertRaises(sqlite3.Error, connection.executescript, "INSERT INTO item(value) VALUES ('refused')")
        with checker.assertRaises(sqlite3.Error), connection:
            insert_item(connection, "refused")
        insert_item(connection, "rolled back")
        connection.rollback()


def check_replaced_trace_callback() -> None:
    with closing(open_database(autocommit=False)) as connection:
        insert_item(connection, "failed")
        fail_in_outage(connection.commit)
        statements: list[str] = []
        connection.set_trace_callback(statements.append)
        connection.rollback()
        checker.assertEqual(statements, ["ROLLBACK", "BEGIN"])
        insert_item(connection, "rolled back")
        connection.rollback()


def check_blocked_mode_change(attribute: str, previous_value: object, value: object) -> None:
    """The unread row makes the COMMIT of the setter fail, and leave its transaction open."""
    with closing(open_database(**{attribute: previous_value})) as connection:
        cursor = connection.execute("INSERT INTO item(value) VALUES ('rolled back'), ('rolled back') RETURNING id")
        checker.assertRaises(sqlite3.OperationalError, setattr, connection, attribute, value)
        checker.assertEqual(getattr(connection, attribute), previous_value)
        cursor.close()
        connection.rollback()


def fill_temporary_file(connection: sqlite3.Connection) -> None:
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (100000, limits[1]))
    checker.assertRaises(sqlite3.OperationalError, connection.execute, "INSERT INTO staging VALUES (zeroblob(3e7))")
    resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    checker.assertFalse(connection.in_transaction)


def cause_conflict(connection: sqlite3.Connection) -> None:
    checker.assertRaises(sqlite3.IntegrityError, connection.execute, "INSERT OR ROLLBACK INTO staging VALUES (NULL)")


def check_local_failures(is_autocommit_disabled: bool) -> None:
    """Only a connection with autocommit=False needs a rollback after these. Others behave as on a local file."""
    for fail in [fill_temporary_file, cause_conflict]:
        with closing(open_database(**{"autocommit": False} if is_autocommit_disabled else {})) as connection:
            connection.execute("CREATE TEMP TABLE staging(value NOT NULL)")
            insert_item(connection, "failed")
            fail(connection)
            if is_autocommit_disabled:
                checker.assertRaises(sqlite3.Error, insert_item, connection, "refused")
                connection.rollback()
            else:
                checker.assertRaises(sqlite3.Error, connection.execute, "ROLLBACK TO missing")
            insert_item(connection, "rolled back")
            connection.rollback()


loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(EXTENSION_PATH)
check_failed_release()
check_failed_commit()
check_local_failures(False)
check_blocked_mode_change("isolation_level", "IMMEDIATE", None)
if hasattr(loader, "autocommit"):
    check_failed_commit(autocommit=False)
    check_missing_rollback()
    check_replaced_trace_callback()
    check_local_failures(True)
    check_blocked_mode_change("autocommit", False, True)
else:
    check_failed_commit(isolation_level="IMMEDIATE")
