"""Uses an attached database, another connection and a new one, within a transaction that the agent is draining.

Usage: drain.py EXTENSION_PATH [thread]
"""

import os
import signal
import socket
import sqlite3
import sys
import threading
import time
from pathlib import Path

DIRECTORY = Path(os.environ["PICKET_AGENT_DIRECTORY"])


def open_connection(name: str) -> sqlite3.Connection:
    return sqlite3.connect(f"file:{name}?vfs=picket&share=host", uri=True, isolation_level=None)


def is_listening() -> bool:
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as probe:
        return probe.connect_ex(str(DIRECTORY / "agent.socket")) == 0


loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
connection, other = open_connection("orders"), open_connection("prices")
other.execute("CREATE TABLE price AS SELECT 2 AS id")
connection.execute("ATTACH 'file:prices?vfs=picket&share=host' AS attached")
connection.execute("BEGIN")
connection.execute("INSERT INTO item VALUES (3)")
agent_id = int((DIRECTORY / "agent.pid").read_text())
os.kill(agent_id, signal.SIGTERM)
while is_listening():
    time.sleep(0.01)
for _ in range(20):  # The agent marks the sessions right after it has closed its socket.
    os.kill(agent_id, signal.SIGTERM)  # A repeated signal changes nothing.
    for reader in other, open_connection("prices"):
        assert reader.execute("SELECT id FROM price").fetchall() == [(2,)]
if sys.argv[2:] == ["thread"]:
    thread = threading.Thread(target=lambda: open_connection("prices").execute("SELECT id FROM price").fetchall())
    thread.start()
    thread.join()
connection.execute("INSERT INTO item SELECT id FROM attached.price")
connection.execute("COMMIT")
assert connection.execute("SELECT id FROM item").fetchall() == [(1,), (2,), (3,)]
