"""Fails each request of a COMMIT beside FTS5 and R*Tree, and prints the result code of another connection's write.

Usage: retained_lock.py EXTENSION_PATH
"""

import itertools
import sqlite3
import sys
from contextlib import closing, suppress

loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])


def open_database() -> sqlite3.Connection:
    return sqlite3.connect("file:retained?vfs=picket", uri=True, isolation_level=None, timeout=0)


with closing(open_database()) as creator:
    creator.executescript(
        """CREATE TABLE item(id); CREATE VIRTUAL TABLE note USING fts5(body);
        CREATE VIRTUAL TABLE box USING rtree(id, low, high); INSERT INTO note VALUES ('old text')"""
    )

for request_number in itertools.count(1):
    with closing(open_database()) as writer, closing(open_database()) as other:
        for statement in ["BEGIN", "INSERT INTO note VALUES ('new text')", "INSERT INTO box VALUES (NULL, 1, 2)"]:
            writer.execute(statement)
        writer.execute(f"PRAGMA picket_fail_{request_number}")
        with suppress(sqlite3.OperationalError):
            writer.execute("COMMIT")
        writer.rollback()
        if other.execute("PRAGMA picket_fail_0").fetchone()[0] == "0":
            break
        try:
            other.execute("INSERT INTO item VALUES (1)")
            print(sqlite3.SQLITE_OK)
        except sqlite3.OperationalError as error:
            print(error.sqlite_errorcode & 0xFF)
