"""Opens a database in several threads, which all get signals, while the agent is stopped.

Usage: stopped_agent.py EXTENSION_PATH
"""

import os
import signal
import sqlite3
import sys
import threading
import time

THREAD_COUNT = 4
# A second timeout of 30 s would exceed it.
MAX_SECONDS = 59
errors: list[sqlite3.Error] = []


def open_database() -> None:
    try:
        sqlite3.connect("file:orders?vfs=picket&share=host", uri=True)
    except sqlite3.OperationalError as error:
        errors.append(error)


loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
signal.signal(signal.SIGUSR1, lambda *_: None)
threads = [threading.Thread(target=open_database, daemon=True) for _ in range(THREAD_COUNT)]
deadline = time.monotonic() + MAX_SECONDS
for thread in threads:
    thread.start()
while len(errors) < THREAD_COUNT and time.monotonic() < deadline:
    for thread in threads:
        if thread.ident is not None and thread.is_alive():
            signal.pthread_kill(thread.ident, signal.SIGUSR1)
        thread.join(0.25)
print(errors, flush=True)
os._exit([error.sqlite_errorcode & 0xFF for error in errors] != [sqlite3.SQLITE_IOERR] * THREAD_COUNT)
