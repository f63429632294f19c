"""A Django application whose pages count its users. POST adds one.

Usage, in this directory, after the migration in settings.py:
gunicorn --preload --workers 1 --threads 8 web:application
"""

import os
import uuid

from django.contrib.auth import get_user_model  # type: ignore
from django.core.signals import request_started  # type: ignore
from django.core.wsgi import get_wsgi_application  # type: ignore
from django.db import DatabaseError, connections  # type: ignore
from django.http import HttpRequest, HttpResponse  # type: ignore
from django.urls import path  # type: ignore


def close_failed_connections(**_: object) -> None:
    """Django takes every SQLite connection for usable, also one whose database another process has taken over."""
    for connection in connections.all():
        if connection.connection is not None:
            try:
                with connection.cursor() as cursor:
                    cursor.execute("PRAGMA picket_check_connection")
            except DatabaseError:
                connection.close()


def count_users(request: HttpRequest) -> HttpResponse:
    users = get_user_model().objects
    if request.method == "POST":
        users.create(username=uuid.uuid4().hex)
    return HttpResponse(str(users.using("reader").count()))


os.environ.setdefault("DJANGO_SETTINGS_MODULE", "settings")
application = get_wsgi_application()
request_started.connect(close_failed_connections)
urlpatterns = [path("users", count_users)]
