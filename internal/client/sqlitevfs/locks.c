// The xLock and xUnlock: SQLite's locks among the connections to one database, in its
// picket_lock_table.
#include <stddef.h>
#include <sys/param.h>

#include "glue.h"
#include "serialize.h"

enum { WORD_BIT_COUNT = 64 };

static uint32_t encode_lock(const picket_file *file, int level) {
    return file->state->holder * HOLDER_UNIT + level;
}

int picket_reserve_lock(picket_file *file, uint32_t *lock_word) {
    uint32_t reserved = encode_lock(file, ABI_LOCK_RESERVED);
    return COMPARE_AND_SWAP(*lock_word, &(uint32_t){0}, reserved) ? ABI_OK : ABI_BUSY;
}

static uint64_t *get_reader_word(const picket_file *file) {
    return &file->shared->locks.readers[file->state->holder / WORD_BIT_COUNT];
}

static uint64_t get_reader_bit(const picket_file *file) {
    return UINT64_C(1) << file->state->holder % WORD_BIT_COUNT;
}

static bool has_other_readers(const picket_file *file) {
    picket_lock_table *locks = &file->shared->locks;
    for (uint32_t index = 0; index * WORD_BIT_COUNT < LOAD(locks->holder_count); index++) {
        uint64_t *word = &locks->readers[index];
        if (LOAD(*word) != (word == get_reader_word(file) ? get_reader_bit(file) : 0)) {
            return true;
        }
    }
    return false;
}

static bool has_pending_writer(const picket_file *file) {
    return LOAD(file->shared->locks.writer) % HOLDER_UNIT >= ABI_LOCK_PENDING;
}

// Any level above ABI_LOCK_SHARED requires that file has reserved the writer's lock word.
static void set_held_level(picket_file *file, int level) {
    if (level > ABI_LOCK_SHARED || file->held_level > ABI_LOCK_SHARED) {
        STORE(file->shared->locks.writer, level > ABI_LOCK_SHARED ? encode_lock(file, level) : 0);
    }
    if (level == ABI_LOCK_NONE) {
        __atomic_fetch_and(get_reader_word(file), ~get_reader_bit(file), __ATOMIC_SEQ_CST);
    } else if (file->held_level == ABI_LOCK_NONE) {
        __atomic_fetch_or(get_reader_word(file), get_reader_bit(file), __ATOMIC_SEQ_CST);
    }
    file->held_level = level;
}

// A reader and a writer each announce their lock before they check for the other. The first checks
// only keep a request that cannot succeed from disturbing others.
static int hold_shared_level(picket_file *file) {
    if (!has_pending_writer(file)) {
        set_held_level(file, ABI_LOCK_SHARED);
        if (!has_pending_writer(file)) {
            return ABI_OK;
        }
        set_held_level(file, ABI_LOCK_NONE);
    }
    return ABI_BUSY;
}

// A level above ABI_LOCK_SHARED requires that one. A writer whose request for ABI_LOCK_EXCLUSIVE
// fails keeps ABI_LOCK_PENDING.
int picket_hold_level(picket_file *file, int level) {
    if (level <= file->held_level) {
        return ABI_OK;
    }
    if (level == ABI_LOCK_SHARED) {
        return hold_shared_level(file);
    }
    int previous_level = file->held_level;
    if (previous_level <= ABI_LOCK_SHARED &&
        ((level > ABI_LOCK_RESERVED && has_other_readers(file)) ||
         picket_reserve_lock(file, &file->shared->locks.writer) != ABI_OK)) {
        return ABI_BUSY;
    }
    set_held_level(file, level);
    if (level == ABI_LOCK_RESERVED || !has_other_readers(file)) {
        return ABI_OK;
    }
    set_held_level(file, previous_level <= ABI_LOCK_SHARED ? previous_level : ABI_LOCK_PENDING);
    return ABI_BUSY;
}

// Releases what exclusive mode has kept, once that mode has ended.
void picket_release_unused_levels(picket_file *file) {
    if (!file->is_exclusive && file->held_level > file->state->claims.level) {
        set_held_level(file, file->state->claims.level);
    }
}

