"""A Django application whose pages count its users. POST adds one.

Usage, in this directory, after the migration in settings.py:
gunicorn --preload --workers 1 --threads 8 web:application
"""

import os
import uuid

from django.contrib.auth import get_user_model  # type: ignore
from django.core.wsgi import get_wsgi_application  # type: ignore
from django.http import HttpRequest, HttpResponse  # type: ignore
from django.urls import path  # type: ignore


def count_users(request: HttpRequest) -> HttpResponse:
    users = get_user_model().objects
    if request.method == "POST":
        users.create(username=uuid.uuid4().hex)
    return HttpResponse(str(users.using("reader").count()))


os.environ.setdefault("DJANGO_SETTINGS_MODULE", "settings")
application = get_wsgi_application()
urlpatterns = [path("users", count_users)]
