// The commit point. SQLite runs the first phase of a commit on each database of the connection in
// turn, deletes the super-journal if it has one, and then runs the second phases. It rolls back
// after any error before the second phases, so a commit is stored as late as SQLite still reports
// its failure. See journal/bugs/bug-failed-commit-is-stored.md.
#include <stddef.h>

#include "glue.h"

// The other databases of a transaction.
typedef struct {
    bool has_changes;           // A persistent one has changes that a rollback can undo.
    bool has_later;             // The first phase of one is still to come.
    bool has_later_io;          // That phase may write to a file, or be refused.
    bool has_earlier_temporary; // With changes.
    int journal_count;          // Of the persistent ones in a rollback mode.
} other_writers;

static other_writers inspect_other_writers(picket_file *file) {
    other_writers others = {0};
    bool is_later = false;
    for (picket_schema writer = {0}; picket_find_next_writer(file, &writer);) {
        if (writer.file == file) {
            is_later = true;
            continue;
        }
        others.has_later |= is_later;
        if (!writer.is_persistent) {
            bool has_changes = picket_has_changes(writer.pager);
            others.has_earlier_temporary |= has_changes && !is_later;
            others.has_later_io |= has_changes && is_later && writer.database->pMethods != NULL;
        } else if (picket_has_changes(writer.pager)) {
            others.has_changes |= !picket_has_irreversible_changes(writer.pager);
        } else if (writer.pager->journalMode != PAGER_JOURNALMODE_WAL) {
            others.journal_count++;
        }
    }
    return others;
}

// Reports whether a rollback may follow the first phase. A debug build of SQLite asserts that none
// undoes a frame of page 1, so its WAL commits are stored as beside a local super-journal.
static bool may_undo_commit(picket_file *file) {
    return file->wal == NULL || !picket_has_compile_option(file, "DEBUG");
}

// The VFS gets no call for a super-journal beside a local main database, and SQLite then ignores
// the errors of the second phase. So the first phase is the last one that can store the commit.
static int choose_mode(picket_file *file, const other_writers *others, bool has_super_journal,
                       bool prefers_deferral) {
    bool has_own_super_journal = file->index_entries[KEY_SUPER_JOURNAL_NAME].key != 0;
    if (others->has_changes || has_super_journal) {
        picket_void_temporary_records(file);
    }
    if (others->has_changes) {
        return COMMIT_REFUSED;
    }
    if (has_own_super_journal && may_undo_commit(file)) {
        return COMMIT_DEFERRED;
    }
    // An error of the second phase could not undo that of an earlier database either.
    if (has_super_journal || has_own_super_journal || others->has_earlier_temporary) {
        return others->has_later_io ? COMMIT_MISORDERED : COMMIT_NOW;
    }
    return others->has_later || prefers_deferral ? COMMIT_DEFERRED : COMMIT_NOW;
}

// Returns a commit mode. may_allocate says that SQLite can run out of memory after the commit
// frame.
int picket_choose_wal_commit_mode(picket_file *file, bool may_allocate) {
    picket_update_lock_passing(file, true);
    other_writers others = inspect_other_writers(file);
    // A WAL is not told whether there is a super-journal.
    return choose_mode(file, &others, others.journal_count > 1 && picket_has_foreign_main(file),
                       may_allocate);
}

// Precedes a transaction, and again its commit. In a rollback mode the engine would also release
// the shared lock, which a second statement still needs.
void picket_update_lock_passing(picket_file *file, bool is_commit) {
    bool has_gain =
        file->state->uses_group_commit || (is_commit && LOAD(file->shared->queue.length) != 0);
    __atomic_store_n(
        &file->state->claims.may_pass_lock,
        has_gain && file->connection != NULL && !file->is_exclusive &&
            picket_get_schema(file, FIRST_ATTACHED_INDEX) == NULL &&
            !(is_commit && file->wal == NULL && picket_has_second_statement(file, INT32_MAX)),
        __ATOMIC_RELEASE);
}

// A failed group changes the status before it ends the pending commits.
bool picket_may_have_read_pending_commits(const picket_file *file) {
    return file->state->uses_group_commit &&
           (picket_has_pending_commits(file) || !picket_is_current(file));
}

// Returns ABI_OK once all that the write transaction can have read is durable.
int picket_await_pending_commits(picket_file *file, bool releases_lock) {
    return picket_may_have_read_pending_commits(file)
               ? CALL_FILE(file, OP_AWAIT_COMMITS, .argument = releases_lock)
               : ABI_OK;
}

