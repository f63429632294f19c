"""Commits through methods of an APSW cursor, and prints each name with the result code of the refused commit.

Usage: apsw_commits.py EXTENSION_PATH
Commits to the database "refused" fail, and those to "accepted" succeed.
"""

import importlib
import sys

apsw = importlib.import_module("apsw")  # mypy has no stubs for it.


def write_row(name: str, method: str) -> int:
    connection = apsw.Connection(f"file:{name}?vfs=picket", flags=apsw.SQLITE_OPEN_URI | apsw.SQLITE_OPEN_READWRITE)
    try:
        assert getattr(connection.cursor().execute("INSERT INTO item(value) VALUES ('new') RETURNING id"), method)()
    except apsw.Error as error:
        return int(error.result)
    finally:
        connection.close()
    return 0


loader = apsw.Connection(":memory:")
loader.enableloadextension(True)
loader.loadextension(sys.argv[1])
for method_name in ("fetchone", "fetchall"):
    assert write_row("accepted", method_name) == 0
    print(method_name, write_row("refused", method_name))
