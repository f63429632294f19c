"""Waits, between the rows of a write, for another thread's write on the same connection.

Usage: lock_timeout.py EXTENSION_PATH

It prints the error of the second write, and the stored rows.
"""

import faulthandler
import sqlite3
import sys
from concurrent.futures import ThreadPoolExecutor


def write_in_thread(value: bytes) -> str:
    with ThreadPoolExecutor(1) as executor:
        error = executor.submit(shared.execute, "INSERT INTO item VALUES (2)").exception()
    return error.sqlite_errorname if isinstance(error, sqlite3.Error) else repr(error)


faulthandler.dump_traceback_later(120, exit=True)
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
shared = sqlite3.connect("file:shared?vfs=picket", uri=True, isolation_level=None, check_same_thread=False)
shared.execute("CREATE TABLE item(id)")
shared.text_factory = write_in_thread
error_name = shared.execute("INSERT INTO item VALUES (1) RETURNING 'text'").fetchone()[0]
print(error_name, shared.execute("SELECT id FROM item").fetchall())