// Precedes the first lock of a transaction.
int picket_start_transaction(picket_file *file) {
    int code = picket_suspend_exclusive_mode(file);
    return code == ABI_OK && (file->state->is_reader || !picket_has_lease(file))
               ? CALL_FILE(file, OP_START_TRANSACTION)
               : code;
}

// Follows the first lock of a transaction, which a handover in progress may have missed.
int picket_check_handover(picket_file *file) {
    return LOAD(file->shared->status) & (STATUS_HANDOVER | STATUS_FAILED)
               ? CALL_FILE(file, OP_CHECK_HANDOVER)
               : ABI_OK;
}

// Follows the grant of a lock above previous_level, and may refuse it.
static int check_new_level(picket_file *file, int previous_level) {
    picket_database_state *database = file->shared;
    if (file->wal != NULL) {
        return ABI_OK;
    }
    if (previous_level == ABI_LOCK_SHARED) { // See openWAL in the engine.
        return LOAD(database->wal_open_count) == file->wal_close_count ? ABI_OK : ABI_BUSY;
    }
    // A commit in WAL mode leaves the change counter, by which SQLite validates its page cache.
    uint32_t close_count = LOAD(database->wal_close_count);
    if (previous_level != ABI_LOCK_NONE || close_count == file->wal_close_count) {
        return ABI_OK;
    }
    file->wal_close_count = close_count;
    return CALL_FILE(file, OP_INVALIDATE_CACHE);
}

static int raise_level(picket_file *file, int level) {
    int previous_level = file->state->claims.level, previous_held_level = file->held_level;
    int code = picket_hold_level(file, level);
    if (code != ABI_OK) {
        return code;
    }
    STORE(file->state->claims.level, level);
    code = previous_level == ABI_LOCK_NONE ? picket_check_handover(file) : ABI_OK;
    if (code == ABI_OK) {
        code = check_new_level(file, previous_level);
    }
    if (code == ABI_OK && previous_level == ABI_LOCK_SHARED && file->wal == NULL) {
        code = picket_guard_local_files(file);
    }
    if (code != ABI_OK) {
        STORE(file->state->claims.level, previous_level);
        set_held_level(file, previous_held_level);
    }
    return code;
}

int picket_lock_database(abi_file *base, int level) {
    picket_file *file = (picket_file *)base;
    int code = picket_is_forked(file->vfs) ? ABI_IOERR : ABI_OK;
    if (code == ABI_OK && level == ABI_LOCK_SHARED) {
        code = picket_start_transaction(file);
    } else if (code == ABI_OK && picket_reclaim_exclusive_mode(file) && file->wal != NULL) {
        code = picket_restart_statement(file); // SQLite would stop locking the WAL index.
    }
    return code == ABI_OK && level > file->state->claims.level ? raise_level(file, level) : code;
}

int picket_unlock_database(abi_file *base, int level) {
    picket_file *file = (picket_file *)base;
    picket_file_state *state = file->state;
    if (picket_is_forked(file->vfs)) {
        return ABI_IOERR;
    }
    if (file->wal == NULL && state->claims.level > ABI_LOCK_SHARED) {
        picket_end_writing(file);
    }
    picket_drop_page_copy(file);
    int code = state->has_transaction || state->has_unsynced_pages || state->is_reader ||
                       state->needs_engine
                   ? CALL_FILE(file, OP_END_TRANSACTION, .argument = level == ABI_LOCK_SHARED)
                   : ABI_OK;
    STORE(state->claims.level, MIN(level, state->claims.level));
    picket_release_unused_levels(file);
    if (level == ABI_LOCK_NONE) {
        picket_resume_exclusive_mode(file);
        picket_reset_virtual_tables(file);
    }
    return code;
}

int picket_check_reserved_lock(abi_file *base, int *is_reserved) {
    *is_reserved = LOAD(((picket_file *)base)->shared->locks.writer) != 0;
    return ABI_OK;
}
