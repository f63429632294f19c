"""Checks which transactions the end of a request rolls back, with the settings of examples/django.

It prints how many rows a request stores after a streaming response has left a transaction open,
and then how many a job stores of a rolled-back transaction in each of three cases.

Usage: django_transactions.py JOURNAL_MODE
"""

import io
import sqlite3
import sys
from typing import Any, Callable, Iterator
from unittest import TestCase

from django.conf import settings  # type: ignore
from django.core.signals import request_finished  # type: ignore
from django.core.wsgi import get_wsgi_application  # type: ignore
from django.db import OperationalError, connection, transaction  # type: ignore
from django.http import HttpResponse, StreamingHttpResponse  # type: ignore
from django.urls import path  # type: ignore

application = get_wsgi_application()
settings.ROOT_URLCONF, settings.DEBUG_PROPAGATE_EXCEPTIONS = __name__, True
urlpatterns = [path("", lambda request: request.META["view"]() or HttpResponse())]
assertions = TestCase()


def execute_sql(sql: str) -> Any:
    with connection.cursor() as cursor:
        return cursor.execute(sql).fetchall()


def insert_row() -> None:
    execute_sql("INSERT INTO item VALUES (1)")


def begin_transaction() -> None:
    execute_sql("BEGIN")
    insert_row()


def take_row_count() -> int:
    connection.close()
    return len(execute_sql("DELETE FROM item RETURNING value"))


def start_request(view: Callable[[], Any] = lambda: None) -> Any:
    environment = {"REQUEST_METHOD": "GET", "HTTP_HOST": "localhost", "wsgi.input": io.BytesIO(), "view": view}
    return application(environment, lambda *_: None)


def run_request(view: Callable[[], Any]) -> None:
    response = start_request(view)
    list(response)
    response.close()


def stream_subrequest() -> Any:
    inner_response = start_request()

    def generate_body() -> Iterator[bytes]:
        inner_response.close()
        yield b""
        insert_row()
        execute_sql("COMMIT")

    begin_transaction()
    return StreamingHttpResponse(generate_body())


def abandon_in_body() -> Iterator[bytes]:
    begin_transaction()
    yield b""


def commit_transaction(**_: object) -> None:
    connection.commit()


def begin_in_receiver(**_: object) -> None:
    begin_transaction()


def deny_pragmas() -> None:
    connection.ensure_connection()
    connection.connection.set_authorizer(lambda action, *_: sqlite3.SQLITE_DENY * (action == sqlite3.SQLITE_PRAGMA))


def abandon_beside_cursor() -> None:
    begin_transaction()
    insert_row()
    cursors.append(connection.cursor().execute("SELECT * FROM item"))


execute_sql(f"PRAGMA journal_mode = {sys.argv[1]}")
execute_sql("CREATE TABLE item(value)")

response = start_request()
begin_transaction()
response.close()
response.close()
insert_row()
connection.commit()
assert take_row_count() == 2, "a job's transaction"

run_request(stream_subrequest)
assert take_row_count() == 2, "the close of a subrequest"

request_finished.connect(commit_transaction)
run_request(begin_transaction)
request_finished.disconnect(commit_transaction)
assert take_row_count() == 1, "a commit in a receiver"

for end_refusal in (connection.rollback, connection.close, lambda: run_request(lambda: None)):
    run_request(begin_transaction)
    assertions.assertRaises(OperationalError, insert_row)
    assertions.assertRaises(OperationalError, connection.commit)
    end_refusal()
    insert_row()
    connection.commit()
    assert take_row_count() == 1, "the rest of an abandoned transaction"

    run_request(begin_transaction)
    end_refusal()
    insert_row()
    connection.commit()
    assert take_row_count() == 1, "the end of the refusal before a write"

run_request(begin_transaction)
assertions.assertRaises(OperationalError, insert_row)
insert_row()
assertions.assertRaises(OperationalError, connection.commit)
connection.commit()
assert not connection.execute_wrappers
assert take_row_count() == 1, "middleware that writes before each request"

saved_wrappers = connection.execute_wrappers[:]
run_request(begin_transaction)
connection.execute_wrappers = saved_wrappers
run_request(insert_row)
assert take_row_count() == 1, "a restored copy of execute_wrappers"

request_finished.connect(begin_in_receiver)
run_request(transaction.atomic(insert_row))
request_finished.disconnect(begin_in_receiver)
connection.commit()
assert take_row_count() == 2, "a receiver's transaction after atomic()"

deny_pragmas()
run_request(begin_transaction)
assertions.assertRaises(OperationalError, connection.commit)
run_request(insert_row)
assert take_row_count() == 1, "an authorizer"

cursors: list[Any] = []
run_request(abandon_beside_cursor)
run_request(insert_row)
cursors.clear()
assert take_row_count() == 1, "an unread cursor"

run_request(lambda: StreamingHttpResponse(abandon_in_body()))
run_request(insert_row)
print(take_row_count())

run_request(begin_transaction)
assertions.assertRaises(OperationalError, transaction.atomic(insert_row))
insert_row()
print(take_row_count())

run_request(begin_transaction)
run_request(insert_row)
print(take_row_count())

deny_pragmas()
run_request(begin_transaction)
insert_row()
print(take_row_count())
