"""Measures processes that open a connection for each request, and then an open alone.

Usage: requests.py EXTENSION_PATH URI JOURNAL_MODE PROCESS_COUNT SECONDS
"""

import contextlib
import multiprocessing
import sqlite3
import sys
import time

EXTENSION_PATH, URI, JOURNAL_MODE, PROCESS_COUNT, SECONDS = sys.argv[1:]


def open_connection() -> sqlite3.Connection:
    return sqlite3.connect(URI, uri=True, isolation_level=None, timeout=60)


def measure_requests(script: str, seconds: float) -> list[float]:
    latencies, end_time = [], time.monotonic() + seconds
    while (start_time := time.monotonic()) < end_time:
        with contextlib.closing(open_connection()) as connection:
            connection.executescript(script)
        latencies.append(1000 * (time.monotonic() - start_time))
    return latencies


def format_latencies(latencies: list[float]) -> str:
    latencies.sort()
    median, p99 = latencies[len(latencies) // 2], latencies[len(latencies) * 99 // 100]
    return f"p50 {median:.3f} ms, p99 {p99:.2f} ms, maximum {latencies[-1]:.0f} ms"


loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(EXTENSION_PATH)
with contextlib.closing(open_connection()) as creator:
    creator.executescript(f"PRAGMA journal_mode={JOURNAL_MODE}; DROP TABLE IF EXISTS visit; CREATE TABLE visit(data)")
request = "PRAGMA synchronous=FULL; BEGIN IMMEDIATE; INSERT INTO visit VALUES (randomblob(100)); COMMIT"
with multiprocessing.get_context("fork").Pool(int(PROCESS_COUNT)) as pool:
    results = pool.starmap(measure_requests, [(request, float(SECONDS))] * int(PROCESS_COUNT), chunksize=1)
commit_latencies = [latency for result in results for latency in result]
holder = open_connection()
assert holder.execute("SELECT count(*) FROM visit").fetchall() == [(len(commit_latencies),)]
print(f"{len(commit_latencies) / float(SECONDS):.0f} commits/s, {format_latencies(commit_latencies)}; "
      f"open and close: {format_latencies(measure_requests('', 0.5))}")
