// Releases a write lock for which two connections sleep in their busy handlers. Fails unless each
// gets that lock, and at most one has it at a time. Each step waits for an event without a timeout.
//
// Usage: two_waiters EXTENSION_PATH URI SETUP
#include <limits.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <unistd.h>

#include "connection.h"

// SQLite's busy handler then sleeps for 25 ms or more.
enum { WAITER_COUNT = 2, INITIAL_SLEEP_COUNT = 7, POLL_MICROSECONDS = 1000 };

typedef struct {
    sqlite3 *connection;
    pthread_t thread;
    atomic_int sleep_count;
    atomic_bool has_begun;
} lock_waiter;

static lock_waiter waiters[WAITER_COUNT];
static __thread lock_waiter *current_waiter;
static atomic_int owner_count;
static int (*original_sleep)(sqlite3_vfs *, int);

static int count_sleep(sqlite3_vfs *vfs, int microseconds) {
    if (current_waiter != NULL) {
        current_waiter->sleep_count++;
    }
    return original_sleep(vfs, microseconds);
}

static void wait_for_sleeps(lock_waiter *waiter, int sleep_count) {
    while (waiter->sleep_count < sleep_count && !waiter->has_begun) {
        usleep(POLL_MICROSECONDS);
    }
}

static void *run_waiter(void *waiter) {
    current_waiter = waiter;
    lock_waiter *other = &waiters[current_waiter == waiters];
    expect_result(current_waiter->connection, "BEGIN IMMEDIATE", SQLITE_OK);
    expect_equal("owner_count", ++owner_count, 1);
    current_waiter->has_begun = true;
    wait_for_sleeps(other, other->sleep_count + 2); // An attempt lies between two sleeps.
    owner_count--;
    expect_result(current_waiter->connection, "ROLLBACK", SQLITE_OK);
    return NULL;
}

int main(int argument_count, char **arguments) {
    load_extension(arguments[1]);
    sqlite3 *writer = open_database(arguments[2], NULL);
    expect_result(writer, arguments[3], SQLITE_OK);
    for (lock_waiter *waiter = waiters; waiter < waiters + WAITER_COUNT; waiter++) {
        waiter->connection = open_database(arguments[2], NULL);
        expect_result(waiter->connection, "SELECT * FROM sqlite_schema", SQLITE_OK);
        sqlite3_busy_timeout(waiter->connection, INT_MAX);
    }
    sqlite3_vfs *vfs = sqlite3_vfs_find("picket");
    original_sleep = vfs->xSleep;
    vfs->xSleep = count_sleep;

    expect_result(writer, "BEGIN EXCLUSIVE", SQLITE_OK);
    owner_count++;
    for (lock_waiter *waiter = waiters; waiter < waiters + WAITER_COUNT; waiter++) {
        expect_equal("pthread_create", pthread_create(&waiter->thread, NULL, run_waiter, waiter),
                     0);
        wait_for_sleeps(waiter, INITIAL_SLEEP_COUNT);
    }
    owner_count--;
    expect_result(writer, "ROLLBACK", SQLITE_OK);
    for (lock_waiter *waiter = waiters; waiter < waiters + WAITER_COUNT; waiter++) {
        expect_equal("pthread_join", pthread_join(waiter->thread, NULL), 0);
    }
    return 0;
}
