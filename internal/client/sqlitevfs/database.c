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

// database is a main database file, that of a VFS that wraps this one, or NULL.
picket_file *picket_unwrap_database(abi_file *database) {
    if (picket_is_database(database)) {
        return (picket_file *)database;
    }
    picket_file *file = NULL;
    if (database != NULL && database->pMethods != NULL) {
        database->pMethods->xFileControl(database, PICKET_FCNTL_FILE, &file);
    }
    return file;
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

static int close_database(abi_file *base) {
    picket_file *file = (picket_file *)base;
    if (picket_is_forked(file->vfs)) {
        return ABI_IOERR;
    }
    file->is_exclusive = file->is_mode_suspended = file->needs_schema_reset = false;
    picket_unlock_database(base, ABI_LOCK_NONE);
    picket_end_serialization(file);
    picket_finish_scan_report(file);
    for (picket_key_kind kind = 0; kind < KEY_KIND_COUNT; kind++) {
        picket_set_file_key(file, kind, 0);
    }
    void *queue = file->state->queue;
    int code = CALL_FILE(file, OP_CLOSE);
    free(queue);
    return code;
}

// Is for the calls by which SQLite starts a transaction in a rollback mode. The host can make them
// too.
static int suspend_without_lock(picket_file *file) {
    sqlite_pager *pager = file->wal == NULL ? picket_get_pager(file) : NULL;
    return pager != NULL && pager->eState == PAGER_OPEN &&
                   (pager->noLock || file->state->level != ABI_LOCK_NONE)
               ? picket_suspend_exclusive_mode(file)
               : ABI_OK;
}

static int read_database(abi_file *base, void *data, int size, abi_int64 offset) {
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
    bool needs_go = offset <= CHANGE_COUNTER_OFFSET && file->state->is_reader;
    return !needs_go && picket_try_read_database(file, data, size, offset)
               ? ABI_OK
               : CALL_FILE(file, OP_READ, .output = data, .size = size, .offset = offset);
}

static int write_database(abi_file *base, const void *data, int size, abi_int64 offset) {
    picket_file *file = (picket_file *)base;
    picket_drop_page_copy(file);
    if (file->wal != NULL) {
        picket_wal_handle_state *handle = file->wal->state;
        return handle->is_backfilling && handle->is_frame_folded
                   ? ABI_OK
                   : CALL_FILE(file, OP_WRITE, .data = data, .size = size, .offset = offset);
    }
    // SQLite itself writes page 1 unjournaled to go from MEMORY to WAL.
    bool is_unjournaled = offset > 0 && picket_is_unjournaled(file);
    file->has_writes = file->state->has_unsynced_pages = true;
    picket_mark_written(file, offset, offset + size);
    bool is_queued = !is_unjournaled && file->state->level == ABI_LOCK_EXCLUSIVE &&
                     picket_try_queue_write(file, NULL, data, size, offset);
    int code = is_queued ? ABI_OK
                         : CALL_FILE(file, OP_WRITE, .data = data, .size = size, .offset = offset,
                                     .argument = is_unjournaled, .has_successor = true);
    if (code != ABI_OK) {
        picket_void_temporary_records(file);
    }
    // A VFS that has withheld SQLITE_FCNTL_PDB would withhold the commit too.
    return code == ABI_OK && file->connection == NULL ? picket_check_synced(base) : code;
}

static int truncate_database(abi_file *base, abi_int64 size) {
    picket_file *file = (picket_file *)base;
    if (file->is_stored) {
        return ABI_OK; // The commit has included it.
    }
    file->has_writes = file->wal == NULL;
    picket_mark_written(file, size, INT64_MAX);
    int code = CALL_FILE(file, OP_TRUNCATE, .offset = size);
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
    // The size after a stored commit must not fail.
    if (!file->is_stored && (file->state->has_transaction || !picket_may_bypass_go(file) ||
                             (file->state->is_reader && !picket_has_lease(file)))) {
        return CALL_FILE(file, OP_GET_SIZE, .output = size);
    }
    *size = LOAD(*file->state->database->volume.size);
    if (file->wal != NULL && !file->state->is_reader) {
        abi_int64 retained_size = LOAD(file->wal->state->shared->retained_size);
        *size = retained_size > *size ? retained_size : *size;
    }
    return ABI_OK;
}

// arguments are the result, the name and the value of a PRAGMA statement.
static int handle_pragma(picket_file *file, char **arguments) {
    char *name = arguments[1], *value = arguments[2];
    if (strcasecmp(name, "journal_mode") == 0 && value != NULL && value[0] != '\0' &&
        strncasecmp(value, "off", strlen(value)) == 0) {
        // SQLite treats an unknown mode as a query, and so answers with the mode in force.
        value[0] = '?';
        int code = CALL_FILE(file, OP_REPORT_JOURNAL_OFF);
        return code == ABI_OK ? ABI_NOTFOUND : code;
    }
    // Without locks, SQLite would not fail with SQLITE_READONLY at a change to or from WAL mode.
    // The PRAGMA may also be meant for an attached database.
    if (strcasecmp(name, "journal_mode") == 0 && value != NULL && value[0] != '\0' &&
        file->has_enabled_locks && picket_get_schema(file, FIRST_ATTACHED_INDEX) == NULL) {
        value[0] = '?';
        return ABI_NOTFOUND;
    }
    if (strcasecmp(name, "locking_mode") == 0) {
        return picket_handle_locking_mode(file, arguments);
    }
    if (strcasecmp(name, "page_count") == 0) {
        return picket_prepare_serialization(file);
    }
    if (strcasecmp(name, "picket_check_connection") == 0) {
        int code = picket_check_connection(file);
        if (code == ABI_OK) {
            // The result also names the column. Python reports a NULL name as MemoryError.
            arguments[0] = file->vfs->sqlite.mprintf("ok");
        }
        return code;
    }
    if (strncasecmp(name, "picket_", strlen("picket_")) != 0) {
        return ABI_NOTFOUND;
    }
    char *text = calloc(1, PRAGMA_CAPACITY); // The host's thread may have a small stack.
    if (text == NULL) {
        return ABI_IOERR_NOMEM;
    }
    int code =
        CALL_FILE(file, OP_RUN_PRAGMA, .data = name, .output = text, .size = PRAGMA_CAPACITY);
    if (code == ABI_OK || text[0] != '\0') {
        arguments[0] = file->vfs->sqlite.mprintf("%s", text);
    }
    free(text);
    return code;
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
        *(picket_file **)argument = file;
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
    case ABI_FCNTL_CKPT_START:
    case ABI_FCNTL_CKPT_DONE:
        return CALL_FILE(file, OP_SET_BACKFILLING, .argument = opcode == ABI_FCNTL_CKPT_START);
    case ABI_FCNTL_PRAGMA:
        return handle_pragma(file, argument);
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
    picket_file *file = (picket_file *)base;
    int code = CALL_FILE(file, OP_MAP_INDEX, .offset = region, .size = size, .output = address);
    if (code == ABI_OK && region >= file->wal->region_count) {
        file->wal->region_count = region + 1;
    }
    if (code == ABI_OK && region == 0) {
        file->wal->index = *address;
    }
    return code;
}

static void order_index_accesses(abi_file *base) { __atomic_thread_fence(__ATOMIC_SEQ_CST); }

// The WAL index lives as long as the WAL.
static int unmap_index(abi_file *base, int deletes) { return ABI_OK; }

static const abi_io_methods methods = {
    .iVersion = 2,
    .xClose = close_database,
    .xRead = read_database,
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
    .xShmBarrier = order_index_accesses,
    .xShmUnmap = unmap_index,
    PICKET_UNMAPPED_FILE_METHODS,
};

int picket_open_database(picket_vfs *vfs, picket_open_request *request, picket_file *file) {
    *file = (picket_file){.vfs = vfs, .is_powersafe = true};
    int code = CALL_GO(vfs, OP_OPEN, .data = request, .output = &file->state);
    if (code == ABI_OK) {
        file->base.pMethods = &methods;
        file->may_omit_locks = file->state->is_reader &&
                               (vfs->sqlite.uri_parameter(request->name, "immutable") != NULL ||
                                vfs->sqlite.uri_parameter(request->name, "nolock") != NULL);
        file->wal_close_count = LOAD(file->state->database->wal_close_count);
        picket_set_file_key(file, KEY_JOURNAL_NAME,
                            (uintptr_t)vfs->sqlite.filename_journal(request->name));
    }
    return code;
}
