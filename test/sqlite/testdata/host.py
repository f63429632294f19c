"""Scenarios for the extension as a guest of a host process. Each leaves 100 rows in the table item.

Usage: host.py EXTENSION_PATH SCENARIO DATABASE
"""

import ctypes
import json
import os
import resource
import signal
import sqlite3
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

EXTENSION_PATH, SCENARIO, DATABASE = sys.argv[1:]
URI = f"file:{DATABASE}?vfs=picket"


def load_extension() -> sqlite3.Connection:
    loader = sqlite3.connect(":memory:")
    loader.enable_load_extension(True)
    loader.load_extension(EXTENSION_PATH)
    return loader


def connect(uri: str = URI) -> sqlite3.Connection:
    return sqlite3.connect(uri, uri=True, isolation_level=None, timeout=60)


def insert_rows(connection: sqlite3.Connection, row_count: int) -> None:
    connection.execute("CREATE TABLE IF NOT EXISTS item(value)")
    for _ in range(row_count):
        connection.execute("INSERT INTO item VALUES (randomblob(1000))")


def open_database(row_count: int) -> sqlite3.Connection:
    """Returns a connection that Python never closes."""
    load_extension().close()
    connection = connect()
    ctypes.pythonapi.Py_IncRef(ctypes.py_object(connection))
    insert_rows(connection, row_count)
    return connection


def expect_error(operation: Callable[[], object], expected_code: int) -> None:
    try:
        operation()
    except sqlite3.Error as error:
        assert error.sqlite_errorcode & 0xFF == expected_code, error
    else:
        raise AssertionError(f"the operation succeeded, expected result code {expected_code}")


def run_in_child(operation: Callable[[], object]) -> None:
    process_id = os.fork()
    if process_id == 0:
        operation()
        sys.exit(0)
    assert os.waitpid(process_id, 0)[1] == 0


def fork_after_load() -> None:
    connection = open_database(50)
    status = connection.execute("PRAGMA picket_status").fetchone()[0]

    def use_in_child() -> None:
        expect_error(lambda: insert_rows(connection, 1), sqlite3.SQLITE_IOERR)
        assert "fork" in load_extension().execute("SELECT picket_last_error()").fetchone()[0]
        expect_error(lambda: connect(URI + "&lock_timeout=0"), sqlite3.SQLITE_BUSY)
        reader = connect(URI + "&mode=ro")
        assert reader.execute("SELECT count(*) FROM item").fetchone()[0] == 50
        expect_error(lambda: insert_rows(connection, 1), sqlite3.SQLITE_IOERR)
        connection.close()

    def write_in_transaction() -> None:
        expect_error(lambda: connection.execute("DELETE FROM item").execute("COMMIT"), sqlite3.SQLITE_IOERR)
        assert "fork" in load_extension().execute("SELECT picket_last_error()").fetchone()[0]

    run_in_child(use_in_child)
    connection.execute("BEGIN IMMEDIATE")
    run_in_child(write_in_transaction)
    connection.execute("ROLLBACK")
    insert_rows(connection, 50)
    epoch = status[status.index('"epoch"'):].split(",")[0]
    assert epoch in connection.execute("PRAGMA picket_status").fetchone()[0]


def fork_repeatedly() -> None:
    def write_and_fork(depth: int) -> None:
        connection = connect()
        insert_rows(connection, 25)
        if depth > 0:
            connection.close()
            run_in_child(lambda: start_child(depth - 1))

    def start_child(depth: int) -> None:
        if depth < 2:
            os.closerange(3, 1024)  # As a daemon does.
        write_and_fork(depth)

    load_extension()
    write_and_fork(3)


