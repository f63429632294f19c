"""Overlaps short transactions in one thread during a drain of the agent, and prints the first error.

Usage: overlapping_transactions.py EXTENSION_PATH [thread]

With `thread`, another thread instead begins one transaction, which outlasts the drained agent.
"""

import fcntl
import itertools
import os
import signal
import sqlite3
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PID_PATH = Path(os.environ["PICKET_AGENT_DIRECTORY"]) / "agent.pid"


def begin_write(connection: sqlite3.Connection) -> None:
    connection.execute("BEGIN")
    connection.execute("UPDATE counter SET value = value + 1")


def overlap_transactions() -> None:
    for older, newer in itertools.cycle([(first, second), (second, first)]):
        has_next_agent = PID_PATH.read_text() != drained_id
        begin_write(newer)
        older.execute("COMMIT")
        if has_next_agent:
            break


def outlast_agent() -> None:
    with ThreadPoolExecutor() as executor:
        executor.submit(begin_write, second).result()
    if PID_PATH.read_text() == drained_id:
        with PID_PATH.open() as lock:
            fcntl.flock(lock, fcntl.LOCK_SH)  # The agent holds it until its exit.
    second.execute("COMMIT")


loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
first, second = (
    sqlite3.connect(f"file:{name}?vfs=picket&share=host", uri=True, isolation_level=None, check_same_thread=False)
    for name in ("a", "b")
)
for current in first, second:
    current.execute("CREATE TABLE counter AS SELECT 0 AS value")
begin_write(first)
drained_id = PID_PATH.read_text()
os.kill(int(drained_id), signal.SIGTERM)
try:
    if sys.argv[2:] == ["thread"]:
        outlast_agent()
    else:
        overlap_transactions()
except sqlite3.OperationalError as error:
    print(f"transaction failed: {error}")
