"""Runs transactions around outages, in each mode of the sqlite3 module.

Usage: outages.py EXTENSION_PATH URI
"""

import os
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
        checker.assertRaises(sqlite3.Error, connection.executemany, "INSERT INTO item(value) VALUES (?)", [("many",)])
        checker.assertRaises(sqlite3.Error, connection.commit)
        checker.assertRaises(sqlite3.Error, connection.executescript, "INSERT INTO item(value) VALUES ('refused')")
        with checker.assertRaises(sqlite3.Error), connection:
            insert_item(connection, "refused")
        insert_item(connection, "rolled back")
        connection.rollback()


loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(EXTENSION_PATH)
check_failed_release()
check_failed_commit()
if hasattr(loader, "autocommit"):
    check_failed_commit(autocommit=False)
    check_missing_rollback()
else:
    check_failed_commit(isolation_level="IMMEDIATE")
