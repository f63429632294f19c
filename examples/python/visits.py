"""Counts its own runs. Usage: PICKET_CONFIG=DIR/client.json python3 visits.py bin/libpicket.so"""

import sqlite3
import sys
from contextlib import closing

# Loading the extension once registers the VFS for the whole process.
with closing(sqlite3.connect(":memory:")) as loader:
    loader.enable_load_extension(True)
    loader.load_extension(sys.argv[1])

with closing(sqlite3.connect("file:visits?vfs=picket", uri=True)) as connection:
    connection.execute("CREATE TABLE IF NOT EXISTS visit(language TEXT)")
    with connection:
        connection.execute("INSERT INTO visit VALUES (?)", ["Python"])
    print(connection.execute("SELECT count(*) FROM visit").fetchone()[0])
