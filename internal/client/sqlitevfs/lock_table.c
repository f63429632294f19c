// SQLite's locks among the connections to one database, in its picket_lock_table.
//
// A refused lock returns SQLITE_BUSY at once. If SQLite's busy handler then sleeps, that sleep
// becomes a wait in the engine's lock queue.
#include <sys/param.h>

#include "agent.h"

// The last lock of this thread, if that was refused. An xSleep names no file.
static __thread struct {
    picket_channel *channel;
    uint32_t handle;
    uint8_t level;
    bool has_slept; // For the write lock of that file, which has not asked for the exclusive lock
                    // since.
} refused_lock;

// The engine takes a sleep of 1 ms for the first one of a statement.
enum { CONTINUED_SLEEP_MICROSECONDS = 1001 };

int picket_refuse_lock(const picket_file *file, int level) {
    refused_lock.has_slept = false;
    refused_lock.handle = file->handle;
    refused_lock.channel = file->channel;
    // The retry of a write can be refused its shared lock already.
    refused_lock.level = MAX(level, file->retried_level);
    if (level != ABI_LOCK_EXCLUSIVE) {
        STORE(file->state->claims.refused_level, refused_lock.level);
    }
    return ABI_BUSY;
}

static bool call_wait(picket_vfs *vfs, picket_channel *channel, uint32_t handle, int level,
                      int microseconds) {
    if (channel != NULL && !picket_set_waiting(channel, true)) {
        return false;
    }
    int code = CALL_ENGINE(vfs, OP_WAIT_FOR_LOCK, .argument = level, .handle = handle,
                           .channel = channel, .offset = microseconds);
    if (channel != NULL) {
        picket_set_waiting(channel, false);
    }
    return code == ABI_OK;
}

// Returns false to leave the sleep to the caller.
bool picket_wait_for_lock(picket_vfs *vfs, int microseconds) {
    int level = refused_lock.level;
    refused_lock.level = ABI_LOCK_NONE;
    refused_lock.has_slept =
        level == ABI_LOCK_RESERVED && microseconds >= CONTINUED_SLEEP_MICROSECONDS;
    return level != ABI_LOCK_NONE && !picket_is_inherited(vfs) && microseconds >= 0 &&
           call_wait(vfs, refused_lock.channel, refused_lock.handle, level, microseconds);
}

// Precedes a transaction. A connection that retries without this VFS's xSleep would never find the
// lock free while others queue: one with its own busy handler or retry loop, or with a local main
// database. So if those have overtaken it, it queues now.
void picket_wait_before_retry(picket_file *file) {
    uint32_t grant_count = LOAD(file->shared->queue.writer_grant_count);
    if ((file->retried_level = LOAD(file->state->claims.refused_level)) == ABI_LOCK_NONE) {
        file->writer_grant_count = grant_count;
        return;
    }
    STORE(file->state->claims.refused_level, ABI_LOCK_NONE);
    if (file->writer_grant_count != grant_count && LOAD(file->shared->queue.next_writer) != 0) {
        call_wait(file->vfs, file->channel, file->handle, file->retried_level, 0);
    }
}

static void pass_lock(picket_file *file) {
    if (LOAD(file->shared->queue.length) != 0) {
        (void)CALL_ENGINE(file->vfs, OP_PASS_LOCK, .handle = file->handle, .channel = file->channel,
                          .has_successor = true);
    }
}

static uint32_t encode_lock(const picket_file *file, int level) {
    return file->state->holder * HOLDER_UNIT + level;
}

// Precedes each attempt to take a lock, and follows a release. See engine/lock_repair.go.
static void claim_level(picket_file *file, int level) {
    uint32_t *claim = &file->state->claims.held_level;
    __atomic_store_n(claim, (*claim / HOLDER_UNIT + 1) * HOLDER_UNIT + level, __ATOMIC_RELEASE);
}

// The engine may have passed the lock on, for a pending commit or from a stopped process.
static bool replace_own_lock(const picket_file *file, uint32_t *lock_word, uint32_t replacement) {
    uint32_t lock = LOAD(*lock_word);
    return lock != 0 && lock / HOLDER_UNIT == file->state->holder &&
           COMPARE_AND_SWAP(*lock_word, &lock, replacement);
}

int picket_reserve_lock(picket_file *file, uint32_t *lock_word) {
    refused_lock.level = ABI_LOCK_NONE;
    claim_level(file, MAX(file->held_level,
                          lock_word == &file->locks->writer ? ABI_LOCK_RESERVED : ABI_LOCK_NONE));
    uint32_t reserved = encode_lock(file, ABI_LOCK_RESERVED);
    uint32_t next_writer = LOAD(file->shared->queue.next_writer);
    return (next_writer == 0 || next_writer == reserved) &&
                   COMPARE_AND_SWAP(*lock_word, &(uint32_t){0}, reserved)
               ? ABI_OK
               : picket_refuse_lock(file, ABI_LOCK_RESERVED);
}

void picket_release_lock(picket_file *file, uint32_t *lock_word) {
    if (replace_own_lock(file, lock_word, 0)) {
        pass_lock(file);
    }
}