def fork_with_disk_cache() -> None:
    """Both processes have different blocks with the same keys."""
    def fill_table(uri: str, value: int) -> sqlite3.Connection:
        connection = connect(uri)
        connection.executescript(f"""
            PRAGMA cache_size=10;
            CREATE TABLE item AS WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series WHERE i < 100)
            SELECT printf('%.30000c', {value}) AS value FROM series;
        """)
        return connection

    def read_from_disk_cache(connection: sqlite3.Connection, value: int) -> None:
        def count_hits() -> int:
            return int(json.loads(connection.execute("PRAGMA picket_status").fetchone()[0])["disk_cache_hits"])

        hit_count = count_hits()
        while count_hits() < hit_count + 100:
            assert connection.execute("SELECT value FROM item").fetchall() == [(str(value) * 30000,)] * 100
        assert "disk_cache_errors_total 0" in connection.execute("PRAGMA picket_metrics").fetchone()[0]

    load_extension()
    parent = fill_table(URI, 1)
    read_from_disk_cache(parent, 1)
    run_in_child(lambda: read_from_disk_cache(fill_table("file:child?vfs=picket", 2), 2))
    read_from_disk_cache(parent, 1)


def load_after_fork() -> None:
    run_in_child(lambda: open_database(50))
    open_database(50)


def load_twice() -> None:
    first = open_database(50)
    open_database(25)
    first.enable_load_extension(True)
    for _ in range(2):
        first.execute("SELECT load_extension(?)", [EXTENSION_PATH])
    insert_rows(first, 25)


def receive_signals() -> None:
    connection = open_database(0)
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
    insert_rows(connection, 100)
    signal.setitimer(signal.ITIMER_REAL, 0)

    # No thread of the extension may take a signal that the host blocks. The default action would end the process.
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    os.kill(os.getpid(), signal.SIGTERM)
    connection.execute("UPDATE item SET value = randomblob(1000)")
    assert signal.sigwait([signal.SIGTERM]) == signal.SIGTERM

    signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        connection.execute("BEGIN")
        insert_rows(connection, 1)
        os.kill(os.getpid(), signal.SIGINT)
        time.sleep(60)
    except KeyboardInterrupt:
        return
    raise AssertionError("SIGINT did not raise KeyboardInterrupt")


def use_threads() -> None:
    open_database(0).execute("PRAGMA journal_mode=WAL")
    with ThreadPoolExecutor(50) as executor:
        list(executor.map(lambda _: insert_rows(connect(), 2), range(50)))


def write_blob() -> None:
    connection = open_database(99)
    row_id = connection.execute("INSERT INTO item VALUES (zeroblob(1000000))").lastrowid
    assert row_id is not None
    with connection.blobopen("item", "value", row_id) as blob:
        blob.seek(654321)
        blob.write(b"hello")
    with connect().blobopen("item", "value", row_id) as blob:
        assert blob.read()[654320:654327] == b"\0hello\0"


def copy_with_backup() -> None:
    connection = open_database(300)
    local = connect("file:local.db")
    connection.backup(local, pages=10)
    local.executescript("DELETE FROM item WHERE rowid > 100; PRAGMA page_size=1024; VACUUM; PRAGMA journal_mode=WAL")
    local.backup(connection, pages=10)
    assert connection.execute("PRAGMA integrity_check").fetchone() == ("ok",)
    assert connection.execute("PRAGMA page_size").fetchone() == (1024,)
    connection.execute("PRAGMA journal_mode=WAL")
    insert_rows(connection, 10)
    local.backup(connection)


def explain_failed_open() -> None:
    open_database(100)
    expect_error(lambda: connect(URI + "&config=/missing/client.json"), sqlite3.SQLITE_CANTOPEN)
    assert "/missing/client.json" in load_extension().execute("SELECT picket_last_error()").fetchone()[0]


def reject_empty_name() -> None:
    open_database(100)
    expect_error(lambda: connect("file:?vfs=picket"), sqlite3.SQLITE_CANTOPEN)
    for uri in ["", "file::memory:?vfs=picket", "file:cache?mode=memory&vfs=picket"]:
        connection = connect(uri)
        connection.execute("PRAGMA encoding='UTF-16le'")
        insert_rows(connection, 1)
        assert connection.execute("PRAGMA encoding").fetchone() == ("UTF-16le",)
    shared_uri = "file:shared?mode=memory&cache=shared&vfs=picket"
    writer = connect(shared_uri)
    writer.executescript("BEGIN; CREATE TABLE item(value)")
    connect(shared_uri).close()


