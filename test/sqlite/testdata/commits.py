"""Commits through the calls whose result the sqlite3 module ignores.

Usage: commits.py EXTENSION_PATH SUFFIX LOAD_METHOD

SUFFIX is the journal mode of the databases.
Commits to the database "refused" + SUFFIX fail, and those to "accepted" + SUFFIX succeed.
LOAD_METHOD is "method" for Connection.load_extension, or "statement" for SQL in a worker thread.
For each known issue, it prints a line with a name and the result code of its commit.
"""

import faulthandler
import gc
import itertools
import sqlite3
import sys
import threading
import time
import timeit
import weakref
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing, suppress
from typing import Any

EXTENSION_PATH, SUFFIX, LOAD_METHOD = sys.argv[1:]
INSERT = "INSERT INTO item(value) VALUES ('new'), ('new') RETURNING id"
PLAIN_INSERT = "INSERT INTO item(value) VALUES ('new')"
COUNTER = itertools.count()


class OldCursor(sqlite3.Cursor):
    """Inherits its iteration before the load."""


class ReversingCursor(sqlite3.Cursor):
    def __next__(self) -> Any:
        return super().__next__()[::-1]


def close_blob(connection: sqlite3.Connection) -> None:
    blob = connection.blobopen("item", "value", 1)
    blob.write(b"new")
    blob.close()


def close_blob_of_attachment(connection: sqlite3.Connection) -> None:
    with connection.blobopen("item", "value", 1, name="refused") as blob:
        blob.write(b"new")


def leave_blob(connection: sqlite3.Connection) -> None:
    with connection.blobopen("item", "value", 1) as blob:
        blob.write(b"NEW")


def drop_blob(connection: sqlite3.Connection) -> None:
    connection.blobopen("item", "value", 1).write(b"one")


def write_beside_blob(connection: sqlite3.Connection) -> None:
    blob = connection.blobopen("item", "value", 1)
    connection.execute(PLAIN_INSERT)
    with suppress(sqlite3.Error):
        blob.close()


def commit_beside_blob(connection: sqlite3.Connection) -> None:
    blob = connection.blobopen("item", "value", 1)
    connection.execute(PLAIN_INSERT)
    try:
        connection.commit()
    finally:
        with suppress(sqlite3.Error):
            blob.close()


def drop_blob_and_write(connection: sqlite3.Connection) -> None:
    drop_blob(connection)
    connection.execute("CREATE TEMP TABLE staging(id)")


def drop_blob_and_commit(connection: sqlite3.Connection) -> None:
    drop_blob(connection)
    connection.commit()


def drop_blob_in_block(connection: sqlite3.Connection) -> None:
    with connection:
        drop_blob(connection)


def drop_blob_and_close(connection: sqlite3.Connection) -> None:
    drop_blob(connection)
    connection.close()


def close_with_open_blob(connection: sqlite3.Connection) -> None:
    blob = connection.blobopen("item", "value", 1)
    blob.write(b"two")
    connection.close()


def close_cursor(connection: sqlite3.Connection) -> None:
    connection.execute(INSERT).close()


def drop_cursor(connection: sqlite3.Connection) -> None:
    connection.execute(INSERT).fetchone()


def reuse_cursor(connection: sqlite3.Connection) -> None:
    connection.cursor().execute(INSERT).execute("SELECT 1")


def start_writes_and_roll_back(connection: sqlite3.Connection) -> list[sqlite3.Cursor]:
    """Returns cursors whose unfinished writes have outlasted a rollback, and would defer every later commit."""
    connection.execute("BEGIN")
    cursors = [connection.execute(INSERT), connection.executemany(INSERT, [()])]
    connection.rollback()
    return cursors


def check_unread_rows(cursor: sqlite3.Cursor, expected_count: int) -> None:
    """Raises no sqlite3.Error, which the caller would take for that of its write."""
    rows = None
    with suppress(sqlite3.Error):
        rows = cursor.fetchall()
    assert rows is not None and len(rows) == expected_count, f"fetched {rows}, expected {expected_count} rows"


def write_after_rollback(connection: sqlite3.Connection) -> None:
    cursors = start_writes_and_roll_back(connection)
    connection.execute(PLAIN_INSERT)
    check_unread_rows(cursors[0], 2)


def execute_many_after_rollback(connection: sqlite3.Connection) -> None:
    cursors = start_writes_and_roll_back(connection)
    connection.executemany(PLAIN_INSERT, [(), ()])
    del cursors


