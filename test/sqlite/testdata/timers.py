"""Commits from several threads while the three interval timers expire.

Usage: timers.py EXTENSION_PATH DATABASE DURATION_SECONDS
"""

import collections
import signal
import sqlite3
import sys
import time
from concurrent.futures import ThreadPoolExecutor

THREAD_COUNT = 4
PERIOD_SECONDS = 0.001
TIMERS = {
    signal.SIGALRM: signal.ITIMER_REAL,
    signal.SIGVTALRM: signal.ITIMER_VIRTUAL,
    signal.SIGPROF: signal.ITIMER_PROF,
}


def commit_rows(duration_seconds: float) -> None:
    connection = sqlite3.connect(f"file:{sys.argv[2]}?vfs=picket", uri=True, isolation_level=None, timeout=3600)
    connection.execute("CREATE TABLE IF NOT EXISTS item(value)")
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        connection.execute("REPLACE INTO item(rowid, value) VALUES (random() % 50, randomblob(50000))")


loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
delivery_counts: collections.Counter[int] = collections.Counter()
for signal_number, timer in TIMERS.items():
    signal.signal(signal_number, lambda number, _: delivery_counts.update([number]))
    signal.setitimer(timer, PERIOD_SECONDS, PERIOD_SECONDS)
with ThreadPoolExecutor(THREAD_COUNT) as executor:
    list(executor.map(commit_rows, [float(sys.argv[3])] * THREAD_COUNT))
assert delivery_counts.keys() == TIMERS.keys(), delivery_counts

# While the host's only thread blocks the signals, no handler may run.
signal.pthread_sigmask(signal.SIG_BLOCK, TIMERS)
commit_rows(0.5)
delivery_counts.clear()
commit_rows(0.5)
signal.pthread_sigmask(signal.SIG_BLOCK, TIMERS)  # This runs the handlers of delivered signals.
assert not delivery_counts, delivery_counts
