"""Commits through the calls whose result the sqlite3 module ignores.

Usage: commits.py EXTENSION_PATH SUFFIX

SUFFIX is the journal mode of the databases.
Commits to the database "refused" + SUFFIX fail, and those to "accepted" + SUFFIX succeed.
It prints the result code of a refused commit whose cursor is dropped.
"""

import faulthandler
import sqlite3
import sys
import threading
from collections.abc import Callable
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
    connection.execute(INSERT)


def fetch_all(connection: sqlite3.Connection) -> None:
    connection.execute(INSERT).fetchall()


def vacuum_with_fetchone(connection: sqlite3.Connection) -> None:
    connection.execute("PRAGMA incremental_vacuum(1)").fetchone()


def vacuum_with_fetchmany(connection: sqlite3.Connection) -> None:
    connection.execute("PRAGMA incremental_vacuum").fetchmany(size=1000)


def vacuum_with_fetchall(connection: sqlite3.Connection) -> None:
    connection.execute("PRAGMA incremental_vacuum").fetchall()


def open_database(name: str) -> sqlite3.Connection:
    uri = f"file:{name}{SUFFIX}?vfs=picket"
    return sqlite3.connect(uri, uri=True, isolation_level=None, check_same_thread=False, timeout=0.2)


def get_result_code(write: Callable[[sqlite3.Connection], None], connection: sqlite3.Connection) -> int:
    try:
        write(connection)
    except sqlite3.Error as error:
        return error.sqlite_errorcode & 0xFF
    return sqlite3.SQLITE_OK


def run_writes(name: str, expected_code: int) -> None:
    for write in [close_blob, leave_blob, close_cursor, fetch_all]:
        with closing(open_database(name)) as connection:
            code = get_result_code(write, connection)
            assert code == expected_code, f"{write.__name__} on {name} gave result code {code}"


def check_lock_conflict() -> None:
    with closing(open_database("accepted")) as writer, closing(open_database("accepted")) as reader:
        writer.executescript("PRAGMA auto_vacuum=INCREMENTAL; VACUUM")
        writer.executescript("CREATE TABLE large AS SELECT zeroblob(100000); DROP TABLE large")
        reader.executescript("BEGIN; SELECT * FROM item")
        for write in [close_blob, close_cursor, vacuum_with_fetchone, vacuum_with_fetchmany, vacuum_with_fetchall]:
            code = get_result_code(write, writer)
            assert code == sqlite3.SQLITE_BUSY, f"{write.__name__} beside a reader gave result code {code}"


def check_deferred_constraint() -> None:
    with closing(open_database("accepted")) as connection:
        connection.execute("PRAGMA foreign_keys=ON")
        connection.execute("CREATE TABLE child(id REFERENCES item DEFERRABLE INITIALLY DEFERRED)")
        cursor = connection.execute("INSERT INTO child VALUES (-1) RETURNING id")
        code = get_result_code(lambda _: cursor.close(), connection)
        assert code == sqlite3.SQLITE_CONSTRAINT, f"a missing parent row gave result code {code}"


def check_shared_connection() -> None:
    """Fails a commit while another thread waits for the connection's mutex with the GIL held."""
    with closing(open_database("accepted")) as shared, closing(open_database("accepted")) as reader:
        shared.executescript("PRAGMA busy_timeout=1500")  # The commit holds the mutex during this timeout.
        shared.execute("SELECT ?", (1,)).fetchall()  # A cached statement goes straight to sqlite3_bind_int64.
        reader.executescript("BEGIN; SELECT * FROM item")
        query = threading.Timer(0.5, lambda: shared.execute("SELECT ?", (1,)).fetchall())
        query.start()
        code = get_result_code(close_blob, shared)
        query.join()
        # The query may have replaced the connection's result code.
        assert code in (sqlite3.SQLITE_BUSY, sqlite3.SQLITE_IOERR), f"a shared connection gave result code {code}"


def get_dropped_cursor_code() -> int:
    with closing(open_database("refused")) as connection:
        code = get_result_code(drop_cursor, connection)
        connection.execute("SELECT 1").close()  # An unrelated statement gets no exception.
        return code


def roll_back() -> None:
    connection = sqlite3.connect(f"file:refused{SUFFIX}?vfs=picket", uri=True, isolation_level=None)
    connection.executescript("BEGIN; DELETE FROM item; ROLLBACK; BEGIN")
    cursor = connection.execute(INSERT)
    connection.close()
    del cursor  # SQLite has deferred the close and its rollback until this sqlite3_finalize.


faulthandler.dump_traceback_later(120, exit=True)  # It needs no GIL, so it ends a deadlock.
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(EXTENSION_PATH)
loader.load_extension(EXTENSION_PATH)  # A second load must not wrap the wrappers.
roll_back()
run_writes("accepted", sqlite3.SQLITE_OK)
run_writes("refused", sqlite3.SQLITE_IOERR)
with ThreadPoolExecutor(1) as executor:
    executor.submit(run_writes, "refused", sqlite3.SQLITE_IOERR).result()
if SUFFIX != "wal":  # In WAL mode, a reader blocks no commit.
    check_shared_connection()
    check_lock_conflict()
check_deferred_constraint()
print(get_dropped_cursor_code())