def execute_script_after_rollback(connection: sqlite3.Connection) -> None:
    cursors = start_writes_and_roll_back(connection)
    connection.executescript(PLAIN_INSERT)
    del cursors


def fail_script_after_rollback(connection: sqlite3.Connection) -> None:
    cursors = start_writes_and_roll_back(connection)
    with suppress(sqlite3.IntegrityError):  # This error implies that the first statement is committed.
        connection.executescript(PLAIN_INSERT + "; INSERT INTO item(id) VALUES (1)")
    del cursors


def close_blob_after_rollback(connection: sqlite3.Connection) -> None:
    cursors = start_writes_and_roll_back(connection)
    with connection.blobopen("item", "value", 1) as blob:
        blob.write(f"{next(COUNTER):03}".encode())
    del cursors


def drop_blob_after_rollback(connection: sqlite3.Connection) -> list[sqlite3.Cursor]:
    """Returns a cursor that defers the commit of a blob, which no wrapped call has seen."""
    cursor, other_cursor = start_writes_and_roll_back(connection)
    other_cursor.close()
    connection.blobopen("item", "value", 1).write(f"{next(COUNTER):03}".encode())
    return [cursor]


def close_cursor_after_rollback(connection: sqlite3.Connection) -> None:
    drop_blob_after_rollback(connection)[0].close()


def drop_cursor_after_rollback(connection: sqlite3.Connection) -> None:
    drop_blob_after_rollback(connection)
    connection.commit()


def reuse_cursor_after_rollback(connection: sqlite3.Connection) -> None:
    cursor = drop_blob_after_rollback(connection)[0].execute("SELECT 1 WHERE 0")
    connection.close()
    del cursor


def commit_after_rollback(connection: sqlite3.Connection) -> None:
    cursors = drop_blob_after_rollback(connection)
    connection.commit()
    del cursors


def close_after_rollback(connection: sqlite3.Connection) -> None:
    cursors = drop_blob_after_rollback(connection)
    connection.close()
    del cursors


def keep_cursor_of_pragma_table(connection: sqlite3.Connection) -> None:
    cursor = connection.execute("SELECT * FROM pragma_journal_mode")
    connection.execute(PLAIN_INSERT)
    check_unread_rows(cursor, 1)


def keep_cursor_before_attach(connection: sqlite3.Connection) -> None:
    name = connection.execute("PRAGMA database_list").fetchone()[2]
    local = sqlite3.connect("file::memory:", uri=True, isolation_level=None)
    cursor = local.execute("PRAGMA journal_mode")
    local.execute(f"ATTACH 'file:{name}?vfs=picket' AS other")
    local.execute(PLAIN_INSERT)
    check_unread_rows(cursor, 1)


def write_after_conversion_error(connection: sqlite3.Connection) -> None:
    connection.text_factory = int
    cursor = connection.cursor()
    with suppress(ValueError):
        cursor.execute(INSERT + ", value").fetchall()
    connection.execute("INSERT INTO item(value) VALUES ('new')")


def execute_with_counts(connection: sqlite3.Connection) -> None:
    connection.execute("PRAGMA count_changes=ON")
    connection.execute("INSERT INTO item(value) VALUES ('new')")


def execute_many(connection: sqlite3.Connection) -> None:
    connection.executemany("INSERT INTO item(value) VALUES (?) RETURNING id", [("new",)])


def execute_many_with_counts(connection: sqlite3.Connection) -> None:
    connection.execute("PRAGMA count_changes=ON")
    connection.executemany("INSERT INTO item(value) VALUES (?)", [("new",)])


def fetch_all(connection: sqlite3.Connection) -> None:
    connection.execute(INSERT).fetchall()


def vacuum_in_loop(connection: sqlite3.Connection) -> None:
    list(connection.execute("PRAGMA incremental_vacuum"))


def vacuum_with_fetchone(connection: sqlite3.Connection) -> None:
    connection.execute("PRAGMA incremental_vacuum(1)").fetchone()


def vacuum_with_fetchmany(connection: sqlite3.Connection) -> None:
    connection.execute("PRAGMA incremental_vacuum").fetchmany(size=1000)


def vacuum_with_fetchall(connection: sqlite3.Connection) -> None:
    connection.execute("PRAGMA incremental_vacuum").fetchall()


