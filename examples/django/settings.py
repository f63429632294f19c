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

DATABASES = {"default": {"ENGINE": "django.db.backends.sqlite3", "NAME": "file:site?vfs=picket"}}
INSTALLED_APPS = [f"django.contrib.{name}" for name in ("auth", "contenttypes", "flatpages", "sessions", "sites")]
SECRET_KEY = "example"
