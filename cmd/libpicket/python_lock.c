// SQLite's own mutex cannot serve: Python waits for it with the GIL held.
#define _GNU_SOURCE
#include "python_lock.h"

#include <pthread.h>
#include <semaphore.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/queue.h>
#include <time.h>

#include "python_object.h"

struct lock_request {
    void *connection;
    sqlite3 *handle;
    const char *sql;
    bool is_rolled_back;
    pthread_t thread;
    uint64_t sequence_number;
    sem_t wakeup;
    TAILQ_ENTRY(lock_request) link;
};

// A hash table by connection. The first request for a connection holds its lock.
static TAILQ_HEAD(request_queue, lock_request) queues[1021];
static uint64_t request_count;
static pthread_mutex_t queue_mutex = PTHREAD_MUTEX_INITIALIZER;

static struct request_queue *get_queue(const void *connection) {
    return &queues[(uintptr_t)connection % COUNT(queues)];
}

static void clear_queues(void) {
    for (size_t index = 0; index < COUNT(queues); index++) {
        TAILQ_INIT(&queues[index]);
    }
    pthread_mutex_init(&queue_mutex, NULL);
}

__attribute__((constructor)) static void initialize_queues(void) {
    clear_queues();
    pthread_atfork(NULL, NULL, clear_queues);
}

// These two need queue_mutex, and return NULL if there is no such request.
static lock_request *find_owner(void *connection) {
    lock_request *request = TAILQ_FIRST(get_queue(connection));
    while (request != NULL && request->connection != connection) {
        request = TAILQ_NEXT(request, link);
    }
    return request;
}

static lock_request *find_latest_request(void *connection) {
    lock_request *latest = NULL, *request;
    TAILQ_FOREACH(request, get_queue(connection), link) {
        if (request->connection == connection && pthread_equal(request->thread, pthread_self()) &&
            (latest == NULL || request->sequence_number > latest->sequence_number)) {
            latest = request;
        }
    }
    return latest;
}

uint64_t picket_find_lock_conflict(void *connection) {
    pthread_mutex_lock(&queue_mutex);
    lock_request *owner = find_owner(connection);
    uint64_t sequence_number =
        owner == NULL || pthread_equal(owner->thread, pthread_self()) ? 0 : owner->sequence_number;
    pthread_mutex_unlock(&queue_mutex);
    return sequence_number;
}

enum { POLL_NANOSECONDS = 100000000, NANOSECONDS_PER_SECOND = 1000000000 };

bool picket_wait_for_wakeup(lock_request *request) {
    struct timespec deadline;
    clock_gettime(CLOCK_REALTIME, &deadline);
    deadline.tv_nsec += POLL_NANOSECONDS;
    deadline.tv_sec += deadline.tv_nsec / NANOSECONDS_PER_SECOND;
    deadline.tv_nsec %= NANOSECONDS_PER_SECOND;
    void *thread_state = release_gil();
    bool is_woken = sem_timedwait(&request->wakeup, &deadline) == 0;
    restore_gil(thread_state);
    return is_woken;
}

// Python caches one statement for each text, and the owner may have bound its parameters. The
// caller holds queue_mutex.
static bool shares_statement(lock_request *request, lock_request *owner) {
    for (lock_request *other = owner; other != NULL && request->sql != NULL;
         other = TAILQ_NEXT(other, link)) {
        if (other->connection == request->connection &&
            pthread_equal(other->thread, owner->thread) && other->sql != NULL &&
            strcmp(other->sql, request->sql) == 0) {
            return true;
        }
    }
    return false;
}

// A callback must not wait for the owner, which needs SQLite's mutex to finish. For the same reason
// the owner runs no statement until the callback has returned, so request can go first.
bool picket_overtake_owner(lock_request *request, bool has_unfinished_write) {
    pthread_mutex_lock(&queue_mutex);
    lock_request *owner = find_owner(request->connection);
    bool is_granted = pthread_equal(owner->thread, request->thread);
    if (!is_granted && !has_unfinished_write && !shares_statement(request, owner)) {
        is_granted = true;
        TAILQ_REMOVE(get_queue(request->connection), request, link);
        TAILQ_INSERT_BEFORE(owner, request, link);
    }
    pthread_mutex_unlock(&queue_mutex);
    if (!is_granted) {
        picket_raise_sqlite_error(ABI_BUSY,
                                  "database is locked: another thread's unfinished statement on "
                                  "this connection is waiting for this callback");
    }
    return is_granted;
}

lock_request *picket_request_lock(void *connection, sqlite3 *handle, const char *sql) {
    lock_request *request = malloc(sizeof *request);
    if (request == NULL) {
        CALL_HOST(void *, "PyErr_NoMemory", (void))();
        return NULL;
    }
    *request = (lock_request){
        .connection = connection, .handle = handle, .sql = sql, .thread = pthread_self()};
    sem_init(&request->wakeup, 0, 0);
    pthread_mutex_lock(&queue_mutex);
    request->sequence_number = ++request_count;
    TAILQ_INSERT_TAIL(get_queue(connection), request, link);
    pthread_mutex_unlock(&queue_mutex);
    return request;
}

int picket_unlock_connection(void *connection) {
    pthread_mutex_lock(&queue_mutex);
    lock_request *request = find_latest_request(connection);
    if (request != NULL) {
        TAILQ_REMOVE(get_queue(connection), request, link);
        sem_destroy(&request->wakeup);
    }
    lock_request *owner = find_owner(connection);
    if (owner != NULL && !pthread_equal(owner->thread, pthread_self())) {
        sem_post(&owner->wakeup);
    }
    pthread_mutex_unlock(&queue_mutex);
    int code = request != NULL && request->is_rolled_back ? ABI_IOERR : ABI_OK;
    free(request);
    return code;
}

// Fetches and destructors take no lock, so another thread's cursor can end between the owner's
// write and its picket_complete_commit. The commit of that write then runs in that thread.
void picket_notify_owner_of_rollback(sqlite3 *handle) {
    pthread_mutex_lock(&queue_mutex);
    lock_request *owner = NULL;
    for (size_t index = 0; owner == NULL && index < COUNT(queues); index++) {
        owner = TAILQ_FIRST(&queues[index]);
        while (owner != NULL && owner->handle != handle) {
            owner = TAILQ_NEXT(owner, link);
        }
    }
    if (owner != NULL && !pthread_equal(owner->thread, pthread_self())) {
        owner->is_rolled_back = true;
    }
    pthread_mutex_unlock(&queue_mutex);
}

bool picket_is_outermost_owner(void *connection) {
    pthread_mutex_lock(&queue_mutex);
    lock_request *owner = find_owner(connection);
    bool is_outermost = owner != NULL && owner == find_latest_request(connection);
    pthread_mutex_unlock(&queue_mutex);
    return is_outermost;
}
