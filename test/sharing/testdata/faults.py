"""Injects faults at random instants into forked writers or their agent, and checks what an observer sees.

Usage: faults.py EXTENSION_PATH DATABASE JOURNAL_MODE FAULT FAULT_COUNT
"""

import ctypes
import mmap
import os
import random
import signal
import sqlite3
import statistics
import sys
import time
import traceback
from pathlib import Path

EXTENSION_PATH, DATABASE, JOURNAL_MODE, FAULT, FAULT_COUNT = sys.argv[1:]
WORKER_COUNT, PR_SET_PDEATHSIG = 4, 1
acknowledged_counts = memoryview(mmap.mmap(-1, 8 * WORKER_COUNT)).cast("q")
error_counts = memoryview(mmap.mmap(-1, 8 * WORKER_COUNT)).cast("q")


def open_connection() -> sqlite3.Connection:
    return sqlite3.connect(f"file:{DATABASE}?vfs=picket&share=host", uri=True, isolation_level=None, timeout=60)


def run_transaction(connection: sqlite3.Connection, index: int, unknown_count: int) -> None:
    connection.execute("BEGIN IMMEDIATE")
    for first_row in random.sample(range(0, 100, 2), 8):
        connection.execute("UPDATE item SET n = n + iif(id % 2, 1, -1) WHERE id IN (?1, ?1 + 1)", [first_row])
    [(count,)] = connection.execute("UPDATE worker SET n = n + 1 WHERE id = ? RETURNING n", [index])
    assert 1 <= count - acknowledged_counts[index] <= 1 + unknown_count
    connection.execute("COMMIT")
    acknowledged_counts[index] = count
    assert connection.execute("SELECT sum(n) FROM item").fetchall() == [(0,)]


def run_worker(index: int) -> None:
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    connection = open_connection()
    assert len(os.listdir("/proc/self/task")) == 2, "expected no Go runtime"
    connection.execute("PRAGMA cache_size=5")
    unknown_count = int(FAULT == "kill-worker")
    while True:
        try:
            run_transaction(connection, index, unknown_count)
            unknown_count = 0
        except sqlite3.OperationalError as error:
            assert FAULT != "kill-worker" and error.sqlite_errorcode & 0xFF == sqlite3.SQLITE_IOERR
            error_counts[index] += 1
            unknown_count += "unknown" in loader.execute("SELECT picket_last_error()").fetchall()[0][0]
            connection.rollback()


def start_worker(index: int) -> int:
    if process_id := os.fork():
        return process_id
    try:
        run_worker(index)
    finally:
        traceback.print_exc()
        os._exit(1)


def wait_for_commits() -> None:
    initial_counts = list(acknowledged_counts)
    while any(count == initial for count, initial in zip(acknowledged_counts, initial_counts)):
        assert all(os.waitpid(process_id, os.WNOHANG)[0] == 0 for process_id in process_ids), "a worker has failed"
        time.sleep(0.001)


def check_database() -> None:
    observer.execute("BEGIN EXCLUSIVE")
    waits.append(1000 * (time.monotonic() - start_time))
    for index, count in observer.execute("SELECT id, n FROM worker"):
        assert count >= acknowledged_counts[index]
    assert observer.execute("SELECT sum(n) FROM item").fetchall() == [(0,)]
    assert observer.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
    observer.execute("COMMIT")


loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(EXTENSION_PATH)
observer = open_connection()
observer.executescript(f"""PRAGMA journal_mode={JOURNAL_MODE}; CREATE TABLE item(id INTEGER PRIMARY KEY, n, padding);
    WITH s(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM s LIMIT 100) INSERT INTO item SELECT i, 0, zeroblob(3000) FROM s;
    CREATE TABLE worker AS SELECT id, n FROM item LIMIT {WORKER_COUNT}""")
process_ids = [start_worker(index) for index in range(WORKER_COUNT)]
waits: list[float] = []
lock_path = Path(os.environ["PICKET_AGENT_DIRECTORY"], "agent.pid")
for _ in range(int(FAULT_COUNT)):
    wait_for_commits()
    time.sleep(random.uniform(0, 0.02))
    victim_index, start_time = random.randrange(WORKER_COUNT), time.monotonic()
    if FAULT == "kill-worker":
        os.kill(process_ids[victim_index], signal.SIGKILL)
        check_database()
        assert os.waitpid(process_ids[victim_index], 0)[1] == signal.SIGKILL
        process_ids[victim_index] = start_worker(victim_index)
    elif FAULT == "stop-worker":
        os.kill(process_ids[victim_index], signal.SIGSTOP)
        check_database()
        os.kill(process_ids[victim_index], signal.SIGCONT)
    else:
        agent_id = lock_path.read_text()
        os.kill(int(agent_id), {"kill-agent": signal.SIGKILL, "terminate-agent": signal.SIGTERM}[FAULT])
        while lock_path.read_text() in (agent_id, ""):
            time.sleep(0.001)
        wait_for_commits()
        check_database()
wait_for_commits()
for process_id in process_ids:
    os.kill(process_id, signal.SIGKILL)
    assert os.waitpid(process_id, 0)[1] == signal.SIGKILL
print(f"{sum(acknowledged_counts)} commits, {sum(error_counts)} errors; "
      f"lock after a fault: median {statistics.median(waits):.1f} ms, maximum {max(waits):.1f} ms")