// SQLite can serve a write transaction from its page cache, and writes no page that it leaves
// unchanged. Beside an open cursor, that transaction does not start with a read lock either.
int picket_check_lease(picket_file *file) {
    return picket_has_lease(file) ? ABI_OK : CALL_FILE(file, OP_CHECK_LEASE);
}

void picket_defer_commit(picket_file *file) {
    file->is_deferred = true;
    file->is_rollback = false;
    file->data_version = picket_get_data_version(file);
}

// Returns the size to which the second phase will truncate the file. The database header cannot
// tell, because SQLite keeps the bytes that follow the last page in some transactions only.
static abi_int64 get_size_limit(const sqlite_pager *pager) {
    if (pager == NULL) {
        return UNKNOWN_SIZE_LIMIT;
    }
    return pager->dbFileSize > pager->dbSize ? pager->dbSize * pager->pageSize : INT64_MAX;
}

// Returns code, unless that reports a success for which the engine has published no evidence. Only
// a stored commit clears write_count, or advances the snapshot in WAL mode.
static int verify_commit(picket_file *file, int code) {
    bool is_stored = file->wal == NULL
                         ? file->state->write_count == 0
                         : file->state->snapshot.commit_number >= file->wal->expected_number;
    if (code != ABI_OK || is_stored) {
        return code;
    }
    file->state->has_unsynced_pages = true;
    (void)CALL_FILE(file, OP_CHECK_SYNCED); // It records the cause.
    return ABI_IOERR_FSYNC;
}

static int call_commit(picket_file *file, int mode) {
    int code = CALL_FILE(file, OP_COMMIT, .argument = mode,
                         .offset = get_size_limit(picket_get_pager(file)));
    picket_trim_queue(file);
    return mode == COMMIT_DEFERRED ? code : verify_commit(file, code);
}

// An error of the second phase lasts until the connection's statements have ended. So beside
// another statement, the first phase applies the writes that a size limit may refuse.
static bool must_check_growth(picket_file *file) {
    enum { MAX_SEARCH_COUNT = 256 }; // A longer search would cost more than that call.
    return file->has_writes && file->written.end > picket_get_committed_size(file) &&
           file->connection != NULL && picket_has_second_statement(file, MAX_SEARCH_COUNT);
}

// Handles the end of the first phase of a commit in a rollback mode, or the end of a rollback. The
// latter is deferred too, and never stored.
int picket_sync_transaction(picket_file *file, bool has_super_journal) {
    if (file->is_stored) {
        return CALL_FILE(file, OP_REFUSE_ROLLBACK); // SQLite then discards its page cache.
    }
    other_writers others = inspect_other_writers(file);
    // A commit has raised the change counter by now, and a rollback has cleared that flag.
    bool is_rollback = file->pager != NULL && !file->pager->changeCountDone;
    int mode = is_rollback ? COMMIT_DEFERRED : choose_mode(file, &others, has_super_journal, true);
    int code = ABI_OK;
    if (mode == COMMIT_DEFERRED && picket_may_bypass_engine(file) &&
        (is_rollback || !must_check_growth(file))) {
        file->state->has_unsynced_pages = false;
    } else {
        code = call_commit(file, mode);
    }
    file->has_writes = file->is_deferred = false;
    file->is_stored = code == ABI_OK && mode == COMMIT_NOW;
    if (code == ABI_OK && mode == COMMIT_DEFERRED) {
        picket_defer_commit(file);
        file->is_rollback = is_rollback;
    }
    return code;
}

// Stores a deferred commit before its second phase.
int picket_store_commit(picket_file *file) {
    file->is_deferred = false;
    if (file->wal != NULL) {
        int code = verify_commit(file, CALL_FILE(file, OP_CONFIRM_WAL_COMMIT));
        if (!(file->wal->has_commit = code == ABI_OK)) {
            // SQLite's rollback undoes the frames that follow those of the header.
            picket_write_index_header(&file->wal->index, &file->state->snapshot);
        }
        return code;
    }
    int code = call_commit(file, COMMIT_NOW);
    file->is_stored = code == ABI_OK;
    return code;
}

