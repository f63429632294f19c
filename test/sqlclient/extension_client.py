"""Serves the protocol of the Go package sqlclient with the loadable extension.

Usage: extension_client.py EXTENSION_PATH DATABASE [DATABASE...]

The first database is served on standard input and output. Each further one has a
thread, and a socket whose descriptor counts from 3.
"""

import json
import sqlite3
import sys
import threading
from collections.abc import Callable
from typing import TextIO


def main(extension_path: str, database: str, *further_databases: str) -> None:
    loader = sqlite3.connect(":memory:", check_same_thread=False)
    loader.enable_load_extension(True)
    loader.load_extension(extension_path)
    loader_lock = threading.Lock()

    def get_last_error() -> str:
        with loader_lock:
            return str(loader.execute("SELECT picket_last_error()").fetchall()[0][0])

    for descriptor, name in enumerate(further_databases, start=3):
        arguments = (name, open(descriptor), open(descriptor, "w", closefd=False), get_last_error)
        threading.Thread(target=serve_requests, args=arguments, daemon=True).start()
    serve_requests(database, sys.stdin, sys.stdout, get_last_error)


def serve_requests(database: str, requests: TextIO, responses: TextIO, get_last_error: Callable[[], str]) -> None:
    uri = f"file:{database}{'&' if '?' in database else '?'}vfs=picket"
    connection = None
    for line in requests:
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
            code = getattr(error, "sqlite_errorcode", 0) & 0xFF
            response["error"] = {"code": code, "message": f"{error} (last cause: {get_last_error()})"}
        print(json.dumps(response), file=responses, flush=True)


def format_row(row: tuple[object, ...]) -> str:
    return "|".join("" if value is None else str(value) for value in row)


if __name__ == "__main__":
    main(*sys.argv[1:])
