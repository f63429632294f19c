// The sqlite3_io_methods of a main database file.
#include <stdlib.h>
#include <string.h>
#include <strings.h>

#include "_cgo_export.h"

enum { FIRST_ATTACHED_INDEX = 2 }; // After main and temp.

static const abi_io_methods methods;

static abi_file *get_schema_file(picket_file *file, const char *schema, int opcode) {
    abi_file *result = NULL;
    file->vfs->sqlite.file_control(*file->connection, schema, opcode, &result);
    return result;
}

// Reports whether file's connection has a write transaction on a Picket database that is file
// itself (is_self) or another one, and whose journal or WAL is open (has_journal) or closed.
// It is false on a connection without attached databases.
static bool has_writer(picket_file *file, bool is_self, bool has_journal) {
    const abi_routines *sqlite = &file->vfs->sqlite;
    if (file->connection == NULL || !sqlite->db_name(*file->connection, FIRST_ATTACHED_INDEX)) {
        return false;
    }
    const char *schema;
    for (int index = 0; (schema = sqlite->db_name(*file->connection, index)) != NULL; index++) {
        if (sqlite->txn_state(*file->connection, schema) != ABI_TXN_WRITE) {
            continue;
        }
        abi_file *database = get_schema_file(file, schema, ABI_FCNTL_FILE_POINTER);
        abi_file *journal = get_schema_file(file, schema, ABI_FCNTL_JOURNAL_POINTER);
        if (picket_is_database(database) && (database == &file->base) == is_self &&
            (journal->pMethods != NULL) == has_journal) {
            return true;
        }
    }
    return false;
}

// SQLite opens a rollback journal at the first change, so BEGIN IMMEDIATE alone does not count.
// A WAL is always open, and nothing reveals whether its transaction has changed a page.
bool picket_has_other_writer(picket_file *file) { return has_writer(file, false, true); }

// file may be NULL, or the file of a VFS that wraps this one.
bool picket_is_database(const abi_file *file) { return file != NULL && file->pMethods == &methods; }

int picket_discard_writes(abi_file *database) {
    picket_file *file = (picket_file *)database;
    if (!picket_is_database(database) || !file->has_writes) {
        return ABI_OK;
    }
    file->has_writes = false;
    return CALL_GO(file->vfs, picketDiscardWrites(file->handle));
}

// Returns an error if a Picket database of file's connection has failed.
static int check_connection(picket_file *file) {
    int code = ABI_OK;
    const char *schema;
    for (int index = 0;
         code == ABI_OK && (schema = file->vfs->sqlite.db_name(*file->connection, index)) != NULL;
         index++) {
        abi_file *database = get_schema_file(file, schema, ABI_FCNTL_FILE_POINTER);
        if (picket_is_database(database)) {
            code = CALL_GO(file->vfs, picketCheckFailure(((picket_file *)database)->handle));
        }
    }
    return code;
}

static int close_database(abi_file *base) {
    picket_file *file = (picket_file *)base;
    return CALL_GO(file->vfs, picketClose(file->handle));
}

static int read_database(abi_file *base, void *data, int size, abi_int64 offset) {
    picket_file *file = (picket_file *)base;
    return CALL_GO(file->vfs, picketRead(file->handle, data, size, offset));
}

static int write_database(abi_file *base, const void *data, int size, abi_int64 offset) {
    picket_file *file = (picket_file *)base;
    // An unqualified PRAGMA journal_mode=OFF reaches only the main database's VFS but applies to
    // attached databases too. SQLite itself writes page 1 unjournaled to go from MEMORY to WAL.
    bool is_unjournaled = !file->has_wal && offset > 0 && has_writer(file, true, false);
    file->has_writes = true;
    return CALL_GO(file->vfs,
                   picketWrite(file->handle, (void *)data, size, offset, is_unjournaled));
}

static int truncate_database(abi_file *base, abi_int64 size) {
    picket_file *file = (picket_file *)base;
    file->has_writes = file->is_truncated = true;
    return CALL_GO(file->vfs, picketTruncate(file->handle, size));
}

static int get_database_size(abi_file *base, abi_int64 *size) {
    picket_file *file = (picket_file *)base;
    return CALL_GO(file->vfs, picketGetSize(file->handle, size));
}

static int lock_database(abi_file *base, int level) {
    picket_file *file = (picket_file *)base;
    return CALL_GO(file->vfs, picketLock(file->handle, level));
}

