// A call from the glue to the engine. Package engineabi describes the operations.
#ifndef PICKET_CALL_H
#define PICKET_CALL_H

#include "cache.h"
#include "engine.h"

// The addresses, in this process, of the memory that a main database file shares with the engine.
// This has the layout of engine.SharedMemory. journal/handoff.md has the measurements.
typedef struct {
    picket_file_state *file;
    picket_database_state *database;
    picket_lock_table *locks;
    const picket_cache_index *cache;
} picket_shared_memory;

typedef struct picket_channel picket_channel; // See agent.h.

// The arguments of a call. The first six go into its picket_message.
typedef struct {
    int operation, argument;
    uint32_t handle;
    int size;
    abi_int64 offset;
    picket_frame_header frame;
    const void *payload; // The engine writes it for a read.
    void *queue;
    int queue_capacity;
    abi_int64 *result;            // Unless it is NULL, it is set after a success.
    picket_shared_memory *memory; // Likewise, for OP_OPEN.
    char **cause;                 // Unless it is NULL, a copy of the logged error replaces it.
    bool has_successor;           // Another call is about to follow.
    bool passes_lock;             // Another connection continues in place of this thread.
    picket_channel *channel;      // NULL for the engine in this process.
} picket_call;

enum { REQUEST_PENDING, REQUEST_AWAITED, REQUEST_COMPLETE };
enum { MAX_GAP_NANOSECONDS = 200000, DISPATCHER_COUNT = 4 };

// A call in progress, on the stack of its thread.
typedef struct picket_request {
    picket_message message;
    const void *payload;
    void *queue;
    int queue_capacity;
    struct picket_request *next; // In the picket_request_queue.
    uint32_t state;              // A futex word.
    bool is_chained; // The thread is likely to send its next request within MAX_GAP_NANOSECONDS.
    int code;
    picket_shared_memory memory;
    // Messages for sqlite3_log, whose callback must run on the caller's thread. Each ends in a NUL.
    int log_size;
    char log[TEXT_CAPACITY];
} picket_request;

// The requests that the host's threads have handed off, and no goroutine has taken.
typedef struct {
    uintptr_t newest_request;
    uint32_t is_polled; // A goroutine will look at newest_request without a notification.
    int32_t busy_count; // The requests being served, plus 1 if the process has a single core.
    bool is_enabled;
    // A futex word for each dispatcher. Whoever clears it wakes that dispatcher.
    uint32_t is_sleeping[DISPATCHER_COUNT];
} picket_request_queue;

extern picket_request_queue picket_requests;

// Makes the concatenation of parts this thread's most recent error. Each part ends in a NUL, which
// size includes. With a size of 0, the error of the process applies again.
void picket_set_thread_error(const char *parts, int size) __attribute__((visibility("hidden")));

#endif
