"""Runs the SQL of a request on the connection of examples/django, and answers "ok" or "failed".

Usage: django_requests.py ADDRESS
"""

import importlib
import sqlite3
import sys
from contextlib import suppress
from wsgiref.simple_server import make_server

from django.core.handlers.wsgi import WSGIHandler  # type: ignore
from django.db import DatabaseError, connection  # type: ignore
from django.http import HttpRequest, HttpResponse  # type: ignore
from django.urls import path  # type: ignore


def run_statements(request: HttpRequest) -> HttpResponse:
    try:
        for sql in request.GET.getlist("sql[]"):
            with connection.cursor() as cursor:
                (cursor.executescript if ";" in sql else cursor.execute)(sql)
    except (DatabaseError, sqlite3.Error):
        return HttpResponse("failed")
    return HttpResponse("ok")


web = importlib.import_module("web")
web.urlpatterns.append(path("", run_statements))
host, port = sys.argv[1].split(":")
with suppress(KeyboardInterrupt):
    make_server(host, int(port), WSGIHandler()).serve_forever()
