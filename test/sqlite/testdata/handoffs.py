"""Prints the median numbers of hand-offs of a small write, a cached read, and a scan of the block cache.

Usage: handoffs.py EXTENSION_PATH DATABASE CONNECTION_COUNT PRAGMAS
"""

import sqlite3
import statistics
import sys

EXTENSION_PATH, DATABASE, CONNECTION_COUNT, PRAGMAS = sys.argv[1:]


def count_handoffs(script: str) -> int:
    counts = []
    for connection in connections * 20:
        initial_count = int(connection.execute("PRAGMA picket_handoff_count").fetchone()[0])
        connection.executescript(script)
        counts.append(int(connection.execute("PRAGMA picket_handoff_count").fetchone()[0]) - initial_count - 1)
    return statistics.median_high(counts)


loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(EXTENSION_PATH)
connections = [
    sqlite3.connect(f"file:{DATABASE}?vfs=picket", uri=True, cached_statements=0) for _ in range(int(CONNECTION_COUNT))
]
connections[0].executescript(f"{PRAGMAS}; CREATE TABLE item(value); INSERT INTO item VALUES (randomblob(200000))")
print(
    count_handoffs("BEGIN IMMEDIATE; INSERT INTO item VALUES (randomblob(10000)); COMMIT"),
    count_handoffs("SELECT count(*) FROM item"),
    count_handoffs("PRAGMA shrink_memory; SELECT max(hex(value)) FROM item"),
)
