"""Uses a connection that threads can share from within a callback of its own statement.

Usage: shared_callbacks.py EXTENSION_PATH CASE

CASE is "adapter", "pragma", "function" or "statement". It prints what the callback has read, or the error.
"""

import faulthandler
import pickle
import sqlite3
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

INSERT = "INSERT INTO item VALUES (?)"


def read_last_row_id_in_adapter() -> object:
    """A successful statement that leaves lastrowid unchanged must not count as failed."""

    class Adapter:
        def __conform__(self, protocol: object) -> object:
            row_ids.append(pickle.loads(pickle.dumps(cursor.lastrowid)))
            return cursor.lastrowid or 0

    row_ids: list[object] = []
    cursor: sqlite3.Cursor = shared.cursor()
    for row_id in [1, 1, 0, 0, -1, 1000, 1000, 2**63 - 1, 2**63 - 1, 2]:
        previous_row_id = cursor.lastrowid or 0
        cursor.execute("REPLACE INTO item(rowid, id) VALUES (?, ?) RETURNING id", (row_id, Adapter()))
        assert cursor.fetchall() == [(previous_row_id,)], f"the adapter has read {row_ids}"
        with suppress(sqlite3.IntegrityError):
            cursor.execute("INSERT INTO item(rowid) VALUES (?)", (row_id,))
        assert (type(cursor.lastrowid), cursor.lastrowid) == (int, row_id), "a failed statement has changed lastrowid"
    return row_ids


def write_in_function(sql: str | None) -> object:
    """Runs sql, unless it is None, and a PRAGMA within a SELECT, while another thread's write waits for that SELECT."""
    has_write_started, is_in_function = threading.Event(), threading.Event()

    class Statement(str):
        def __hash__(self) -> int:  # execute looks its SQL up in the statement cache, before it calls SQLite.
            has_write_started.set()
            is_in_function.wait()
            return super().__hash__()

    def get_user_version() -> int | str:
        is_in_function.set()
        try:
            if sql is not None:
                shared.execute(sql, (3,)).fetchall()
        except sqlite3.OperationalError as error:
            return error.sqlite_errorname
        return int(shared.execute("PRAGMA user_version").fetchone()[0])

    shared.create_function("get_user_version", 0, get_user_version)
    with ThreadPoolExecutor(1) as executor:
        write = executor.submit(shared.execute, Statement(INSERT), (2,))
        has_write_started.wait()
        [(result,)] = shared.execute("SELECT get_user_version()").fetchall()
        write.result()
    return result, shared.execute("SELECT id FROM item").fetchall()


faulthandler.dump_traceback_later(120, exit=True)
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
shared = sqlite3.connect(f"file:{sys.argv[2]}?vfs=picket", uri=True, isolation_level=None, check_same_thread=False)
shared.executescript("CREATE TABLE item(id); PRAGMA user_version=1")
if sys.argv[2] == "adapter":
    print(read_last_row_id_in_adapter())
elif sys.argv[2] == "pragma":
    print(write_in_function(None))
else:  # Both threads would use one cached statement for equal texts.
    print(write_in_function(INSERT if sys.argv[2] == "statement" else INSERT + " RETURNING id"))
