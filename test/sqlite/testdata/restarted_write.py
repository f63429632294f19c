"""Runs a statement that the VFS restarts after it has locked the TEMP database. It must not raise.

Usage: restarted_write.py EXTENSION_PATH NAME STATEMENT
"""

import sqlite3
import sys

extension_path, name, statement = sys.argv[1:]
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(extension_path)

connection = sqlite3.connect(":memory:", uri=True, isolation_level=None)
connection.execute("ATTACH ? AS target", (f"file:{name}?vfs=picket",))
connection.executescript(
    """PRAGMA target.journal_mode=WAL; CREATE TABLE target.item(id); INSERT INTO item VALUES (1), (2), (3);
    CREATE TEMP TABLE audit(id);
    CREATE TEMP TRIGGER copy AFTER INSERT ON item BEGIN INSERT INTO audit VALUES (new.id); END"""
)
cursor = connection.execute("SELECT * FROM item")
connection.execute("PRAGMA locking_mode=EXCLUSIVE").fetchall()
connection.execute(statement)
if connection.in_transaction:
    connection.execute("INSERT INTO item VALUES (4)")
    connection.commit()
assert connection.execute("SELECT * FROM audit").fetchall() == [(4,)]
cursor.close()
connection.close()
