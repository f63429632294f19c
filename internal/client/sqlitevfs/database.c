// The sqlite3_io_methods of a main database file.
#include <stdlib.h>
#include <string.h>
#include <strings.h>

#include "glue.h"
#include "register.h"
#include "serialize.h"

void (*picket_notify_connection)(sqlite3 *, const abi_routines *);

static const abi_io_methods methods;

// file may be NULL, or the file of a VFS that wraps this one.
bool picket_is_database(const abi_file *file) { return file != NULL && file->pMethods == &methods; }

static int close_database(abi_file *base) {
    picket_file *file = (picket_file *)base;
    picket_remove_trace_hook(&file->attachment_hook);
    picket_remove_trace_hook(&file->mode_hook);
    if (picket_is_forked(file->vfs)) {
        picket_forget_failed_transaction(file);
        return ABI_IOERR;
    }
    file->is_exclusive = file->is_mode_suspended = file->needs_schema_reset = false;
    picket_unlock_database(base, ABI_LOCK_NONE);
    picket_end_serialization(file);
    for (picket_key_kind kind = 0; kind < KEY_KIND_COUNT; kind++) {
        picket_set_file_key(file, kind, 0);
    }
    int code = picket_detach_file(file);
    picket_forget_failed_transaction(file);
    free(file->last_cause);
    return code;
}

// Is for the calls by which SQLite starts a transaction in a rollback mode. The host can make them
// too.
static int suspend_without_lock(picket_file *file) {
    sqlite_pager *pager = file->wal == NULL ? picket_get_pager(file) : NULL;
    return pager != NULL && pager->eState == PAGER_OPEN &&
                   (pager->noLock || file->state->claims.level != ABI_LOCK_NONE)
               ? picket_suspend_exclusive_mode(file)
               : ABI_OK;
}

int picket_read_database(abi_file *base, void *data, int size, abi_int64 offset) {
    picket_file *file = (picket_file *)base;
    int code = file->serialization == NULL
                   ? ABI_NOTFOUND
                   : picket_read_serialized(file, false, data, size, offset);
    if (code != ABI_NOTFOUND) {
        return code;
    }
    // A transaction starts without xLock after the end of WAL mode, and with nolock=1.
    if (offset == CHANGE_COUNTER_OFFSET && (code = suspend_without_lock(file)) != ABI_OK) {
        return code;
    }
    bool needs_engine = offset <= CHANGE_COUNTER_OFFSET && file->is_reader;
    return needs_engine ? CALL_FILE(file, OP_READ, .payload = data, .size = size, .offset = offset)
                        : picket_read_through_cache(file, data, size, offset);
}

static int write_database(abi_file *base, const void *data, int size, abi_int64 offset) {
    picket_file *file = (picket_file *)base;
    picket_drop_page_copy(file);
    if (file->wal != NULL) {
        return CALL_FILE(file, OP_WRITE, .payload = data, .size = size, .offset = offset);
    }
    // SQLite itself writes page 1 unjournaled to go from MEMORY to WAL.
    bool is_unjournaled = offset > 0 && picket_is_unjournaled(file);
    file->has_writes = file->state->has_unsynced_pages = true;
    picket_mark_written(file, offset, offset + size);
    bool is_queued = !is_unjournaled && file->state->claims.level == ABI_LOCK_EXCLUSIVE &&
                     picket_try_queue_write(file, NULL, data, size, offset);
    int code = is_queued
                   ? ABI_OK
                   : CALL_FILE(file, OP_WRITE, .payload = data, .size = size, .offset = offset,
                               .argument = is_unjournaled, .has_successor = true);
    file->state->write_count += code == ABI_OK;
    if (code != ABI_OK) {
        picket_void_temporary_records(file);
    }
    // A VFS that has withheld SQLITE_FCNTL_PDB would withhold the commit too.
    return code == ABI_OK && file->connection == NULL ? picket_check_synced(base) : code;
}

static int truncate_database(abi_file *base, abi_int64 size) {
    picket_file *file = (picket_file *)base;
    if (file->is_stored || picket_is_checkpointing(file)) {
        return ABI_OK; // A commit has included it.
    }
    file->has_writes = file->wal == NULL;
    picket_mark_written(file, size, INT64_MAX);
    int code = CALL_FILE(file, OP_TRUNCATE, .offset = size);
    file->state->write_count += code == ABI_OK;
    file->is_deferred &= code == ABI_OK;
    return code;
}

static int sync_database(abi_file *base, int flags) { return picket_check_synced(base); }

