"""Commits through the calls whose result the sqlite3 module ignores.

Usage: commits.py EXTENSION_PATH SUFFIX

Commits to the database "refused" + SUFFIX fail, and those to "accepted" + SUFFIX succeed.
"""

import sqlite3
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

EXTENSION_PATH, SUFFIX = sys.argv[1:]
INSERT = "INSERT INTO item(value) VALUES ('new'), ('new') RETURNING id"


def close_blob(connection: sqlite3.Connection) -> None:
    blob = connection.blobopen("item", "value", 1)
    blob.write(b"new")
    blob.close()


def leave_blob(connection: sqlite3.Connection) -> None:
    with connection.blobopen("item", "value", 1) as blob:
        blob.write(b"NEW")


def close_cursor(connection: sqlite3.Connection) -> None:
    connection.execute(INSERT).close()


def drop_cursor(connection: sqlite3.Connection) -> None:
    connection.execute(INSERT).fetchone()
    connection.commit()


def fetch_all(connection: sqlite3.Connection) -> None:
    connection.execute(INSERT).fetchall()


def run_writes(name: str, expected_code: int) -> None:
    for write in [close_blob, leave_blob, close_cursor, drop_cursor, fetch_all]:
        with closing(sqlite3.connect(f"file:{name}{SUFFIX}?vfs=picket", uri=True, isolation_level=None)) as connection:
            code = sqlite3.SQLITE_OK
            try:
                write(connection)
            except sqlite3.OperationalError as error:
                code = error.sqlite_errorcode & 0xFF
            assert code == expected_code, f"{write.__name__} on {name} gave result code {code}"


def roll_back() -> None:
    connection = sqlite3.connect(f"file:refused{SUFFIX}?vfs=picket", uri=True, isolation_level=None)
    connection.executescript("BEGIN; DELETE FROM item; ROLLBACK; BEGIN")
    cursor = connection.execute(INSERT)
    connection.close()
    del cursor  # SQLite has deferred the close and its rollback until this sqlite3_finalize.


loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(EXTENSION_PATH)
roll_back()
run_writes("accepted", sqlite3.SQLITE_OK)
run_writes("refused", sqlite3.SQLITE_IOERR)
with ThreadPoolExecutor(1) as executor:
    executor.submit(run_writes, "refused", sqlite3.SQLITE_IOERR).result()