static int unlock_database(abi_file *base, int level) {
    picket_file *file = (picket_file *)base;
    return CALL_GO(file->vfs, picketUnlock(file->handle, level));
}

static int check_reserved_lock(abi_file *base, int *is_reserved) {
    picket_file *file = (picket_file *)base;
    return CALL_GO(file->vfs, picketCheckReservedLock(file->handle, is_reserved));
}

// arguments are the result, the name and the value of a PRAGMA statement.
static int handle_pragma(picket_file *file, char **arguments) {
    char *name = arguments[1], *value = arguments[2];
    if (strcasecmp(name, "journal_mode") == 0 && value != NULL && value[0] != '\0' &&
        strncasecmp(value, "off", strlen(value)) == 0) {
        // SQLite treats an unknown mode as a query, and so answers with the mode in force.
        value[0] = '?';
        int code = CALL_GO(file->vfs, picketReportJournalOff(file->handle));
        return code == ABI_OK ? ABI_NOTFOUND : code;
    }
    if (strcasecmp(name, "picket_check_connection") == 0) {
        int code = check_connection(file);
        if (code == ABI_OK) {
            // The result also names the column. Python reports a NULL name as MemoryError.
            arguments[0] = file->vfs->sqlite.mprintf("ok");
        }
        return code;
    }
    if (strncasecmp(name, "picket_", strlen("picket_")) != 0) {
        return ABI_NOTFOUND;
    }
    char *text = NULL;
    int code = CALL_GO(file->vfs, picketRunPragma(file->handle, name, &text));
    if (text != NULL) {
        arguments[0] = file->vfs->sqlite.mprintf("%s", text);
        free(text);
    }
    return code;
}

static int control_database(abi_file *base, int opcode, void *argument) {
    picket_file *file = (picket_file *)base;
    switch (opcode) {
    case ABI_FCNTL_SYNC:
        file->has_writes = false;
        return CALL_GO(file->vfs, picketCommit(file->handle, picket_has_other_writer(file)));
    case ABI_FCNTL_COMMIT_PHASETWO:
        if (file->has_wal) {
            return CALL_GO(file->vfs, picketConfirmCommit(file->handle));
        }
        if (!file->is_truncated) {
            return ABI_OK;
        }
        file->has_writes = file->is_truncated = false;
        return CALL_GO(file->vfs, picketCommitTruncation(file->handle));
    case ABI_FCNTL_CKPT_START:
    case ABI_FCNTL_CKPT_DONE:
        return CALL_GO(file->vfs,
                       picketSetBackfilling(file->handle, opcode == ABI_FCNTL_CKPT_START));
    case ABI_FCNTL_PRAGMA:
        return handle_pragma(file, argument);
    case ABI_FCNTL_PDB:
        file->connection = argument;
        return ABI_OK;
    case ABI_FCNTL_VFSNAME:
        *(char **)argument = file->vfs->sqlite.mprintf("%s", file->vfs->base.zName);
        return ABI_OK;
    default:
        return ABI_NOTFOUND;
    }
}

static int map_index(abi_file *base, int region, int size, int extends, void volatile **address) {
    picket_file *file = (picket_file *)base;
    return CALL_GO(file->vfs, picketMapIndex(file->handle, region, size, (uintptr_t *)address));
}

static int lock_index(abi_file *base, int first_slot, int slot_count, int flags) {
    picket_file *file = (picket_file *)base;
    return CALL_GO(file->vfs, picketLockIndex(file->handle, first_slot, slot_count, flags));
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
    .xSync = picket_sync_nothing,
    .xFileSize = get_database_size,
    .xLock = lock_database,
    .xUnlock = unlock_database,
    .xCheckReservedLock = check_reserved_lock,
    .xFileControl = control_database,
    .xSectorSize = picket_get_sector_size,
    .xDeviceCharacteristics = picket_get_characteristics,
    .xShmMap = map_index,
    .xShmLock = lock_index,
    .xShmBarrier = order_index_accesses,
    .xShmUnmap = unmap_index,
    PICKET_UNMAPPED_FILE_METHODS,
};

int picket_open_database(picket_vfs *vfs, picket_open_request *request, picket_file *file) {
    *file = (picket_file){.vfs = vfs};
    int code = CALL_GO(vfs, picketOpen(vfs, request, &file->handle));
    if (code == ABI_OK) {
        file->base.pMethods = &methods;
    }
    return code;
}
