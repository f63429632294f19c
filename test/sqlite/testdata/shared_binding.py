"""Binds a parameter while another thread is in an SQL function of the same connection. A deadlock exits with 1.

Usage: shared_binding.py EXTENSION_PATH URI
Python waits for SQLite's mutex with the GIL held.
"""

import faulthandler
import sqlite3
import sys
import threading

has_write_started, is_in_function, is_binding = threading.Event(), threading.Event(), threading.Event()


class Adapter:
    def __conform__(self, protocol: object) -> int:
        has_write_started.set()
        is_in_function.wait()
        faulthandler.dump_traceback_later(2, exit=True)
        is_binding.set()
        return 1


def wait_for_binding() -> bool:
    is_in_function.set()
    return is_binding.wait()


sys.setswitchinterval(1000)  # The adapter keeps the GIL until the binding.
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
shared = sqlite3.connect(sys.argv[2], uri=True, isolation_level=None, check_same_thread=False)
shared.execute("CREATE TABLE item(id)")
shared.create_function("wait_for_binding", 0, wait_for_binding)
writer = threading.Thread(target=shared.execute, args=("INSERT INTO item VALUES (?)", (Adapter(),)))
writer.start()
has_write_started.wait()
shared.execute("SELECT wait_for_binding()")
writer.join()