def open_database(name: str, is_shared: bool = True) -> sqlite3.Connection:
    uri = f"file:{name}{SUFFIX}?vfs=picket"
    return sqlite3.connect(uri, uri=True, isolation_level=None, check_same_thread=not is_shared, timeout=0.2)


def get_result_code(write: Callable[[sqlite3.Connection], None], connection: sqlite3.Connection) -> int:
    try:
        write(connection)
    except sqlite3.Error as error:
        code = error.sqlite_errorcode & 0xFF
        expected_class = sqlite3.IntegrityError if code == sqlite3.SQLITE_CONSTRAINT else sqlite3.OperationalError
        assert type(error) is expected_class, f"result code {code} raised {error!r}, expected {expected_class}"
        return code
    return sqlite3.SQLITE_OK


WRITES_BESIDE_CURSOR: list[Callable[[sqlite3.Connection], None]] = [
    write_after_rollback, execute_many_after_rollback, execute_script_after_rollback, fail_script_after_rollback,
    close_blob_after_rollback, commit_after_rollback, close_after_rollback,
]


def run_writes(name: str, expected_code: int) -> None:
    for write in [
        close_blob, leave_blob, drop_blob_and_commit, drop_blob_in_block, drop_blob_and_close, close_with_open_blob,
        drop_blob_and_write,
        close_cursor, drop_cursor, reuse_cursor, execute_with_counts, fetch_all, execute_many, execute_many_with_counts,
        *WRITES_BESIDE_CURSOR, close_cursor_after_rollback, drop_cursor_after_rollback, reuse_cursor_after_rollback,
        write_after_conversion_error,
        keep_cursor_of_pragma_table, keep_cursor_before_attach, close_during_executemany, write_during_another_write,
    ]:
        with closing(open_database(name, write not in WRITES_BESIDE_CURSOR)) as connection:
            code = get_result_code(write, connection)
            assert code == expected_code, f"{write.__name__} on {name} gave result code {code}"


def check_commit_beside_blob() -> None:
    with closing(open_database("refused")) as connection:
        code = get_result_code(commit_beside_blob, connection)
        assert code == sqlite3.SQLITE_BUSY, f"a commit beside a blob gave result code {code}"
    with closing(open_database("accepted")) as connection, connection.blobopen("item", "value", 1) as blob, connection:
        blob.read()  # The inner block has nothing to commit.


def check_lock_conflict() -> None:
    with closing(open_database("accepted")) as writer, closing(open_database("accepted")) as reader:
        writer.executescript("PRAGMA auto_vacuum=INCREMENTAL; VACUUM")
        writer.executescript("CREATE TABLE large AS SELECT zeroblob(100000); DROP TABLE large")
        reader.executescript("BEGIN; SELECT * FROM item")
        vacuums = [vacuum_in_loop, vacuum_with_fetchone, vacuum_with_fetchmany, vacuum_with_fetchall]
        for write in [close_blob, close_cursor, drop_cursor, *vacuums]:
            code = get_result_code(write, writer)
            assert code == sqlite3.SQLITE_BUSY, f"{write.__name__} beside a reader gave result code {code}"


def check_deferred_constraint() -> None:
    with closing(open_database("accepted")) as connection:
        connection.execute("PRAGMA foreign_keys=ON")
        connection.execute("CREATE TABLE IF NOT EXISTS child(id REFERENCES item DEFERRABLE INITIALLY DEFERRED)")
        insert = "INSERT INTO child VALUES (-1) RETURNING id"
        code = get_result_code(lambda _: connection.execute(insert).close(), connection)
        assert code == sqlite3.SQLITE_CONSTRAINT, f"a missing parent row gave result code {code}"
        with suppress(sqlite3.IntegrityError):
            connection.executescript(insert)
        connection.commit()  # It must not repeat the script's error.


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


