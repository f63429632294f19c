// The xLock and the xUnlock, which start and end the transactions of the rollback modes.
#include <stddef.h>
#include <sys/param.h>

#include "agent.h"
#include "serialize.h"

// Releases what exclusive mode has kept, once that mode has ended.
void picket_release_unused_levels(picket_file *file) {
    if (!file->is_exclusive && file->held_level > file->requested_level) {
        picket_set_held_level(file, file->requested_level);
    }
}

// Precedes the first lock of a transaction.
int picket_start_transaction(picket_file *file) {
    picket_wait_before_retry(file);
    int code = picket_suspend_exclusive_mode(file);
    if (code != ABI_OK || (code = picket_restore_session(file)) != ABI_OK) {
        return code;
    }
    if (file->channel != NULL) {
        picket_mark_transaction(file->channel, file->wal != NULL);
    }
    picket_run_ahead_of_lock(file);
    picket_update_lock_passing(file, false);
    picket_database_record *record = file->record;
    uint32_t failed_count = record != NULL ? LOAD(record->failed_count) : 0;
    bool has_failed_commit = record != NULL && failed_count != LOAD(record->settled_count);
    // A commit marks the database as unsettled before it leaves remote_commit_count.
    if (!file->is_reader && !has_failed_commit && LOAD(file->shared->remote_commit_count) == 0 &&
        picket_has_lease(file)) {
        return ABI_OK;
    }
    bool may_reopen = file->allows_reacquisition && picket_can_reopen(file);
    code = CALL_FILE(file, OP_START_TRANSACTION,
                     .argument = (may_reopen ? START_MAY_REOPEN : 0) |
                                 (has_failed_commit ? START_AFTER_FAILED_COMMIT : 0));
    if (code == ABI_OK && has_failed_commit) {
        STORE(record->settled_count, failed_count);
    }
    return code == ABI_NOTFOUND ? picket_reopen_file(file) : code;
}

// Follows the first lock of a transaction, which a handover in progress may have missed.
int picket_check_handover(picket_file *file) {
    if (!(LOAD(file->shared->status) & (STATUS_HANDOVER | STATUS_FAILED))) {
        return ABI_OK;
    }
    int code = CALL_FILE(file, OP_CHECK_HANDOVER);
    return code == ABI_BUSY && file->wal != NULL ? ABI_BUSY_RECOVERY : code; // As in a reopen.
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
    if (previous_level == ABI_LOCK_NONE && LOAD(database->is_committing)) {
        return ABI_BUSY;
    }
    // A commit in WAL mode leaves the change counter, by which SQLite validates its page cache.
    uint32_t close_count = LOAD(database->wal_close_count);
    if (previous_level != ABI_LOCK_NONE || close_count == file->wal_close_count) {
        return ABI_OK;
    }
    file->wal_close_count = close_count;
    return CALL_FILE(file, OP_INVALIDATE_CACHE);
}

static bool starts_write(picket_file *file) {
    return file->requested_level == ABI_LOCK_NONE && file->connection != NULL &&
           picket_has_statement(file, picket_is_running_write);
}

// Beside another database, even the temporary one, a write may only read this one.
static bool is_only_database(picket_file *file) {
    picket_schema schema = {.next_index = FIRST_ATTACHED_INDEX - 1};
    return picket_get_schema(file, FIRST_ATTACHED_INDEX) == NULL &&
           picket_find_next_schema(file, &schema) && schema.database == NULL;
}

// A write that cannot have its shared lock waits for the write lock, so that a grant lets it take
// both. Without group commit it waits so for pending commits too. Its first read would wait for
// them beyond its busy_timeout and outside the queue, and its shared lock would then meet the next
// writer.
static int hold_requested_level(picket_file *file, int level) {
    if (picket_has_pending_commits(file) && !picket_may_group(file) && starts_write(file)) {
        return picket_refuse_lock(file, ABI_LOCK_RESERVED);
    }
    int code = picket_hold_level(file, level);
    return code == ABI_BUSY && starts_write(file) && is_only_database(file)
               ? picket_refuse_lock(file, ABI_LOCK_RESERVED)
               : code;
}

static int raise_level(picket_file *file, int level) {
    int previous_level = file->requested_level, previous_held_level = file->held_level;
    // The locks of an ended session would only block others, or be blocked forever.
    int code = LOAD(*file->session_status) < SESSION_DRAINING ? CALL_FILE(file, OP_CHECK_FAILURE)
                                                              : hold_requested_level(file, level);
    if (code != ABI_OK) {
        return code;
    }
    STORE(file->state->claims.level, file->requested_level = level);
    code = previous_level == ABI_LOCK_NONE ? picket_check_handover(file) : ABI_OK;
    if (code == ABI_OK) {
        code = check_new_level(file, previous_level);
    }
    if (code == ABI_OK && previous_level == ABI_LOCK_NONE) {
        code = picket_guard_counters(file);
    }
    if (code == ABI_OK && previous_level == ABI_LOCK_SHARED && file->wal == NULL) {
        code = picket_check_failed_transaction(file);
        code = code == ABI_OK ? picket_guard_local_files(file) : code;
        code = code == ABI_OK ? picket_check_lease(file) : code;
        code = code == ABI_OK ? picket_guard_provisional_reads(file) : code;
    }
    // In a rollback mode, this lock precedes the first phase of every database.
    if (code == ABI_OK && level == ABI_LOCK_EXCLUSIVE && file->wal == NULL &&
        picket_get_schema(file, FIRST_ATTACHED_INDEX) != NULL) {
        code = picket_await_pending_commits(file, false);
    }
    if (code != ABI_OK) {
        STORE(file->state->claims.level, file->requested_level = previous_level);
        picket_set_held_level(file, previous_held_level);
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
    code = code == ABI_OK && level > file->requested_level ? raise_level(file, level) : code;
    return picket_record_lock_result(file, code);
}

int picket_unlock_database(abi_file *base, int level) {
    picket_file *file = (picket_file *)base;
    picket_file_state *state = file->state;
    if (picket_is_forked(file->vfs)) {
        return ABI_IOERR;
    }
    if (file->wal == NULL && file->requested_level > ABI_LOCK_SHARED) {
        picket_end_writing(file);
    }
    picket_drop_page_copy(file);
    int code = state->has_transaction || state->write_count != 0 || state->has_unsynced_pages ||
                       file->is_reader || state->needs_engine
                   ? CALL_FILE(file, OP_END_TRANSACTION, .argument = level == ABI_LOCK_SHARED)
                   : ABI_OK;
    STORE(state->claims.level, file->requested_level = MIN(level, file->requested_level));
    picket_release_unused_levels(file);
    if (level == ABI_LOCK_NONE) {
        picket_return_unused_grant(file);
        picket_resume_exclusive_mode(file);
        picket_reset_virtual_tables(file);
    }
    // The end of a session has ended the transaction too. After a failed unlock, SQLite would
    // assume a hot journal, and need an exclusive lock for its next read.
    return level == ABI_LOCK_NONE && LOAD(*file->session_status) < SESSION_DRAINING ? ABI_OK : code;
}

int picket_check_reserved_lock(abi_file *base, int *is_reserved) {
    *is_reserved = LOAD(((picket_file *)base)->locks->writer) != 0;
    return ABI_OK;
}
