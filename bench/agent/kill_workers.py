"""Kills the workers of an agent at random instants, and checks what the survivors see.

Usage: kill_workers.py EXTENSION_PATH DATABASE JOURNAL_MODE KILL_COUNT
"""

import mmap
import os
import random
import signal
import sqlite3
import statistics
import sys
import time

EXTENSION_PATH, DATABASE, JOURNAL_MODE, KILL_COUNT = sys.argv[1:]
WORKER_COUNT = 4
acknowledged_counts = memoryview(mmap.mmap(-1, 8 * WORKER_COUNT)).cast("q")


def open_connection() -> sqlite3.Connection:
    return sqlite3.connect(f"file:{DATABASE}?vfs=picket", uri=True, isolation_level=None, timeout=10)


def start_worker(index: int) -> int:
    if process_id := os.fork():
        return process_id
    try:
        connection = open_connection()
        connection.execute("PRAGMA cache_size=5")
        while True:
            connection.execute("BEGIN IMMEDIATE")
            for first_row in random.sample(range(0, 100, 2), 8):
                connection.execute("UPDATE item SET n = n + iif(id % 2, 1, -1) WHERE id IN (?1, ?1 + 1)", [first_row])
            [(count,)] = connection.execute("UPDATE worker SET n = n + 1 WHERE id = ? RETURNING n", [index])
            connection.execute("COMMIT")
            acknowledged_counts[index] = count
            assert connection.execute("SELECT sum(n) FROM item").fetchall() == [(0,)]
    except Exception as error:
        print(repr(error), flush=True)
    os._exit(1)


loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(EXTENSION_PATH)
observer = open_connection()
observer.executescript(f"""PRAGMA journal_mode={JOURNAL_MODE}; CREATE TABLE item(id INTEGER PRIMARY KEY, n, padding);
    WITH s(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM s LIMIT 100) INSERT INTO item SELECT i, 0, zeroblob(3000) FROM s;
    CREATE TABLE worker AS SELECT id, n FROM item LIMIT {WORKER_COUNT}""")
process_ids, waits = [start_worker(index) for index in range(WORKER_COUNT)], []
for _ in range(int(KILL_COUNT)):
    time.sleep(random.uniform(0, 0.04))
    index = random.randrange(WORKER_COUNT)
    start_time = time.monotonic()
    os.kill(process_ids[index], signal.SIGKILL)
    observer.execute("BEGIN EXCLUSIVE")
    waits.append(1000 * (time.monotonic() - start_time))
    assert os.waitpid(process_ids[index], 0)[1] == signal.SIGKILL
    [(count,)] = observer.execute("SELECT n FROM worker WHERE id = ?", [index])
    assert count - acknowledged_counts[index] in (0, 1)
    acknowledged_counts[index] = count
    assert observer.execute("SELECT sum(n), * FROM item, pragma_integrity_check").fetchall()[0][::4] == (0, "ok")
    observer.execute("COMMIT")
    process_ids[index] = start_worker(index)
for process_id in process_ids:
    os.kill(process_id, signal.SIGKILL)
    os.waitpid(process_id, 0)
start_time = time.monotonic()
for _ in range(1000):
    open_connection().close()
print(f"{sum(acknowledged_counts)} commits; lock after a kill: median {statistics.median(waits):.1f} ms, "
      f"maximum {max(waits):.1f} ms; open and close {time.monotonic() - start_time:.3f} ms")