def check_cleared_error() -> None:
    """Another thread's query can clear a write's result code before Python reads it. No callback can order the two."""
    def run_queries() -> None:
        while not has_finished.is_set():
            with suppress(sqlite3.Error):
                shared.execute("SELECT ?", (1,)).fetchall()

    def commit_transaction(is_in_block: bool) -> None:
        shared.rollback()
        shared.execute("BEGIN")
        shared.execute(PLAIN_INSERT)
        if is_in_block:
            shared.__exit__(None, None, None)
        else:
            shared.commit()

    has_finished = threading.Event()
    with closing(open_database("accepted")) as shared, closing(open_database("accepted")) as other:
        used_cursor = shared.execute("PRAGMA busy_timeout=1")  # Its lastrowid is 0, and that of a new one is None.
        writes: list[tuple[str, Callable[[], object]]] = [
            ("BEGIN; SELECT * FROM item", lambda: shared.execute(INSERT)),
            ("BEGIN; SELECT * FROM item", lambda: shared.execute("CREATE TABLE blocked(id)")),
            ("BEGIN IMMEDIATE", lambda: shared.cursor().execute(PLAIN_INSERT)),
            ("BEGIN IMMEDIATE", lambda: used_cursor.execute(PLAIN_INSERT)),
            ("BEGIN IMMEDIATE", lambda: shared.executemany(PLAIN_INSERT, [(), ()])),
            ("BEGIN; SELECT * FROM item", lambda: shared.executescript(PLAIN_INSERT)),
            ("BEGIN IMMEDIATE", lambda: shared.executescript(PLAIN_INSERT)),
            ("BEGIN; SELECT * FROM item", lambda: commit_transaction(False)),
            ("BEGIN; SELECT * FROM item", lambda: commit_transaction(True)),
        ]
        reader = threading.Thread(target=run_queries)
        reader.start()
        false_successes = []
        for script, write in writes:
            other.executescript(script)
            for _ in range(50):
                with suppress(sqlite3.Error):
                    write()
                    false_successes.append(script)
            other.rollback()
            shared.rollback()
        has_finished.set()
        reader.join()
        assert not false_successes, f"writes have succeeded beside {false_successes}"
        cursor = shared.execute(PLAIN_INSERT)
        row_id = cursor.lastrowid
        assert cursor.execute("-- no statement").lastrowid == row_id, "an empty statement has changed lastrowid"


def executemany_resets_statement() -> bool:
    """Recent versions leave a statement with rows unfinished, and fail at the next parameters on any database."""
    with closing(sqlite3.connect(":memory:")) as memory:
        memory.execute("CREATE TABLE child(id)")
        try:
            memory.executemany("INSERT INTO child VALUES (?) RETURNING id", [(1,), (2,)])
        except sqlite3.InterfaceError:
            return False
        return True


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
            assert get_result_code(drop_cursor, writer) == sqlite3.SQLITE_IOERR

        memory.row_factory = drop_writer_cursor
        assert memory.execute("SELECT 1").fetchone() is None


def close_during_executemany(shared: sqlite3.Connection) -> None:
    """Closes the connection in another thread, between the last row and the end of the wrapped method."""
    class Parameters(tuple[str]):
        def __del__(self) -> None:  # executemany releases a row after its commit.
            with ThreadPoolExecutor(1) as executor:
                executor.submit(shared.close).result()

    shared.executemany("INSERT INTO item(value) VALUES (?) RETURNING id", map(Parameters, [["new"]]))


def write_during_another_write(shared: sqlite3.Connection) -> None:
    """Inserts a row while another thread is between the rows of a write, and ignores that thread's result."""
    is_between_rows, has_inserted = threading.Event(), threading.Event()

    def wait_for_insert(value: bytes) -> None:
        is_between_rows.set()
        has_inserted.wait(0.3)  # It expires if the insert waits for this write, as it must.

    shared.text_factory = wait_for_insert
    with ThreadPoolExecutor(1) as executor:
        executor.submit(shared.execute, PLAIN_INSERT + " RETURNING value")
        is_between_rows.wait()
        shared.execute(PLAIN_INSERT)
        has_inserted.set()


def check_callbacks_can_wait_for_threads() -> None:
    with closing(open_database("accepted")) as shared, ThreadPoolExecutor(1) as executor:
        def execute_in_thread(sql: str) -> list[Any]:
            return executor.submit(lambda: shared.execute(sql).fetchall()).result(20)

        shared.executemany(PLAIN_INSERT, (execute_in_thread(PLAIN_INSERT) for _ in range(2)))
        shared.text_factory = lambda _: execute_in_thread("SELECT 7")
        assert shared.execute(PLAIN_INSERT + " RETURNING value").fetchall() == [([(7,)],)]


def count_items(connection: sqlite3.Connection) -> int:
    return int(connection.execute("SELECT count(*) FROM item").fetchone()[0])