static int get_database_size(abi_file *base, abi_int64 *size) {
    picket_file *file = (picket_file *)base;
    int code = suspend_without_lock(file);
    if (code != ABI_OK) {
        return code;
    }
    // The size after a stored commit must not fail, and a checkpoint never waits for the cluster.
    if (!file->is_stored && !picket_is_checkpointing(file) &&
        (file->state->has_transaction || !picket_may_bypass_engine(file) ||
         (file->is_reader && !picket_has_lease(file)))) {
        return CALL_FILE(file, OP_GET_SIZE, .result = size);
    }
    *size = picket_get_committed_size(file);
    return ABI_OK;
}

// A negative argument is a query.
static int access_setting(bool *setting, int *argument) {
    if (*argument < 0) {
        *argument = *setting;
    } else {
        *setting = *argument;
    }
    return ABI_OK;
}

static int control_database(abi_file *base, int opcode, void *argument) {
    picket_file *file = (picket_file *)base;
    switch (opcode) {
    case ABI_FCNTL_SYNC:
        return file->wal != NULL ? ABI_OK : picket_sync_transaction(file, argument != NULL);
    case ABI_FCNTL_COMMIT_PHASETWO:
        return picket_confirm_commit(file);
    case PICKET_FCNTL_FILE:
        *(void **)argument = file;
        return ABI_OK;
    case ABI_FCNTL_LOCKSTATE:
        *(int *)argument = file->held_level;
        return ABI_OK;
    case ABI_FCNTL_CHUNK_SIZE: // A volume allocates no space in advance.
        return ABI_OK;
    case ABI_FCNTL_TEMPFILENAME:
        return picket_get_temporary_path(file->vfs, argument);
    case ABI_FCNTL_PERSIST_WAL:
        return access_setting(&file->persists_wal, argument);
    case ABI_FCNTL_POWERSAFE_OVERWRITE:
        return access_setting(&file->is_powersafe, argument);
    case ABI_FCNTL_PRAGMA:
        return picket_handle_pragma(file, argument);
    case ABI_FCNTL_PDB:
        file->connection = argument;
        if (file->may_omit_locks) {
            file->may_omit_locks = false;
            picket_enable_locking(file);
        }
        if (picket_notify_connection != NULL) {
            picket_notify_connection(*(sqlite3 **)argument, &file->vfs->sqlite);
        }
        return ABI_OK;
    case PICKET_FCNTL_FOLLOW_DEFAULT_MODE:
        return picket_follow_default_mode(file);
    case ABI_FCNTL_VFSNAME:
        *(char **)argument = file->vfs->sqlite.mprintf("%s", file->vfs->base.zName);
        return ABI_OK;
    default:
        return ABI_NOTFOUND;
    }
}

static int map_index(abi_file *base, int region, int size, int extends, void volatile **address) {
    *address = picket_map_index_region(&((picket_file *)base)->wal->index, region);
    return *address != NULL ? ABI_OK : ABI_IOERR_NOMEM;
}

static const abi_io_methods methods = {
    .iVersion = 2,
    .xClose = close_database,
    .xRead = picket_read_database,
    .xWrite = write_database,
    .xTruncate = truncate_database,
    .xSync = sync_database,
    .xFileSize = get_database_size,
    .xLock = picket_lock_database,
    .xUnlock = picket_unlock_database,
    .xCheckReservedLock = picket_check_reserved_lock,
    .xFileControl = control_database,
    .xSectorSize = picket_get_sector_size,
    .xDeviceCharacteristics = picket_get_characteristics,
    .xShmMap = map_index,
    .xShmLock = picket_lock_index,
    .xShmBarrier = picket_ignore_index_barrier,
    .xShmUnmap = picket_ignore_index_unmap, // The WAL index lives as long as the WAL.
    PICKET_UNMAPPED_FILE_METHODS,
};

// Follows a successful OP_OPEN. name is the argument of xOpen.
void picket_initialize_database(picket_file *file, picket_vfs *vfs, const char *name,
                                const picket_attachment *attachment) {
    *file = (picket_file){.base.pMethods = &methods,
                          .vfs = vfs,
                          .name = name,
                          .is_reader = attachment->memory.file->is_reader,
                          .is_powersafe = true};
    picket_attach_file(file, attachment);
    const char *reacquire = vfs->sqlite.uri_parameter(name, "reacquire");
    file->allows_reacquisition = reacquire != NULL && strcmp(reacquire, "1") == 0;
    file->may_omit_locks =
        file->is_reader && (vfs->sqlite.uri_parameter(name, "immutable") != NULL ||
                            vfs->sqlite.uri_parameter(name, "nolock") != NULL);
    picket_set_file_key(file, KEY_JOURNAL_NAME, (uintptr_t)vfs->sqlite.filename_journal(name));
}
