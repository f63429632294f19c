"""Runs the SQL of a request on the connection of examples/django, and answers "ok" or "failed".

The statement SUBREQUEST calls the application itself instead.

Usage: django_requests.py ADDRESS
"""

import importlib
import sqlite3
import sys
from contextlib import suppress
from wsgiref.simple_server import make_server

from django.core.handlers.wsgi import WSGIHandler  # type: ignore
from django.db import DatabaseError, close_old_connections, connection  # type: ignore
from django.http import HttpRequest, HttpResponse  # type: ignore
from django.urls import path  # type: ignore


def run_statements(request: HttpRequest) -> HttpResponse:
    try:
        for sql in request.GET.getlist("sql[]"):
            close_old_connections()  # A helper can call it within a transaction.
            if sql == "SUBREQUEST":
                environment = {**request.environ, "QUERY_STRING": ""}
                response = application(environment, lambda *_: None)
                response.close()
                response.close()
                continue
            with connection.cursor() as cursor:
                (cursor.executescript if ";" in sql else cursor.execute)(sql)
    except (DatabaseError, sqlite3.Error):
        return HttpResponse("failed")
    return HttpResponse("ok")


class Application(WSGIHandler):  # type: ignore
    """Stands for a program's own subclass."""


web = importlib.import_module("web")
web.urlpatterns.append(path("", run_statements))
application = Application()
host, port = sys.argv[1].split(":")
with suppress(KeyboardInterrupt):
    make_server(host, int(port), application).serve_forever()
