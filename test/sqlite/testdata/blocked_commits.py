"""Blocks more commits than the extension has dispatchers, commits beside them, and prints the row counts."""
import faulthandler
import sqlite3
import sys
import time
from concurrent.futures import ThreadPoolExecutor

BLOCKED_COUNT = 6

faulthandler.dump_traceback_later(120, exit=True)
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
connections = [
    sqlite3.connect(f"file:blocked-{index}?vfs=picket", uri=True, check_same_thread=False, cached_statements=0)
    for index in range(1 + BLOCKED_COUNT)
]
for connection in connections:
    connection.executescript("CREATE TABLE item(value)")
with ThreadPoolExecutor(BLOCKED_COUNT) as pool:
    for expected_count, connection in enumerate(connections[1:], 1):
        connections[0].execute("PRAGMA picket_block_commit")
        pool.submit(connection.executescript, "INSERT INTO item VALUES (1)")
        while int(connections[0].execute("PRAGMA picket_blocked_count").fetchone()[0]) < expected_count:
            time.sleep(0.001)
    connections[0].executescript("INSERT INTO item VALUES (1); PRAGMA picket_unblock_commits")
print(*(connection.execute("SELECT count(*) FROM item").fetchone()[0] for connection in connections))