def check_enclosing_write_commits() -> None:
    """A write within a function, a converter or an open blob shares the commit of the enclosing write."""
    with closing(open_database("accepted")) as writer, closing(open_database("accepted")) as reader:
        old_count = count_items(reader)
        writer.create_function("insert_item", 0, lambda: writer.execute(PLAIN_INSERT).rowcount)
        writer.execute("INSERT INTO item(value) VALUES (insert_item())")
        with writer.blobopen("item", "value", 1):
            writer.execute(PLAIN_INSERT)
            code = get_result_code(sqlite3.Connection.commit, writer)
            assert code == sqlite3.SQLITE_BUSY, f"a commit beside a blob gave result code {code}"
        writer.text_factory = lambda _: writer.execute(PLAIN_INSERT)
        writer.execute(PLAIN_INSERT + " RETURNING value")
        assert count_items(reader) == old_count + 5, f"5 inserts have stored {count_items(reader) - old_count} rows"


def check_conflict_after_rollback(is_shared: bool) -> None:
    """A conflict's rollback beside a cursor that has outlasted a rollback loses no earlier write.

    A shared connection refuses the earlier write instead.
    """
    with closing(open_database("accepted", is_shared)) as writer, closing(open_database("accepted")) as reader:
        for insert_count in [0, 1]:
            old_count = count_items(reader)
            cursors = start_writes_and_roll_back(writer)
            for _ in range(insert_count):
                code = get_result_code(lambda connection: connection.execute(PLAIN_INSERT).close(), writer)
                assert code == (sqlite3.SQLITE_BUSY if is_shared else sqlite3.SQLITE_OK), f"result code {code}"
            with suppress(sqlite3.IntegrityError):
                writer.execute("INSERT OR ROLLBACK INTO item(id) VALUES (1)")
            del cursors
            writer.commit()
            expected_count = old_count + (0 if is_shared else insert_count)
            assert count_items(reader) == expected_count, "the stored rows differ from the successful writes"


def check_discarded_blob_is_reported() -> None:
    """A conflict's rollback, or the refusal of a write, discards the deferred write of a dropped blob."""
    for is_shared, sql in [(False, "INSERT OR ROLLBACK INTO item(id) VALUES (1)"), (True, PLAIN_INSERT)]:
        with closing(open_database("accepted", is_shared)) as connection:
            cursors = drop_blob_after_rollback(connection)
            with suppress(sqlite3.Error):
                connection.execute(sql)
            del cursors
            code = get_result_code(sqlite3.Connection.commit, connection)
            assert code == sqlite3.SQLITE_IOERR, f"the commit after {sql!r} gave result code {code}"


def check_shared_cursor_is_not_fetched() -> None:
    """Another thread may be reading any cursor of a shared connection, so a write beside one is refused."""
    with closing(open_database("accepted")) as reader:
        old_rows = reader.execute("SELECT * FROM item").fetchall()
        for write in WRITES_BESIDE_CURSOR:
            with closing(open_database("accepted")) as shared:
                code = get_result_code(write, shared)
                assert code == sqlite3.SQLITE_BUSY, f"{write.__name__} on a shared connection gave result code {code}"
        with closing(open_database("accepted")) as shared:
            cursors = start_writes_and_roll_back(shared)
            get_result_code(execute_with_counts, shared)
            check_unread_rows(cursors[0], 2)
        assert reader.execute("SELECT * FROM item").fetchall() == old_rows, "a refused write is stored"


def check_commit_in_destructor_of_other_thread() -> None:
    """Drops a cursor between another thread's write, whose commit it defers, and the end of that method."""
    class Parameters(tuple[str]):
        def __del__(self) -> None:  # executemany releases a row after its statement.
            with ThreadPoolExecutor(1) as executor:
                executor.submit(cursors.clear).result()

    def insert_row(connection: sqlite3.Connection) -> None:
        connection.executemany("INSERT INTO item(value) VALUES (?)", map(Parameters, [["new"]]))

    with closing(open_database("refused")) as shared:
        cursors = start_writes_and_roll_back(shared)
        code = get_result_code(insert_row, shared)
        assert code == sqlite3.SQLITE_IOERR, f"the write gave result code {code}"
        get_result_code(sqlite3.Connection.commit, shared)  # It takes the destructor's failure.


