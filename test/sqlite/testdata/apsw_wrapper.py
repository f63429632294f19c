"""Writes through an APSW VFS that wraps picket, and prints the result code and the last error.

Usage: apsw_wrapper.py EXTENSION_PATH NAME JOURNAL_MODE
APSW passes a copy of each journal's name to the wrapped VFS. An empty JOURNAL_MODE keeps the database's mode.
"""

import importlib
import sys

apsw = importlib.import_module("apsw")  # mypy has no stubs for it.
extension_path, name, journal_mode = sys.argv[1:]

loader = apsw.Connection(":memory:")
loader.enableloadextension(True)
loader.loadextension(extension_path)
wrapper = apsw.VFS("wrapper", "picket")
connection = apsw.Connection(name, vfs="wrapper")
try:
    if journal_mode:
        connection.cursor().execute(f"PRAGMA journal_mode={journal_mode}").fetchall()
    connection.cursor().execute("INSERT INTO item(value) VALUES ('new')")
    print(0)
except apsw.Error as error:
    print(error.result, loader.cursor().execute("SELECT picket_last_error()").fetchall()[0][0])
connection.close()
