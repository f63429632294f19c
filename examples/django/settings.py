"""Django settings for a Picket database.

Usage, in this directory, with PICKET_CONFIG and PICKET_EXTENSION (the path of libpicket.so) set:
python3 -m django migrate --settings settings
"""

import os
import sqlite3
from contextlib import closing

with closing(sqlite3.connect(":memory:")) as loader:
    loader.enable_load_extension(True)
    loader.load_extension(os.environ["PICKET_EXTENSION"])

# Without CONN_MAX_AGE, each request would take the lease and release it.
SQLITE_SETTINGS: dict[str, object] = {"ENGINE": "django.db.backends.sqlite3", "CONN_MAX_AGE": None}
DATABASES: dict[str, dict[str, object]] = {
    "default": {**SQLITE_SETTINGS, "NAME": os.environ.get("DATABASE_URI", "file:site?vfs=picket")},
    "reader": {**SQLITE_SETTINGS, "NAME": "file:site?vfs=picket&mode=ro"},
}
INSTALLED_APPS = [f"django.contrib.{name}" for name in ("auth", "contenttypes", "flatpages", "sessions", "sites")]
ROOT_URLCONF = "web"
ALLOWED_HOSTS = ["localhost"]
SECRET_KEY = "example"