def check_executemany_leaves_cached_statement() -> None:
    """Another cursor runs the same cached statement after the last row of executemany."""
    sql = INSERT + ", value"
    is_between_rows, has_returned = threading.Event(), threading.Event()
    thread_ids = set()

    def wait_for_return(value: bytes) -> None:
        thread_ids.add(threading.get_ident())
        if not is_between_rows.is_set():
            is_between_rows.set()
            has_returned.wait(0.3)  # It expires if executemany waits for this write, as it must.

    def generate_rows() -> Iterator[tuple[()]]:
        yield ()
        futures.append(executor.submit(shared.execute, sql))
        is_between_rows.wait()

    with closing(open_database("accepted")) as shared, ThreadPoolExecutor(1) as executor:
        futures: list[Future[sqlite3.Cursor]] = []
        shared.text_factory = wait_for_return
        shared.executemany(sql, generate_rows())
        has_returned.set()
        check_unread_rows(futures[0].result(), 2)
        assert threading.get_ident() not in thread_ids, "executemany has read the rows of another thread"

        shared.execute("BEGIN")
        finished_cursor, cursor = shared.executemany(sql, [()]), shared.execute(sql)
        del finished_cursor
        assert [row[0] is None for row in cursor] == [False, False], "a destructor has reset another cursor"


def read_last_row_id_in_adapter(connection: sqlite3.Connection) -> object:
    class Adapter:
        def __conform__(self, protocol: object) -> int | None:
            return cursor.lastrowid

    cursor = connection.execute("CREATE TEMP TABLE number(value)").execute("INSERT INTO number VALUES (0)")
    return cursor.execute("INSERT INTO number VALUES (?) RETURNING value", (Adapter(),)).fetchall()[0][0]


def check_last_row_id_in_adapter() -> None:
    for connection in [open_database("accepted", False), sqlite3.connect(":memory:", check_same_thread=False)]:
        with closing(connection):
            row_id = read_last_row_id_in_adapter(connection)
            assert row_id == 1, f"an adapter has read lastrowid {row_id}, expected 1"


def check_write_is_refused_beside_unknown_cursor() -> None:
    with closing(open_database("accepted", False)) as writer, closing(open_database("accepted")) as reader:
        old_count = count_items(reader)
        cursors = start_writes_and_roll_back(writer)
        gc.freeze()  # It hides the cursors from gc.get_referrers.
        code = get_result_code(execute_with_counts, writer)
        gc.unfreeze()
        del cursors
        writer.commit()
        assert (code, count_items(reader)) == (sqlite3.SQLITE_BUSY, old_count), f"the write gave result code {code}"


def check_schema_change_is_no_failure() -> None:
    """SQLite rolls back and repeats a cached statement after another connection has changed the schema."""
    with closing(open_database("accepted")) as writer, closing(open_database("accepted")) as other:
        for _ in range(2):
            other.executescript("CREATE TABLE added(id); DROP TABLE added")
            writer.executemany(PLAIN_INSERT, [(), ()])
            other.executescript("CREATE TABLE added(id); DROP TABLE added")
            writer.execute(INSERT)
            other.executescript("CREATE TABLE added(id); DROP TABLE added")
            close_blob(writer)
            writer.commit()


def check_blob_failure_is_reported_once() -> None:
    with closing(open_database("refused")) as connection:
        drop_blob(connection)
        connection.execute("SELECT 1").close()  # An unrelated statement gets no exception.
        codes = [get_result_code(sqlite3.Connection.commit, connection) for _ in range(2)]
        assert codes == [sqlite3.SQLITE_IOERR, sqlite3.SQLITE_OK], f"two commits gave result codes {codes}"


def read_returned_rows(connection: sqlite3.Connection) -> list[Any]:
    """Returns the results of every way to read RETURNING rows."""
    connection.executescript("DROP TABLE IF EXISTS pair; CREATE TABLE pair(number, text)")
    insert = "INSERT INTO pair VALUES (1, 'a'), (2, 'b'), (3, NULL), (4, x'00'), (5, 0.5) RETURNING *"
    results: list[Any] = []
    for cursor_class in [sqlite3.Cursor, OldCursor, ReversingCursor]:
        cursor = cursor_class(connection).execute(insert)
        results += [cursor.fetchone(), next(cursor), cursor.__next__(), list(cursor), cursor.fetchone()]
        results += [cursor.description, cursor.rowcount, cursor.lastrowid]
        cursor.execute(insert).arraysize = 2
        results += [cursor.fetchmany(), cursor.fetchmany(1), cursor.fetchmany(size=1), cursor.fetchmany(9)]
        results += [cursor.execute(insert).fetchmany(0), cursor.fetchall(), cursor.fetchall()]
        results += [cursor.execute(insert).execute("SELECT 1 WHERE 0").fetchall()]
        results += [cursor.execute(insert).executemany("DELETE FROM pair WHERE number = ?", [(1,)]).fetchall()]
        cursor.execute(insert).row_factory = sqlite3.Row  # type: ignore[assignment]
        results += [cursor.fetchone()["text"], [row["number"] for row in cursor.fetchall()]]
        cursor.execute(insert).close()
        try:
            cursor.fetchone()
        except sqlite3.ProgrammingError as error:
            results.append(str(error))
    return results


