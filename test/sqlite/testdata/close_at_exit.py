"""Closes a connection in a destructor, after Python has begun to end the daemon threads that use it.

Usage: close_at_exit.py EXTENSION_PATH DATABASE_PATH
"""

import os
import signal
import sqlite3
import sys
import threading
import time
import types
from collections.abc import Callable


class Closer:
    def __init__(self, connection: sqlite3.Connection, lock_holder: sqlite3.Connection) -> None:
        self.connection, self.lock_holder = connection, lock_holder

    def __del__(self, write: Callable[[int, bytes], int] = os.write) -> None:
        self.lock_holder.close()
        self.connection.close()
        write(1, b"closed\n")


def start_threads(extension_path: str, database_path: str) -> Closer:
    lock_holder = sqlite3.connect(database_path, isolation_level=None)
    lock_holder.enable_load_extension(True)
    lock_holder.load_extension(extension_path)
    lock_holder.executescript("CREATE TABLE item(id); BEGIN IMMEDIATE")
    shared = sqlite3.connect(database_path, isolation_level=None, check_same_thread=False, timeout=60)
    shared.execute("SELECT 1").fetchall()
    # The first thread holds the connection's mutex in the busy handler, and the second waits for that mutex.
    threading.Thread(target=shared.executescript, args=["BEGIN IMMEDIATE"], daemon=True).start()
    time.sleep(0.5)
    threading.Thread(target=shared.executemany, args=["DELETE FROM item", []], daemon=True).start()
    time.sleep(0.5)
    return Closer(shared, lock_holder)


signal.alarm(60)  # Its default action ends a deadlock.
sys.modules["owner"] = types.ModuleType("owner")
vars(sys.modules["owner"])["closer"] = start_threads(*sys.argv[1:])
