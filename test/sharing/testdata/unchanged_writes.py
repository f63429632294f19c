"""Stops while another process changes its databases, and then runs writes that change none of its stale bytes.

Usage: unchanged_writes.py EXTENSION_PATH [SUCCESSOR_OF_PROCESS_ID]
"""

import itertools
import os
import signal
import sqlite3
import subprocess
import sys

WRITES = {
    "cursor-update": ["UPDATE item SET value = 0"],
    "cursor-begin": ["BEGIN IMMEDIATE"],
    "transaction-empty": ["DELETE FROM item WHERE value = 1", "COMMIT"],
    "transaction-restored": ["UPDATE item SET value = 2", "UPDATE item SET value = 0", "COMMIT"],
}
CASES = list(itertools.product(["DELETE", "WAL"], WRITES))

loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])


def open_connection(case: tuple[str, str]) -> sqlite3.Connection:
    return sqlite3.connect(f"file:{'-'.join(case)}?vfs=picket&lock_timeout=60s", uri=True, isolation_level=None)


if len(sys.argv) > 2:
    os.kill(int(sys.argv[2]), signal.SIGSTOP)
    try:
        for case in CASES:
            open_connection(case).execute("UPDATE item SET value = 1")
    finally:
        os.kill(int(sys.argv[2]), signal.SIGCONT)
    sys.exit()

cursors = {}
for case in CASES:
    connection = open_connection(case)
    connection.executescript(f"PRAGMA journal_mode={case[0]}; CREATE TABLE item(value);"
                             "INSERT INTO item VALUES (0), (0), (0); SELECT * FROM item")
    cursors[case] = connection.execute("SELECT * FROM item" if case[1].startswith("cursor") else "BEGIN IMMEDIATE")
subprocess.run([sys.executable, *sys.argv, str(os.getpid())], check=True)
successes = []
for case, cursor in cursors.items():
    try:
        for statement in WRITES[case[1]]:
            cursor.connection.execute(statement)
        successes.append(case)
    except sqlite3.OperationalError as error:
        assert "disk I/O error" in str(error), error
assert not successes, successes
