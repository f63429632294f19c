"""Scenarios for a host at the limits of its process. Usage: limits.py EXTENSION_PATH SCENARIO"""

import contextlib
import os
import resource
import signal
import sqlite3
import sys
import time

EXTENSION_PATH, SCENARIO = sys.argv[1:]
URI = f"file:{SCENARIO}?vfs=picket"


def load_extension() -> sqlite3.Connection:
    loader = sqlite3.connect(":memory:")
    loader.enable_load_extension(True)
    loader.load_extension(EXTENSION_PATH)
    return loader


def continue_in_child() -> None:
    if os.fork() != 0:
        sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))


def open_after_descriptor_shortage() -> None:
    load_extension()
    continue_in_child()
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (3, limits[1]))
    with contextlib.suppress(sqlite3.OperationalError):
        sqlite3.connect(URI, uri=True)
        raise AssertionError("the open succeeded without a free descriptor")
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    sqlite3.connect(URI, uri=True).close()


def close_descriptors_after_load() -> None:
    signal.alarm(60)  # The default action ends a process that hangs.
    load_extension()
    os.closerange(3, 1024)
    descriptors = [os.open(f"{index}.txt", os.O_WRONLY | os.O_CREAT) for index in range(8)]
    sqlite3.connect(URI, uri=True).execute("CREATE TABLE item(value)")
    assert all(os.fstat(descriptor).st_size == 0 for descriptor in descriptors)


def start_after_descriptor_shortage() -> None:
    loader = load_extension()
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (3, limits[1]))
    with contextlib.suppress(sqlite3.OperationalError):
        sqlite3.connect(URI, uri=True)
    assert "RLIMIT_NOFILE" in loader.execute("SELECT picket_last_error()").fetchone()[0]
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    sqlite3.connect(URI, uri=True).close()


def start_with_few_descriptors() -> None:
    load_extension()
    resource.setrlimit(resource.RLIMIT_NOFILE, (128, 128))  # The runtime would raise a lower soft limit.
    descriptors = []
    with contextlib.suppress(OSError):
        while True:
            descriptors.append(os.dup(0))
    for descriptor in descriptors[:10]:
        os.close(descriptor)
        with contextlib.suppress(sqlite3.OperationalError):
            sqlite3.connect(URI, uri=True).close()
    os.closerange(descriptors[40], descriptors[-1])
    time.sleep(1)  # A failed address is not dialed again at once.
    sqlite3.connect(URI, uri=True).close()


def open_in_each_generation() -> None:
    loader = load_extension()
    for generation in range(20):
        continue_in_child()
        try:
            sqlite3.connect(URI, uri=True).close()
        except sqlite3.OperationalError as error:
            raise AssertionError(generation, loader.execute("SELECT picket_last_error()").fetchone()) from error


def open_readers_until_refused() -> None:
    resource.setrlimit(resource.RLIMIT_AS, (2_000_000_000, 2_000_000_000))
    loader = load_extension()
    owner = sqlite3.connect(URI, uri=True, isolation_level=None)
    owner.execute("CREATE TABLE item(value)")
    readers = []
    try:
        for index in range(1000):
            if index % 20 == 0:  # Each reader copies the commits above the checkpoint.
                owner.executescript("DELETE FROM item;" + "INSERT INTO item VALUES (randomblob(400000));" * 3)
            readers.append(sqlite3.connect(URI + "&mode=ro", uri=True))
            assert readers[-1].execute("SELECT count(*) FROM item").fetchall() == [(3,)]
    except sqlite3.OperationalError:
        assert "RLIMIT_AS" in loader.execute("SELECT picket_last_error()").fetchone()[0]
    assert len(readers) >= 10, len(readers)
    for reader in readers[1:]:
        reader.close()
    assert readers[0].execute("SELECT count(*) FROM item").fetchall() == [(3,)]


def open_in_parent_and_child_under_address_limit(size: int = 2_000_000_000) -> None:
    resource.setrlimit(resource.RLIMIT_AS, (size, size))
    loader = load_extension()
    sqlite3.connect(URI, uri=True).close()
    continue_in_child()
    try:
        sqlite3.connect(URI, uri=True).close()
    except sqlite3.OperationalError:
        print(loader.execute("SELECT picket_last_error()").fetchone()[0])


def open_in_parent_and_child_under_larger_limit() -> None:
    """The limit is too low for the reservations of two runtimes."""
    open_in_parent_and_child_under_address_limit(2_800_000_000)


globals()[SCENARIO]()
