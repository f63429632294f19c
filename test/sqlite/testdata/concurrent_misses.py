"""Moves amounts between two rows of a pair on several threads, while most reads miss the cache. Prints the totals."""
import random
import sqlite3
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

extension_path, page_size = sys.argv[1], int(sys.argv[2])
PAIR_COUNT, THREAD_COUNT, TRANSACTION_COUNT = 4, 6, 150


def open_database() -> sqlite3.Connection:
    return sqlite3.connect(f"file:misses-{page_size}?vfs=picket", uri=True, isolation_level=None, timeout=60)


def run_transactions(thread_index: int) -> None:
    generator = random.Random(thread_index)
    with closing(open_database()) as connection:
        for _ in range(TRANSACTION_COUNT):
            row_id = 1 + generator.randrange(PAIR_COUNT)
            connection.execute("UPDATE item SET balance = balance + sign(id) WHERE id IN (?, ?)", [row_id, -row_id])
            connection.executescript("PRAGMA shrink_memory; PRAGMA picket_drop_cache")
            total, = connection.execute("SELECT sum(balance) FROM item").fetchone()
            assert total == 0, f"a snapshot has total={total}, expected 0"


with closing(sqlite3.connect(":memory:")) as loader:
    loader.enable_load_extension(True)
    loader.load_extension(extension_path)
with closing(open_database()) as database:
    database.executescript(f"""PRAGMA page_size={page_size}; PRAGMA journal_mode=WAL;
        CREATE TABLE item(id INTEGER PRIMARY KEY, balance, value)""")
    rows = [(row_id, page_size * 3 // 4) for row_id in range(-PAIR_COUNT, PAIR_COUNT + 1)]
    database.executemany("INSERT INTO item VALUES (?, 0, zeroblob(?))", rows)
# The close has written the pages to the stripes.
with closing(open_database()) as database, ThreadPoolExecutor(THREAD_COUNT) as pool:
    list(pool.map(run_transactions, range(THREAD_COUNT)))
    print(*database.execute("SELECT sum(balance), sum(abs(balance)) FROM item").fetchone())
