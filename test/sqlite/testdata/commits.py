"""Commits through the calls whose result the sqlite3 module ignores.

Usage: commits.py EXTENSION_PATH SUFFIX LOAD_METHOD

SUFFIX is the journal mode of the databases.
Commits to the database "refused" + SUFFIX fail, and those to "accepted" + SUFFIX succeed.
LOAD_METHOD is "method" for Connection.load_extension, or "statement" for SQL in a worker thread.
It prints the result codes of refused commits: one whose cursor is dropped in the current thread, one whose
cursor is dropped in another thread, one on the connection that has loaded the extension, and one of
executemany under PRAGMA count_changes.
"""

import faulthandler
import sqlite3
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

EXTENSION_PATH, SUFFIX, LOAD_METHOD = sys.argv[1:]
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


def execute_many(connection: sqlite3.Connection) -> None:
    connection.executemany("INSERT INTO item(value) VALUES (?) RETURNING id", [("new",)])


def execute_many_with_counts(connection: sqlite3.Connection) -> None:
    connection.execute("PRAGMA count_changes=ON")
    connection.executemany("INSERT INTO item(value) VALUES (?)", [("new",)])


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
        code = error.sqlite_errorcode & 0xFF
        expected_class = sqlite3.IntegrityError if code == sqlite3.SQLITE_CONSTRAINT else sqlite3.OperationalError
        assert type(error) is expected_class, f"result code {code} raised {error!r}, expected {expected_class}"
        return code
    return sqlite3.SQLITE_OK


def run_writes(name: str, expected_code: int) -> None:
    for write in [close_blob, leave_blob, close_cursor, fetch_all, execute_many]:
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
        connection.execute("CREATE TABLE IF NOT EXISTS child(id REFERENCES item DEFERRABLE INITIALLY DEFERRED)")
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


def check_executemany_stops() -> None:
    """Fails the commit of the second of three rows, with a deferred constraint."""
    requested_ids = []

    def generate_rows() -> Iterator[tuple[int]]:
        for parent_id in [1, -1, 1]:
            requested_ids.append(parent_id)
            yield (parent_id,)

    def insert_rows(connection: sqlite3.Connection) -> None:
        connection.cursor().executemany("INSERT INTO child VALUES (?) returning id", generate_rows())

    with closing(open_database("accepted")) as connection:
        connection.executescript("PRAGMA foreign_keys=ON; DELETE FROM child")
        code = get_result_code(insert_rows, connection)
        assert code == sqlite3.SQLITE_CONSTRAINT, f"executemany gave result code {code}"
        rows = connection.execute("SELECT id FROM child").fetchall()
        assert (rows, requested_ids) == ([(1,)], [1, -1]), f"stored {rows} after requesting {requested_ids}"


def check_unrelated_fetch() -> None:
    """Fails a commit of one connection within the fetchone of another."""
    with closing(open_database("refused")) as writer, closing(sqlite3.connect(":memory:")) as memory:
        def drop_writer_cursor(cursor: sqlite3.Cursor, row: tuple[int]) -> None:
            drop_cursor(writer)

        memory.row_factory = drop_writer_cursor
        assert memory.execute("SELECT 1").fetchone() is None


def check_concurrent_close() -> None:
    """Closes the connection in another thread, between a failed commit and the end of the wrapped method."""
    shared = open_database("refused")

    def close_after_failure(cursor: sqlite3.Cursor, row: tuple[int]) -> None:
        drop_cursor(shared)
        with ThreadPoolExecutor(1) as executor:
            executor.submit(shared.close).result()

    def fetch_row(connection: sqlite3.Connection) -> None:
        query.fetchone()

    query = shared.execute("SELECT 1")
    query.row_factory = close_after_failure  # type: ignore[assignment]
    code = get_result_code(fetch_row, shared)
    assert code == sqlite3.SQLITE_IOERR, f"a closed connection gave result code {code}"


def get_dropped_cursor_code(name: str) -> int:
    with closing(open_database(name)) as connection:
        code = get_result_code(drop_cursor, connection)
        connection.execute("SELECT 1").close()  # An unrelated statement gets no exception.
        return code


def roll_back() -> None:
    connection = sqlite3.connect(f"file:refused{SUFFIX}?vfs=picket", uri=True, isolation_level=None)
    connection.executescript("BEGIN; DELETE FROM item; ROLLBACK; BEGIN")
    cursor = connection.execute(INSERT)
    connection.close()
    del cursor  # SQLite has deferred the close and its rollback until this sqlite3_finalize.


def run_checks() -> None:
    loader = sqlite3.connect("file::memory:", uri=True, isolation_level=None)
    loader.enable_load_extension(True)
    for _ in range(2):  # A second load must not wrap the wrappers.
        if LOAD_METHOD == "method":
            loader.load_extension(EXTENSION_PATH)
        else:
            loader.execute("SELECT load_extension(?)", (EXTENSION_PATH,))
    roll_back()
    run_writes("accepted", sqlite3.SQLITE_OK)
    assert get_dropped_cursor_code("accepted") == sqlite3.SQLITE_OK
    run_writes("refused", sqlite3.SQLITE_IOERR)
    with ThreadPoolExecutor(1) as executor:
        executor.submit(run_writes, "refused", sqlite3.SQLITE_IOERR).result()
        thread_code = executor.submit(get_dropped_cursor_code, "refused").result()
    if SUFFIX != "wal":  # In WAL mode, a reader blocks no commit.
        check_shared_connection()
        check_lock_conflict()
    check_deferred_constraint()
    check_executemany_stops()
    check_unrelated_fetch()
    check_concurrent_close()
    dropped_code = get_dropped_cursor_code("refused")
    loader.execute(f"ATTACH 'file:refused{SUFFIX}?vfs=picket' AS refused")
    loader_code = get_result_code(close_cursor, loader)
    loader.close()
    with closing(open_database("refused")) as connection:
        print(dropped_code, thread_code, loader_code, get_result_code(execute_many_with_counts, connection))


def run_checks_in_worker() -> None:
    time.sleep(0.2)  # The main thread runs pending calls until it blocks.
    run_checks()


faulthandler.dump_traceback_later(120, exit=True)  # It needs no GIL, so it ends a deadlock.
if LOAD_METHOD == "method":
    run_checks()
else:
    with ThreadPoolExecutor(1) as worker:
        worker.submit(run_checks_in_worker).result()
