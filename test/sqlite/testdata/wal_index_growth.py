"""Prints the MiB of address space that 384,000 frames add beside overlapping readers.

Usage: wal_index_growth.py EXTENSION_PATH
"""

import pathlib
import resource
import sqlite3
import sys

WRITER_COUNT, PAGE_COUNT = 128, 1500


def open_connection() -> sqlite3.Connection:
    return sqlite3.connect("file:orders?vfs=picket", uri=True, isolation_level=None)


def get_address_space_mib() -> int:
    return int(pathlib.Path("/proc/self/statm").read_text().split()[0]) * resource.getpagesize() >> 20


loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
writers, readers = [open_connection() for _ in range(WRITER_COUNT)], [open_connection(), open_connection()]
writers[0].executescript(f"""PRAGMA page_size=512; PRAGMA journal_mode=WAL;
    CREATE TABLE item AS WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series LIMIT {PAGE_COUNT})
    SELECT 2 AS version, zeroblob(400) AS padding FROM series""")
initial_mib = get_address_space_mib()
for index, writer in enumerate(2 * writers):
    reader = readers[index % 2]
    if reader.in_transaction:  # Its snapshot has outlasted two commits.
        assert reader.execute("SELECT min(version), max(version) FROM item").fetchall() == [(index, index)]
    reader.rollback()
    reader.execute("BEGIN")
    reader.execute("SELECT version FROM item LIMIT 1").fetchall()
    writer.execute("UPDATE item SET version = version + 1")
print(get_address_space_mib() - initial_mib)
