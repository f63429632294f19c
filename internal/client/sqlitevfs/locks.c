// SQLite's locks among the connections of this process to one database.
#include <stddef.h>
#include <sys/param.h>

#include "glue.h"
#include "serialize.h"

// picket_database_state.locks holds the level of the one connection above ABI_LOCK_SHARED, plus
// READER for each connection at that level or above.
enum { READER = 8 };
enum { FRAME_COUNT_INDEX = 4 }; // Of mxFrame, in the WAL index.

// Returns the level that a request from current obtains. A failed request for ABI_LOCK_EXCLUSIVE
// can obtain ABI_LOCK_PENDING.
static int grant_level(uint32_t locks, int current, int requested) {
    int writer_level = locks % READER;
    if (requested < current) {
        return requested;
    }
    if (requested == ABI_LOCK_SHARED) {
        return writer_level >= ABI_LOCK_PENDING ? current : requested;
    }
    if (current <= ABI_LOCK_SHARED && writer_level != ABI_LOCK_NONE) {
        return current;
    }
    if (requested == ABI_LOCK_EXCLUSIVE && locks / READER > (current != ABI_LOCK_NONE)) {
        return current <= ABI_LOCK_SHARED ? current : ABI_LOCK_PENDING;
    }
    return requested;
}

static uint32_t encode_level(int level) {
    return (level >= ABI_LOCK_SHARED ? READER : 0) + (level > ABI_LOCK_SHARED ? level : 0);
}

static int change_held_level(picket_file *file, int requested) {
    picket_database_state *database = file->state->database;
    uint32_t locks = LOAD(database->locks);
    int level;
    do {
        level = grant_level(locks, file->held_level, requested);
    } while (!COMPARE_AND_SWAP(database->locks, &locks,
                               locks - encode_level(file->held_level) + encode_level(level)));
    file->held_level = level;
    return level == requested ? ABI_OK : ABI_BUSY;
}

static int hold_level(picket_file *file, int level) {
    return level > file->held_level ? change_held_level(file, level) : ABI_OK;
}

// Releases what exclusive mode has kept, once that mode has ended.
static void release_unused_levels(picket_file *file) {
    if (!file->is_exclusive && file->held_level > file->state->level) {
        change_held_level(file, file->state->level);
    }
}

static void set_level(picket_file_state *state, int level) {
    int difference = (level != ABI_LOCK_NONE) - (state->level != ABI_LOCK_NONE);
    if (difference != 0) {
        __atomic_fetch_add(&state->database->active_count, difference, __ATOMIC_SEQ_CST);
    }
    state->level = level;
}

// To leave WAL mode, SQLite changes page 1 in a rollback mode, under a lock that does not exclude
// commits in WAL mode. So a WAL is not opened beside a reserved lock, and that lock is refused if a
// WAL has been open since the shared lock. Each side announces itself before it checks the other.
int picket_add_wal_user(picket_file *file) {
    if (file->is_exclusive && hold_level(file, ABI_LOCK_EXCLUSIVE) != ABI_OK) {
        return ABI_BUSY;
    }
    picket_database_state *database = file->state->database;
    __atomic_fetch_add(&database->wal_open_count, 1, __ATOMIC_SEQ_CST);
    if (file->held_level <= ABI_LOCK_SHARED && LOAD(database->locks) % READER != ABI_LOCK_NONE) {
        picket_remove_wal_user(file);
        return ABI_BUSY;
    }
    return ABI_OK;
}

// Returns the new wal_close_count.
uint32_t picket_remove_wal_user(picket_file *file) {
    return __atomic_add_fetch(&file->state->database->wal_close_count, 1, __ATOMIC_SEQ_CST);
}

// Follows the first lock of a transaction, which a handover in progress may have missed.
static int check_handover(picket_file *file) {
    return LOAD(file->state->database->status) & (STATUS_HANDOVER | STATUS_FAILED)
               ? CALL_FILE(file, OP_CHECK_HANDOVER)
               : ABI_OK;
}

