"""Lets forked workers overwrite their own shared memory, while their parent must continue without an error.

Usage: garbage.py EXTENSION_PATH ROUND_COUNT
"""

import contextlib
import ctypes
import os
import random
import resource
import signal
import sqlite3
import sys
from pathlib import Path

EXTENSION_PATH, ROUND_COUNT = sys.argv[1:]
# The session's state, and the requests and the state of its first connection, lie within these bytes.
CONTROL_SIZE = 600


def open_connection() -> sqlite3.Connection:
    return sqlite3.connect("file:orders?vfs=picket&share=host", uri=True, isolation_level=None, timeout=60)


def overwrite_mapping(name: str, offset: int, content: bytes) -> None:
    line, *_ = [line for line in Path("/proc/self/maps").read_text().splitlines()
                if name in line and " rw-s " in line]
    ctypes.memmove(int(line.split("-")[0], 16) + offset, content, len(content))


def run_faulty_worker(name: str, offset: int, size: int) -> None:
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    connection = open_connection()
    connection.executescript("BEGIN IMMEDIATE; INSERT INTO item VALUES (NULL)")
    overwrite_mapping(name, offset, os.urandom(size))
    signal.setitimer(signal.ITIMER_REAL, 0.5)
    try:
        connection.executescript("COMMIT; INSERT INTO item VALUES (NULL)")
    except sqlite3.Error:
        pass
    os._exit(0)


loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(EXTENSION_PATH)
observer = open_connection()
targets = [("picket-database", 0, 4096), ("picket-cache", 0, 4096), ("picket-session", 0, 1 << 20)]
targets += [("picket-session", random.randrange(CONTROL_SIZE), 32) for _ in range(int(ROUND_COUNT))]
for round_number, target in enumerate(targets, start=1):
    print(target, file=sys.stderr, flush=True)
    if os.fork() == 0:
        run_faulty_worker(*target)
    assert os.waitstatus_to_exitcode(os.wait()[1]) <= 0
    observer.execute("INSERT INTO item VALUES (?)", [-round_number])
    assert observer.execute("SELECT count(*) FROM item WHERE id < 0").fetchall() == [(round_number,)]
    assert observer.execute("PRAGMA integrity_check").fetchall() == [("ok",)]

# Without its entry in the lock table, a transaction still sees no other commit and overwrites none.
first, second = open_connection(), open_connection()
first.execute("BEGIN IMMEDIATE")
first.execute("INSERT INTO item VALUES (1000001)")
overwrite_mapping("picket-database", 0, bytes(4096))
committed_ids = []
for connection, statement, item_id in (second, "INSERT INTO item VALUES (1e7)", 10000000), (first, "COMMIT", 1000001):
    with contextlib.suppress(sqlite3.OperationalError):
        connection.execute(statement)
        committed_ids.append((item_id,))
assert len(committed_ids) == 1
assert observer.execute("SELECT id FROM item WHERE id > 1e6").fetchall() == committed_ids
