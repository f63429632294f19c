"""Serves the protocol of the Go package sqlclient with the loadable extension.

Usage: extension_client.py EXTENSION_PATH DATABASE
"""

import json
import sqlite3
import sys


def main(extension_path: str, database: str) -> None:
    loader = sqlite3.connect(":memory:")
    loader.enable_load_extension(True)
    loader.load_extension(extension_path)
    uri = f"file:{database}{'&' if '?' in database else '?'}vfs=picket"
    connection = None
    for line in sys.stdin:
        statements = json.loads(line)
        response: dict[str, object] = {}
        try:
            if not statements and connection:
                connection.close()
                connection = None
            for statement in statements:
                connection = connection or sqlite3.connect(uri, uri=True, isolation_level=None)
                rows = connection.execute(statement).fetchall()
                response["output"] = "\n".join(map(format_row, rows))
        except sqlite3.Error as error:
            (cause,) = loader.execute("SELECT picket_last_error()").fetchone()
            code = getattr(error, "sqlite_errorcode", 0) & 0xFF
            response["error"] = {"code": code, "message": f"{error} (last cause: {cause})"}
        print(json.dumps(response), flush=True)


def format_row(row: tuple[object, ...]) -> str:
    return "|".join("" if value is None else str(value) for value in row)


if __name__ == "__main__":
    main(*sys.argv[1:])
