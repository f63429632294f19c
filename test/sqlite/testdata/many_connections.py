"""Prints the CPU time of an INSERT in nanoseconds, while other threads are within execute or close.

Usage: many_connections.py EXTENSION_PATH THREAD_COUNT INSERT_COUNT
All databases are in memory, so that the wrappers' cost is visible.
"""

import sqlite3
import sys
import threading
import time

extension_path, thread_count, insert_count = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
barrier = threading.Barrier(2 * thread_count + 1)


def wait_for_measurement() -> int:
    barrier.wait()
    return barrier.wait()


class BlockingDestructor:
    def __call__(self) -> None:
        pass

    def __del__(self) -> None:
        wait_for_measurement()


def block_in_execute() -> None:
    other = sqlite3.connect(":memory:")
    other.create_function("wait_for_measurement", 0, wait_for_measurement)
    other.execute("CREATE TABLE item AS SELECT wait_for_measurement()")


def block_in_close() -> None:
    other = sqlite3.connect(":memory:")
    other.create_function("unused", 0, BlockingDestructor())
    other.close()


connection = sqlite3.connect(":memory:", isolation_level=None)
connection.enable_load_extension(True)
connection.load_extension(extension_path)
connection.execute("CREATE TABLE item(value)")
for target in [block_in_execute, block_in_close] * thread_count:
    threading.Thread(target=target).start()
barrier.wait()
start_time = time.thread_time_ns()
for _ in range(insert_count):
    connection.execute("INSERT INTO item VALUES (1)")
print((time.thread_time_ns() - start_time) / insert_count)
barrier.wait()
