// A call from the C glue into Go. call.c sends it, and callbacks.go serves it.
#ifndef PICKET_CALL_H
#define PICKET_CALL_H

#include <stdbool.h>
#include <stdint.h>

#include "abi.h"

typedef enum {
    OP_OPEN,
    OP_COPY_LAST_ERROR,
    OP_CLOSE_DATABASES,
    OP_REFUSE_LOCAL_COMMIT,
    OP_REFUSE_PAGER_LAYOUT,

    // The handle is that of a spill file.
    OP_OPEN_SPILL,
    OP_CLOSE_SPILL,
    OP_READ_SPILL,
    OP_WRITE_SPILL,
    OP_TRUNCATE_SPILL,

    // The handle is that of a main database file.
    OP_CLOSE,
    OP_READ,
    OP_WRITE,
    OP_TRUNCATE,
    OP_GET_SIZE,
    OP_COMMIT,
    OP_CONFIRM_COMMIT,
    OP_CONFIRM_WAL_COMMIT,
    OP_CHECK_SYNCED,
    OP_REVOKE_COMMIT,
    OP_REFUSE_COMMIT,
    OP_REFUSE_ROLLBACK,
    OP_DISCARD_WRITES,
    OP_FAIL_CONNECTION,
    OP_CHECK_FAILURE,
    OP_CHECK_LEASE,
    OP_CHECK_HANDOVER,
    OP_INVALIDATE_CACHE,
    OP_END_TRANSACTION,
    OP_REPORT_READS,
    OP_REPORT_SCAN,
    OP_RUN_PRAGMA,
    OP_REPORT_JOURNAL_OFF,
    OP_OPEN_WAL,
    OP_CLOSE_WAL,
    OP_READ_WAL,
    OP_COUNT_FRAMES,
    OP_WRITE_WAL,
    OP_REFUSE_WAL_WRITE,
    OP_SET_BACKFILLING,
    OP_MAP_INDEX,
    OP_LOCK_INDEX,

    OPERATION_COUNT
} picket_operation;

// The handler of an operation defines which fields it uses.
typedef struct {
    picket_operation operation;
    int argument; // A lock level, a commit mode, flags or a Boolean.
    uintptr_t handle;
    const void *data; // The input.
    const void *frame_header;
    void *output;
    int size; // Of data or output.
    abi_int64 offset;
    bool has_successor; // Another call is about to follow.
} picket_call;

enum { REQUEST_PENDING, REQUEST_AWAITED, REQUEST_COMPLETE };
enum { TEXT_CAPACITY = 4096, PRAGMA_CAPACITY = 16384, MAX_GAP_NANOSECONDS = 200000 };

// A call in progress, on the stack of its thread.
typedef struct picket_request {
    picket_call call;
    struct picket_request *next; // In the queue.
    uint32_t state;              // A futex word.
    bool is_chained; // The thread is likely to send its next request within MAX_GAP_NANOSECONDS.
    int code;
    // Messages for sqlite3_log, whose callback must run on the caller's thread. Each ends in a NUL.
    int log_code, log_size;
    char log[TEXT_CAPACITY];
} picket_request;

// The requests that the host's threads have handed off, and no goroutine has taken.
typedef struct {
    uintptr_t newest_request;
    uint32_t is_polled; // A goroutine will look at newest_request without a notification.
    int32_t busy_count; // The requests being served, plus 1 if the process has a single core.
    int descriptor;     // The eventfd for notifications.
} picket_request_queue;

extern picket_request_queue picket_requests;

// Makes the concatenation of parts this thread's most recent error. Each part ends in a NUL, which
// size includes. With a size of 0, the error of the process applies again.
void picket_set_thread_error(const char *parts, int size) __attribute__((visibility("hidden")));

#endif