// Follows the grant of a lock above previous_level, and may refuse it.
static int check_new_level(picket_file *file, int previous_level) {
    picket_database_state *database = file->state->database;
    if (file->wal != NULL) {
        return ABI_OK;
    }
    if (previous_level == ABI_LOCK_SHARED) {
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
    int previous_level = file->state->level, previous_held_level = file->held_level;
    int code = hold_level(file, level);
    if (code != ABI_OK) {
        return code;
    }
    set_level(file->state, level);
    code = previous_level == ABI_LOCK_NONE ? check_handover(file) : ABI_OK;
    if (code == ABI_OK) {
        code = check_new_level(file, previous_level);
    }
    if (code == ABI_OK && previous_level == ABI_LOCK_SHARED && file->wal == NULL) {
        code = picket_guard_local_files(file);
    }
    if (code != ABI_OK) {
        set_level(file->state, previous_level);
        change_held_level(file, previous_held_level);
    }
    return code;
}

int picket_lock_database(abi_file *base, int level) {
    picket_file *file = (picket_file *)base;
    int code = picket_is_forked(file->vfs) ? ABI_IOERR : ABI_OK;
    if (code == ABI_OK && level == ABI_LOCK_SHARED) {
        code = picket_suspend_exclusive_mode(file);
    } else if (code == ABI_OK && picket_reclaim_exclusive_mode(file) && file->wal != NULL) {
        code = picket_restart_statement(file); // SQLite would stop locking the WAL index.
    }
    if (code == ABI_OK && level == ABI_LOCK_SHARED &&
        (file->state->is_reader || !picket_has_lease(file))) {
        code = CALL_FILE(file, OP_CHECK_LEASE);
    }
    return code == ABI_OK && level > file->state->level ? raise_level(file, level) : code;
}

int picket_unlock_database(abi_file *base, int level) {
    picket_file *file = (picket_file *)base;
    picket_file_state *state = file->state;
    if (file->wal == NULL && state->level > ABI_LOCK_SHARED) {
        picket_end_writing(file);
    }
    picket_drop_page_copy(file);
    int code =
        state->has_transaction || state->has_unsynced_pages || state->is_reader || state->needs_go
            ? CALL_FILE(file, OP_END_TRANSACTION, .argument = level == ABI_LOCK_SHARED)
            : ABI_OK;
    set_level(state, MIN(level, state->level));
    release_unused_levels(file);
    if (level == ABI_LOCK_NONE) {
        picket_resume_exclusive_mode(file);
        picket_reset_virtual_tables(file);
    }
    return code;
}

int picket_check_reserved_lock(abi_file *base, int *is_reserved) {
    *is_reserved = LOAD(((picket_file *)base)->state->database->locks) % READER != ABI_LOCK_NONE;
    return ABI_OK;
}

bool picket_lock_slot(int32_t *holder_count, bool is_exclusive) {
    int32_t count = LOAD(*holder_count);
    while (is_exclusive ? count == 0 : count >= 0) {
        if (COMPARE_AND_SWAP(*holder_count, &count, is_exclusive ? -1 : count + 1)) {
            return true;
        }
    }
    return false;
}

void picket_unlock_slot(int32_t *holder_count) {
    __atomic_fetch_add(holder_count, LOAD(*holder_count) < 0 ? 1 : -1, __ATOMIC_SEQ_CST);
}

// This and try_unlock_index return false to leave the call to walindex.go.
static bool try_lock_index(picket_file *file, int slot, bool is_exclusive) {
    picket_wal_handle_state *handle = file->wal->state;
    bool is_locked = !handle->has_written && !handle->is_publishing &&
                     !(handle->held_slots >> slot & 1) && !LOAD(handle->shared->locks_need_go) &&
                     (is_exclusive || picket_has_lease(file)) &&
                     picket_lock_slot(&handle->shared->holder_counts[slot], is_exclusive);
    handle->held_slots |= is_locked << slot;
    return is_locked;
}

// Succeeds if SQLite has published exactly the stored frames, and no new connection waits for that.
static bool try_end_writing(picket_wal *wal) {
    picket_wal_state *shared = wal->state->shared;
    if (wal->state->has_written || wal->index == NULL ||
        wal->index[FRAME_COUNT_INDEX] != LOAD(shared->committed_count)) {
        return false;
    }
    uint32_t open_state = OPENS_BLOCKED;
    COMPARE_AND_SWAP(shared->open_state, &open_state, OPENS_ALLOWED);
    if (open_state == OPENS_WAITING) {
        return false;
    }
    wal->state->is_publishing = false;
    return true;
}

static bool try_unlock_index(picket_wal *wal, int slot) {
    if (!(wal->state->held_slots >> slot & 1) || (slot == WRITE_SLOT && !try_end_writing(wal))) {
        return false;
    }
    wal->state->held_slots &= ~(1 << slot);
    picket_unlock_slot(&wal->state->shared->holder_counts[slot]);
    return true;
}

static int prepare_index_lock(picket_file *file, int slot, bool is_exclusive) {
    file->is_restarting = false;
    int held_slots = file->wal->state->held_slots;
    if (held_slots == 0 && !is_exclusive) {
        return picket_suspend_exclusive_mode(file);
    }
    // A checkpoint and a recovery take the write lock without a read lock.
    if (slot != WRITE_SLOT || held_slots >> FIRST_READ_SLOT == 0) {
        return ABI_OK;
    }
    int code = picket_guard_local_files(file);
    return code == ABI_OK && file->is_exclusive ? hold_level(file, ABI_LOCK_EXCLUSIVE) : code;
}

static int change_index_lock(picket_file *file, int slot, int slot_count, int flags) {
    picket_drop_page_copy(file);
    if (slot_count == 1 && slot != CHECKPOINT_SLOT && !file->state->is_reader &&
        picket_may_bypass_go(file) &&
        (flags & ABI_SHM_UNLOCK ? try_unlock_index(file->wal, slot)
                                : try_lock_index(file, slot, flags & ABI_SHM_EXCLUSIVE))) {
        return ABI_OK;
    }
    return CALL_FILE(file, OP_LOCK_INDEX, .offset = slot, .size = slot_count, .argument = flags);
}

int picket_lock_index(abi_file *base, int slot, int slot_count, int flags) {
    picket_file *file = (picket_file *)base;
    if (flags & ABI_SHM_UNLOCK) {
        if (slot == WRITE_SLOT) {
            picket_end_writing(file);
        }
        int code = change_index_lock(file, slot, slot_count, flags);
        // A transaction ends with its read lock, or with the write lock beside that.
        int held_slots = file->wal->state->held_slots;
        if (flags & ABI_SHM_EXCLUSIVE ? slot == WRITE_SLOT && held_slots >> FIRST_READ_SLOT != 0
                                      : held_slots == 0) {
            release_unused_levels(file);
        }
        if (held_slots == 0 && !(flags & ABI_SHM_EXCLUSIVE)) {
            picket_resume_exclusive_mode(file);
            picket_reset_virtual_tables(file);
        }
        return code;
    }
    bool starts_transaction = file->wal->state->held_slots == 0 && !(flags & ABI_SHM_EXCLUSIVE);
    int code = prepare_index_lock(file, slot, flags & ABI_SHM_EXCLUSIVE);
    if (code == ABI_OK) {
        code = change_index_lock(file, slot, slot_count, flags);
    }
    if (code == ABI_OK && starts_transaction && (code = check_handover(file)) != ABI_OK) {
        change_index_lock(file, slot, slot_count, ABI_SHM_UNLOCK);
    }
    if (code != ABI_OK && starts_transaction) {
        picket_resume_exclusive_mode(file);
    }
    return code;
}