def check_buffered_rows() -> None:
    with closing(open_database("accepted")) as connection:
        with closing(sqlite3.connect(":memory:", isolation_level=None)) as memory:
            results, expected_results = read_returned_rows(connection), read_returned_rows(memory)
        assert results == expected_results, f"read {results}, expected {expected_results}"

        class Text:
            def __init__(self, value: bytes) -> None:
                texts.add(self)

        texts: weakref.WeakSet[Text] = weakref.WeakSet()
        connection.text_factory = Text
        cursor = connection.execute("UPDATE pair SET text = 'c' RETURNING text")
        assert len(texts) > 1, "execute has not buffered the rows"
        del cursor
        assert len(texts) == 0, f"{len(texts)} rows have outlived their cursor"
        with closing(connection.execute("SELECT text FROM pair WHERE text NOT LIKE 'pragma_%'")):
            assert len(texts) == 0, "execute has buffered the rows of a query that names no pragma table"
        with connection.blobopen("item", "value", 1):  # A query beside an unfinished write is not buffered.
            cursor = connection.execute("SELECT text FROM pair")
            assert len(texts) == 0, "execute has buffered the rows of a query"
            cursor.close()
        connection.execute("BEGIN")
        with closing(connection.execute("UPDATE pair SET text = 'd' RETURNING text")):
            assert len(texts) == 0, "execute has buffered the rows of a write within a transaction"


def check_reported_errors_are_not_repeated() -> None:
    with closing(open_database("accepted")) as connection:
        connection.execute("BEGIN")
        cursor = connection.execute(INSERT)
        connection.rollback()
        del cursor
        for suffix in ["", "RETURNING id"]:
            insert = "INSERT INTO item(id) VALUES (1) " + suffix
            code = get_result_code(lambda _: connection.execute(insert).close(), connection)
            assert code == sqlite3.SQLITE_CONSTRAINT, f"a duplicate key gave result code {code}"
            connection.commit()


def check_unread_rows_delay_no_commit() -> None:
    """SQLite counts these statements as writes, although they hold no write transaction."""
    with closing(open_database("accepted")) as writer, closing(open_database("accepted")) as reader:
        for sql in [
            f"PRAGMA journal_mode={SUFFIX}", "pragma main.journal_mode", "PRAGMA wal_checkpoint",
            "EXPLAIN DELETE FROM item", "explain query plan DELETE FROM item WHERE value",
            "\ufeff ; -- SELECT /*\n/*/ SELECT -- **//**/\tPRAGMA journal_mode",
        ]:
            expected_rows = writer.execute(sql).fetchall()
            with closing(writer.execute(sql)) as cursor:
                row_id = writer.execute("INSERT INTO item(value) VALUES ('new')").lastrowid
                rows = reader.execute("SELECT 1 FROM item WHERE id = ?", (row_id,)).fetchall()
                assert rows == [(1,)], f"{sql!r} delays a commit"
                assert cursor.fetchall() == expected_rows, f"{sql!r} has lost rows"
            with closing(writer.execute(sql)), suppress(sqlite3.IntegrityError):
                writer.execute("INSERT OR ROLLBACK INTO item(id) VALUES (1)")
            writer.commit()  # It must not repeat the error of the INSERT.


def measure_execute_seconds(cached_statement_count: int, first_statement: str) -> float:
    """Returns the least CPU time of 100 queries."""
    uri = f"file:accepted{SUFFIX}?vfs=picket"
    with closing(sqlite3.connect(uri, uri=True, cached_statements=cached_statement_count + 2)) as connection:
        for number in range(cached_statement_count):
            connection.execute(f"SELECT {number} WHERE 0")
        connection.execute(first_statement)
        return min(timeit.repeat(lambda: connection.execute("SELECT 1"), timer=time.thread_time, number=100))


def check_execute_ignores_cached_statements() -> None:
    for first_statement in ["", "BEGIN IMMEDIATE"]:
        ratio = measure_execute_seconds(20000, first_statement) / measure_execute_seconds(1, first_statement)
        assert ratio < 20, f"20000 cached statements make execute {ratio:.0f} times slower after {first_statement!r}"