// Follows a transaction, which may not have needed the lock for which picket_wait_before_retry has
// waited.
void picket_return_unused_grant(picket_file *file) {
    if (file->retried_level != ABI_LOCK_NONE &&
        LOAD(file->shared->queue.next_writer) == encode_lock(file, ABI_LOCK_RESERVED)) {
        pass_lock(file);
    }
}

static uint64_t *get_holder_word(const picket_file *file, uint64_t *holders) {
    return &holders[file->state->holder % MAX_HOLDER_COUNT / HOLDERS_PER_WORD];
}

static uint64_t get_holder_bit(const picket_file *file) {
    return UINT64_C(1) << file->state->holder % HOLDERS_PER_WORD;
}

static bool has_other_holder(const picket_file *file, uint64_t *holders) {
    uint32_t holder_count = LOAD(file->shared->holder_count);
    for (uint64_t *word = holders; (word - holders) * HOLDERS_PER_WORD < holder_count; word++) {
        if (LOAD(*word) & ~(word == get_holder_word(file, holders) ? get_holder_bit(file) : 0)) {
            return true;
        }
    }
    return false;
}

static bool is_granted_reader(const picket_file *file) {
    return LOAD(*get_holder_word(file, file->shared->queue.granted_readers)) & get_holder_bit(file);
}

// A pending writer waits for the readers that were granted their lock before it.
static bool is_reader_blocked(const picket_file *file) {
    int writer_level = LOAD(file->locks->writer) % HOLDER_UNIT;
    return writer_level > ABI_LOCK_PENDING ||
           (writer_level == ABI_LOCK_PENDING && !is_granted_reader(file));
}

// Any level above ABI_LOCK_SHARED requires that file has reserved the writer's lock word.
void picket_set_held_level(picket_file *file, int level) {
    picket_lock_table *locks = file->locks;
    claim_level(file, MAX(level, file->held_level));
    if (level > ABI_LOCK_SHARED) {
        replace_own_lock(file, &locks->writer, encode_lock(file, level));
    } else if (file->held_level > ABI_LOCK_SHARED) {
        picket_release_lock(file, &locks->writer);
    }
    uint64_t *reader_word = get_holder_word(file, locks->readers);
    if (level == ABI_LOCK_NONE) {
        __atomic_fetch_and(reader_word, ~get_holder_bit(file), __ATOMIC_SEQ_CST);
        if (LOAD(locks->writer) % HOLDER_UNIT >= ABI_LOCK_PENDING || is_granted_reader(file)) {
            pass_lock(file);
        }
    } else if (file->held_level == ABI_LOCK_NONE) {
        __atomic_fetch_or(reader_word, get_holder_bit(file), __ATOMIC_SEQ_CST);
    }
    claim_level(file, file->held_level = level);
}

// A reader and a writer each announce their lock before they check for the other. The first checks
// only keep a request that cannot succeed from disturbing others.
static int hold_shared_level(picket_file *file) {
    if (!is_reader_blocked(file)) {
        picket_set_held_level(file, ABI_LOCK_SHARED);
        if (!is_reader_blocked(file)) {
            return ABI_OK;
        }
        picket_set_held_level(file, ABI_LOCK_NONE);
    }
    return picket_refuse_lock(file, ABI_LOCK_SHARED);
}

// A writer whose request fails keeps ABI_LOCK_PENDING.
static int hold_exclusive_level(picket_file *file) {
    picket_lock_table *locks = file->locks;
    bool is_writer = file->held_level > ABI_LOCK_SHARED;
    if (!has_other_holder(file, locks->readers) &&
        !has_other_holder(file, file->shared->queue.granted_readers) &&
        (is_writer || picket_reserve_lock(file, &locks->writer) == ABI_OK)) {
        picket_set_held_level(file, ABI_LOCK_EXCLUSIVE);
        if (!has_other_holder(file, locks->readers)) {
            return ABI_OK;
        }
    }
    picket_set_held_level(file, is_writer ? ABI_LOCK_PENDING : ABI_LOCK_SHARED);
    return is_writer ? picket_refuse_lock(file, ABI_LOCK_EXCLUSIVE) : ABI_BUSY;
}

// SQLite has counted all of the sleep that the grant of the write lock has ended, and its busy
// handler may have no further one. The engine adds the unused time to this wait.
static int await_exclusive_level(picket_file *file) {
    bool has_unused_sleep = refused_lock.has_slept && file->held_level > ABI_LOCK_SHARED &&
                            refused_lock.handle == file->handle &&
                            refused_lock.channel == file->channel;
    refused_lock.has_slept = false;
    int code = hold_exclusive_level(file);
    if (has_unused_sleep && picket_wait_for_lock(file->vfs, CONTINUED_SLEEP_MICROSECONDS)) {
        code = hold_exclusive_level(file);
    }
    return code;
}

// A level above ABI_LOCK_SHARED requires that one.
int picket_hold_level(picket_file *file, int level) {
    refused_lock.level = ABI_LOCK_NONE;
    if (level <= file->held_level) {
        return ABI_OK;
    }
    if (level != ABI_LOCK_RESERVED) {
        return level == ABI_LOCK_SHARED ? hold_shared_level(file) : await_exclusive_level(file);
    }
    int code = picket_reserve_lock(file, &file->locks->writer);
    if (code == ABI_OK) {
        file->held_level = level;
    }
    return code;
}