static int finish_commit(picket_file *file) {
    picket_reclaim_exclusive_mode(file);
    bool has_commit = file->is_deferred || file->has_writes ||
                      (!file->is_stored && picket_may_have_read_pending_commits(file));
    bool is_unchanged = file->wal != NULL
                            ? file->wal->expected_number == 0
                            : !file->is_deferred && !file->has_writes && !file->is_stored;
    file->has_writes = file->is_deferred = file->is_stored = false;
    // An attached database may have stored its part of the commit by now.
    bool has_attachments = picket_get_schema(file, FIRST_ATTACHED_INDEX) != NULL;
    if (file->wal != NULL && file->wal->await_code != ABI_OK) {
        return has_attachments ? ABI_IOERR_FSYNC : file->wal->await_code;
    }
    // The wait for pending commits reports their own error, and their records prove the lease.
    bool needs_lease = is_unchanged && !has_attachments && (file->wal != NULL || !has_commit);
    int code = needs_lease ? picket_check_lease(file) : ABI_OK;
    if (code != ABI_OK) {
        return code;
    }
    if (file->wal != NULL) {
        bool has_partial_frame = file->wal->needs_second_half;
        // The agent has advanced the snapshot before the session ended.
        bool is_stored =
            LOAD(*file->session_status) < SESSION_DRAINING && !picket_has_divergent_index(file);
        return has_partial_frame || (file->state->needs_engine && !is_stored)
                   ? CALL_FILE(file, OP_CONFIRM_WAL_COMMIT, .argument = has_partial_frame)
                   : ABI_OK;
    }
    picket_update_lock_passing(file, true);
    code = has_commit ? CALL_FILE(file, OP_CONFIRM_COMMIT) : ABI_OK;
    if (file->state->claims.may_pass_lock && LOAD(file->state->claims.level) == ABI_LOCK_NONE) {
        picket_set_held_level(file, file->requested_level = ABI_LOCK_NONE);
    }
    picket_trim_queue(file);
    return code;
}

// Handles the last call before SQLite reports a commit.
int picket_confirm_commit(picket_file *file) {
    return picket_is_forked(file->vfs) ? ABI_IOERR : verify_commit(file, finish_commit(file));
}

// Precedes the release of the lock that excludes other writers, which stores a deferred WAL commit.
// A second phase makes the same calls as a rollback until then, but raises the data version.
void picket_end_writing(picket_file *file) {
    file->run_ahead.has_run_before_lock = false;
    bool is_committing = file->is_deferred && !file->is_rollback &&
                         picket_get_data_version(file) != file->data_version;
    if (file->wal == NULL) {
        file->state->has_unsynced_pages |=
            is_committing; // SQLITE_FCNTL_COMMIT_PHASETWO is missing.
    } else if (file->is_deferred && !is_committing) {
        (void)CALL_FILE(file, OP_REVOKE_COMMIT, .argument = picket_has_divergent_index(file));
        // A statement that outlasts the rollback would read the revoked pages from the page cache.
        file->vfs->sqlite.db_release_memory(*file->connection);
    }
    bool has_wal_commit = file->wal != NULL && (file->wal->has_commit || is_committing);
    int await_code =
        has_wal_commit ? ABI_OK : picket_await_pending_commits(file, file->wal != NULL);
    if ((file->state->has_failed_read || await_code != ABI_OK) && file->connection != NULL) {
        // The same holds for discarded pages, and for a statement that repeats a read. See
        // endOutage.
        file->vfs->sqlite.db_release_memory(*file->connection);
    }
    if (file->wal != NULL) {
        file->wal->await_code = await_code;
        file->wal->has_rewrite = file->wal->has_commit = false;
        file->wal->uncommitted_end = 0;
    }
    file->is_deferred = file->is_stored = false;
    picket_remove_trace_hook(&file->attachment_hook);
    picket_set_file_key(file, KEY_GUARDED_CONNECTION, 0);
    picket_set_file_key(file, KEY_SUPER_JOURNAL_NAME, 0);
}

int picket_discard_writes(abi_file *database) {
    picket_file *file = picket_unwrap_database(database);
    if (file == NULL || !file->has_writes) {
        return ABI_OK;
    }
    return CALL_FILE(file, OP_DISCARD_WRITES);
}

// Is called wherever SQLite shows that it takes its writes for stored, and fails if they are not.
int picket_check_synced(abi_file *database) {
    picket_file *file = picket_unwrap_database(database);
    if (file == NULL || !file->has_writes) {
        return ABI_OK;
    }
    return CALL_FILE(file, OP_CHECK_SYNCED);
}

// Precedes a failure of the first phase. The rollback of an earlier database deletes a local
// super-journal, and a temporary database whose journal names that file would then count as
// committed. Only a rollback reads the record.
void picket_void_temporary_records(picket_file *file) {
    static const unsigned char zeros[JOURNAL_MAGIC_SIZE];
    for (picket_schema writer = {0}; picket_find_next_writer(file, &writer);) {
        if (!writer.is_persistent && writer.pager != NULL && writer.pager->setSuper &&
            writer.journal->pMethods != NULL) {
            (void)writer.journal->pMethods->xWrite(writer.journal, zeros, JOURNAL_MAGIC_SIZE,
                                                   writer.pager->journalOff - JOURNAL_MAGIC_SIZE);
        }
    }
}
