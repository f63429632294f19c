"""Times reads with an empty cache. Usage: PICKET_CONFIG=DIR/client.json python3 cold_reads.py bin/libpicket.so WORKLOAD

Run the workload "load" once. "hot" ends with a crash, so its next run follows a takeover.
"""

import json
import os
import random
import sqlite3
import sys
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager

BLOB_COUNT = 50_000
ROW_COUNT = 4_500_000
HOT_ROW_COUNT = 3_000


def open_database(name: str) -> sqlite3.Connection:
    return sqlite3.connect(f"file:{name}?vfs=picket", uri=True)


def read_status(connection: sqlite3.Connection) -> dict[str, int]:
    return dict(json.loads(connection.execute("PRAGMA picket_status").fetchone()[0]))


@contextmanager
def measure_reads(connection: sqlite3.Connection, label: str) -> Iterator[None]:
    before, start = read_status(connection), time.perf_counter()
    yield
    duration, after = time.perf_counter() - start, read_status(connection)
    names = [name for name in ("cache_misses", "fetches", "fetched_blocks") if name in after]
    print(f"{label}: {duration:.3f} s", *(f"{name}={after[name] - before[name]}" for name in names), flush=True)


def load_databases() -> None:
    series = "WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series WHERE i < ?) "
    with closing(open_database("blobs")) as connection, connection:
        connection.execute("CREATE TABLE item(id INTEGER PRIMARY KEY, value)")
        connection.execute(series + "INSERT INTO item SELECT i, randomblob(10000) FROM series", [BLOB_COUNT])
    with closing(open_database("rows")) as connection, connection:
        connection.execute("CREATE TABLE item(id INTEGER PRIMARY KEY, key, value)")
        connection.execute(series + "INSERT INTO item SELECT i, random(), randomblob(190) FROM series", [ROW_COUNT])
        connection.execute("CREATE INDEX by_key ON item(key)")


def read_random_rows(name: str, row_count: int, read_count: int) -> None:
    with closing(open_database(name)) as connection, measure_reads(connection, f"{read_count} random {name}"):
        for row_id in random.choices(range(1, row_count + 1), k=read_count):
            connection.execute("SELECT value FROM item WHERE id = ?", [row_id]).fetchone()


def scan_index() -> None:
    query = "SELECT count(value) FROM (SELECT value FROM item WHERE key > ? ORDER BY key LIMIT 20000)"
    with closing(open_database("rows")) as connection, measure_reads(connection, "20000 rows through an index"):
        connection.execute(query, [random.getrandbits(62)]).fetchone()


def update_hot_rows() -> None:
    hot_ids = random.Random(1).sample(range(1, ROW_COUNT + 1), HOT_ROW_COUNT)
    connection = open_database("rows")
    for commit_count, update_count in (1, 300), (400, 5), (400, 5), (random.randrange(500, 1500), 5):
        with measure_reads(connection, f"{commit_count} commits of {update_count} updates"):
            for _ in range(commit_count):
                with connection:
                    row_ids = [[row_id] for row_id in random.sample(hot_ids, update_count)]
                    connection.executemany("UPDATE item SET value = randomblob(190) WHERE id = ?", row_ids)
    os._exit(0)


WORKLOADS = {
    "load": load_databases,
    "blobs": lambda: read_random_rows("blobs", BLOB_COUNT, 10_000),
    "point": lambda: read_random_rows("rows", ROW_COUNT, 1_000),
    "index": scan_index,
    "hot": update_hot_rows,
}

if len(sys.argv) != 3 or sys.argv[2] not in WORKLOADS:
    sys.exit(f"{__doc__}Workloads: {', '.join(WORKLOADS)}")
with closing(sqlite3.connect(":memory:")) as loader:
    loader.enable_load_extension(True)
    loader.load_extension(sys.argv[1])
WORKLOADS[sys.argv[2]]()