def set_environment() -> None:
    config_path = os.environ["PICKET_CONFIG"]
    load_extension().close()
    os.environ["PICKET_CONFIG"] = "/missing/client.json"
    expect_error(connect, sqlite3.SQLITE_CANTOPEN)
    os.environ["PICKET_CONFIG"] = config_path
    expect_error(lambda: connect(URI + "&config="), sqlite3.SQLITE_CANTOPEN)
    open_database(100)


def request_shared_cache() -> None:
    open_database(100)
    uri = URI + "&cache=shared"
    live = connect(uri)
    assert live.execute("SELECT count(*) FROM item").fetchone() == (100,)
    expect_error(lambda: connect(uri + "&mode=ro").execute("DELETE FROM item"), sqlite3.SQLITE_READONLY)
    expect_error(lambda: connect(uri + "&snapshot=missing"), sqlite3.SQLITE_CANTOPEN)
    expect_error(lambda: connect(uri + "&config=/missing/client.json"), sqlite3.SQLITE_CANTOPEN)
    expect_error(lambda: connect(f"file:{DATABASE}%091?vfs=picket&cache=shared"), sqlite3.SQLITE_CANTOPEN)
    assert connect().execute("SELECT file FROM pragma_database_list").fetchone() == (DATABASE,)
    live.close()

    in_memory = connect(uri + "&mode=memory")
    assert connect(uri).execute("SELECT count(*) FROM item").fetchone() == (100,)
    in_memory.close()


def explain_failure_of_each_thread() -> None:
    open_database(100)

    def fail_to_open(name: str) -> None:
        expect_error(lambda: connect(f"file:{name}?vfs=picket&mode=rw"), sqlite3.SQLITE_CANTOPEN)

    def get_cause() -> str:
        return str(load_extension().execute("SELECT picket_last_error()").fetchone()[0])

    long_name = "first " * 40  # The cause has several parts in the log.
    with ThreadPoolExecutor(1) as first, ThreadPoolExecutor(1) as second:
        first.submit(fail_to_open, long_name).result()
        first_cause = get_cause()  # A thread without an error gets that of the process.
        assert long_name in first_cause, first_cause
        second.submit(fail_to_open, "second").result()
        assert first.submit(get_cause).result() == first_cause
        assert '"second"' in second.submit(get_cause).result()


def close_standard_streams() -> None:
    def open_without(descriptors: list[int]) -> None:
        signal.alarm(60)  # The default action ends a child that hangs.
        for descriptor in descriptors:
            os.close(descriptor)
        open_database(20)
        for descriptor in descriptors:
            assert os.readlink(f"/proc/self/fd/{descriptor}") == "/dev/null"

    for descriptors in [[0], [1], [2], [0, 1, 2]]:
        run_in_child(lambda: open_without(descriptors))
    load_extension()
    run_in_child(lambda: open_without([0, 1, 2]))


def undo_commit() -> None:
    """Shrinks the Picket database in a transaction whose later, local half fails.

    The main database is local unless DATABASE is "picket". If DATABASE is a path, that is its path too.
    """
    open_database(100).executescript("PRAGMA auto_vacuum=FULL; VACUUM")
    connection = connect(URI if DATABASE == "picket" else DATABASE)
    if DATABASE != "picket":
        connection.execute("CREATE TABLE main.extra(value)")
        connection.execute("ATTACH ? AS remote", [URI])
    connection.executescript("""
        ATTACH 'file:last.db?vfs=unix' AS last;
        CREATE TABLE last.entry(value);
        BEGIN;
        CREATE TABLE main.marker(value);
        DELETE FROM item;
        INSERT INTO entry VALUES (randomblob(500000));
    """)
    resource.setrlimit(resource.RLIMIT_FSIZE, (100000, 100000))
    expect_error(lambda: connection.execute("COMMIT"), sqlite3.SQLITE_IOERR)
    assert connection.execute("SELECT count(*) FROM entry").fetchone() == (0,)
    assert connection.execute("SELECT count(*) FROM item").fetchone() == (100,)
    assert connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)]


globals()[SCENARIO]()