def check_commit_precedes_rows() -> None:
    """Only an explicit transaction makes one commit of a write and of the loop over its rows."""
    with closing(open_database("accepted")) as writer, closing(open_database("accepted")) as reader:
        for first_statement, expected_counts in [("", [(0, 1), (0, 2)]), ("BEGIN", [(2, 0), (2, 0)])]:
            writer.executescript("CREATE TABLE queue(id); CREATE TABLE done(id); INSERT INTO queue VALUES (1), (2)")
            writer.execute(first_statement)
            counts: list[tuple[int, int]] = []
            for row in writer.execute("DELETE FROM queue RETURNING id"):
                writer.execute("INSERT INTO done VALUES (?)", row)
                counts += reader.execute("SELECT (SELECT count(*) FROM queue), (SELECT count(*) FROM done)")
            assert counts == expected_counts, f"the committed row counts are {counts}, expected {expected_counts}"
            writer.commit()
            writer.executescript("DROP TABLE queue; DROP TABLE done")


def roll_back() -> None:
    connection = sqlite3.connect(f"file:refused{SUFFIX}?vfs=picket", uri=True, isolation_level=None)
    connection.executescript("BEGIN; DELETE FROM item; ROLLBACK; BEGIN")
    connection.execute(INSERT)
    cursor = connection.execute("SELECT id FROM item")
    connection.close()
    del cursor  # SQLite has deferred the close and its rollback until this sqlite3_finalize.


def check_old_connection(connection: sqlite3.Connection) -> None:
    connection.execute(f"ATTACH 'file:refused{SUFFIX}?vfs=picket' AS refused")
    for write in [close_blob_of_attachment, execute_many, close_cursor]:
        code = get_result_code(write, connection)
        assert code == sqlite3.SQLITE_IOERR, f"{write.__name__} on an old connection gave result code {code}"
    connection.close()


def run_checks() -> None:
    loader, bystander = [sqlite3.connect("file::memory:", uri=True, isolation_level=None) for _ in range(2)]
    loader.enable_load_extension(True)
    for _ in range(2):  # A second load must not wrap the wrappers.
        if LOAD_METHOD == "method":
            loader.load_extension(EXTENSION_PATH)
        else:
            loader.execute("SELECT load_extension(?)", (EXTENSION_PATH,))
    check_old_connection(loader)  # No connection has been opened since the load.
    check_old_connection(bystander)
    roll_back()
    run_writes("accepted", sqlite3.SQLITE_OK)
    run_writes("refused", sqlite3.SQLITE_IOERR)
    with ThreadPoolExecutor(1) as executor:
        executor.submit(run_writes, "refused", sqlite3.SQLITE_IOERR).result()
    if SUFFIX != "wal":  # In WAL mode, a reader blocks no commit.
        check_shared_connection()
        check_cleared_error()
        check_lock_conflict()
    check_deferred_constraint()
    if executemany_resets_statement():
        check_executemany_stops()
        check_executemany_leaves_cached_statement()
    check_unrelated_fetch()
    check_blob_failure_is_reported_once()
    check_buffered_rows()
    check_reported_errors_are_not_repeated()
    check_unread_rows_delay_no_commit()
    check_execute_ignores_cached_statements()
    check_commit_precedes_rows()
    check_callbacks_can_wait_for_threads()
    check_enclosing_write_commits()
    check_conflict_after_rollback(is_shared=False)
    check_conflict_after_rollback(is_shared=True)
    check_discarded_blob_is_reported()
    check_shared_cursor_is_not_fetched()
    check_commit_in_destructor_of_other_thread()
    check_last_row_id_in_adapter()
    check_write_is_refused_beside_unknown_cursor()
    check_schema_change_is_no_failure()
    check_commit_beside_blob()
    for write in [drop_blob, write_beside_blob]:
        print(write.__name__, get_result_code(write, open_database("refused")))


def run_checks_in_worker() -> None:
    time.sleep(0.2)  # The main thread runs pending calls until it blocks.
    run_checks()


faulthandler.dump_traceback_later(120, exit=True)  # It needs no GIL, so it ends a deadlock.
if LOAD_METHOD == "method":
    run_checks()
else:
    with ThreadPoolExecutor(1) as worker:
        worker.submit(run_checks_in_worker).result()
