// Keeps a local file without a rollback journal from committing beside a change of a Picket
// database.
//
// In WAL mode and with journal_mode=OFF, the first phase of that file's commit is final, and may
// precede every call of the commit to this VFS. So the write lock of a Picket database puts a guard
// on the connection's local files. It refuses their commits while a Picket database has changes,
// and delays them until the pending commits that the transaction can have read are durable.
#include <stddef.h>
#include <stdlib.h>
#include <string.h>

#include "glue.h"

// It replaces the methods of a database file or a WAL until the close.
typedef struct file_guard {
    struct file_guard *next;
    abi_file *file; // NULL while the guard is unused.
    abi_io_methods methods;
    const abi_io_methods *original;
    picket_vfs *vfs;
    sqlite_pager *pager;
    bool is_wal;
    bool has_irreversible_changes; // A refusal would corrupt the file.
    uint32_t
        data_version; // The pager's, when that was set. A commit and a failed rollback raise it.
} file_guard;

// A host can replace pMethods with its own copy, so guards are found by the address of their file.
// They are reused and never unlinked, so a lookup needs no lock.
enum { BUCKET_COUNT = 1021 };
static file_guard *buckets[BUCKET_COUNT];

static file_guard **get_bucket(const abi_file *file) {
    return &buckets[(uintptr_t)file % BUCKET_COUNT];
}

static file_guard *find_guard(const abi_file *file) {
    file_guard *guard = LOAD(*get_bucket(file));
    while (guard != NULL && LOAD(guard->file) != file) {
        guard = guard->next;
    }
    return guard;
}

// Returns NULL without memory.
static file_guard *allocate_guard(abi_file *file) {
    file_guard **bucket = get_bucket(file), *guard;
    for (guard = LOAD(*bucket); guard != NULL; guard = guard->next) {
        if (COMPARE_AND_SWAP(guard->file, &(abi_file *){NULL}, file)) {
            return guard;
        }
    }
    if ((guard = calloc(1, sizeof *guard)) != NULL) {
        guard->file = file;
        while (!COMPARE_AND_SWAP(*bucket, &guard->next, guard)) {
        }
    }
    return guard;
}

static file_guard *install_guard(picket_vfs *vfs, sqlite_pager *pager, abi_file *file);

// During the writes of a backup to a shared cache, the result is its last user, which may be
// closed.
static sqlite3 *get_connection(const file_guard *guard) {
    return guard->pager->pBusyHandlerArg->db;
}

static int close_guarded_file(abi_file *file) {
    file_guard *guard = find_guard(file);
    file->pMethods = guard->original;
    __atomic_store_n(&guard->file, NULL, __ATOMIC_SEQ_CST);
    return file->pMethods->xClose(file);
}

static void record_changes(file_guard *guard) {
    guard->has_irreversible_changes = picket_has_irreversible_changes(guard->pager);
    guard->data_version = guard->pager->iDataVersion;
}

// Reports whether a write is the first one of its transaction that a rollback could not undo. With
// a shared cache, the other frames of a WAL can be another connection's, which a read spills.
static bool is_final_write(const file_guard *guard, const void *data, int size) {
    if (guard->is_wal) {
        return size == WAL_FRAME_HEADER_SIZE &&
               picket_decode_frame_header(data).commit_page_count != 0;
    }
    return picket_has_irreversible_changes(guard->pager) &&
           !(guard->has_irreversible_changes && guard->data_version == guard->pager->iDataVersion);
}

// SQLite cannot commit a pager in PAGER_ERROR, which lasts beyond the rollback while a statement is
// open.
static bool has_committable_changes(const picket_file *file) {
    return file->pager->eState >= PAGER_WRITER_CACHEMOD && file->pager->eState != PAGER_ERROR;
}

static bool has_provisional_reads(const picket_file *file) {
    return file->pager->eState == PAGER_WRITER_LOCKED && picket_may_group(file) &&
           picket_may_have_read_pending_commits(file);
}

static int check_final_write(const file_guard *guard) {
    if (picket_is_used_by_non_writer(guard->pager)) {
        return ABI_OK; // A read is spilling the pages of another connection's transaction.
    }
    uint64_t key = (uintptr_t)get_connection(guard);
    if (picket_find_file(KEY_GUARDED_CONNECTION, key, has_committable_changes) != NULL) {
        return CALL_ENGINE(guard->vfs, OP_REFUSE_LOCAL_COMMIT);
    }
    picket_file *reader = picket_find_file(KEY_GUARDED_CONNECTION, key, has_provisional_reads);
    return reader != NULL ? picket_await_pending_commits(reader, false) : ABI_OK;
}

static int write_guarded_file(abi_file *file, const void *data, int size, abi_int64 offset) {
    file_guard *guard = find_guard(file);
    int code = is_final_write(guard, data, size) ? check_final_write(guard) : ABI_OK;
    if (code != ABI_OK) {
        return code;
    }
    record_changes(guard);
    return guard->original->xWrite(file, data, size, offset);
}

// guard is that of a database file, whose WAL may be closed.
static int guard_wal(const file_guard *guard, sqlite3 *connection) {
    if (guard->pager->journalMode != PAGER_JOURNALMODE_WAL) {
        return ABI_OK;
    }
    const abi_routines *sqlite = &guard->vfs->sqlite;
    abi_file *wal = NULL;
    const char *schema;
    for (int index = 0; (schema = sqlite->db_name(connection, index)) != NULL; index++) {
        if (sqlite->db_filename(connection, schema) == guard->pager->zFilename) {
            sqlite->file_control(connection, schema, ABI_FCNTL_JOURNAL_POINTER, &wal);
        }
    }
    bool is_open = wal != NULL && wal->pMethods != NULL;
    return !is_open || install_guard(guard->vfs, guard->pager, wal) ? ABI_OK : ABI_IOERR_NOMEM;
}

// After the change to WAL mode, SQLite opens the WAL only at the next read. This call or, in
// exclusive mode, one of the next two comes between that open and the first write.
static int lock_guarded_index(abi_file *file, int slot, int slot_count, int flags) {
    file_guard *guard = find_guard(file);
    bool starts_writing =
        slot == WRITE_SLOT && !(flags & ABI_SHM_UNLOCK) && guard->pager->eState == PAGER_READER;
    int code = starts_writing ? guard_wal(guard, get_connection(guard)) : ABI_OK;
    return code == ABI_OK ? guard->original->xShmLock(file, slot, slot_count, flags) : code;
}

static int lock_guarded_database(abi_file *file, int level) {
    file_guard *guard = find_guard(file);
    int code =
        guard->pager->eState == PAGER_READER ? guard_wal(guard, get_connection(guard)) : ABI_OK;
    return code == ABI_OK ? guard->original->xLock(file, level) : code;
}

static int get_guarded_size(abi_file *file, abi_int64 *size) {
    file_guard *guard = find_guard(file);
    bool starts_reading = guard->pager->exclusiveMode && guard->pager->eState == PAGER_OPEN;
    int code = starts_reading ? guard_wal(guard, get_connection(guard)) : ABI_OK;
    return code == ABI_OK ? guard->original->xFileSize(file, size) : code;
}

// Returns NULL without memory.
static file_guard *install_guard(picket_vfs *vfs, sqlite_pager *pager, abi_file *file) {
    const abi_io_methods *original = file->pMethods;
    file_guard *guard = find_guard(file);
    if (guard != NULL && guard->original != original && guard->pager == pager) {
        return guard;
    }
    if (guard == NULL && (guard = allocate_guard(file)) == NULL) {
        return NULL;
    }
    guard->original = original;
    guard->vfs = vfs;
    guard->pager = pager;
    guard->is_wal = file != pager->fd;
    memcpy(&guard->methods, original,
           original->iVersion == 1   ? offsetof(abi_io_methods, xShmMap)
           : original->iVersion == 2 ? offsetof(abi_io_methods, xFetch)
                                     : sizeof *original);
    guard->methods.xClose = close_guarded_file;
    guard->methods.xWrite = write_guarded_file;
    if (!guard->is_wal) {
        guard->methods.xLock = lock_guarded_database;
        guard->methods.xShmLock = lock_guarded_index;
        guard->methods.xFileSize = get_guarded_size;
    }
    file->pMethods = &guard->methods;
    return guard;
}

static int guard_database(picket_file *file, sqlite_pager *pager) {
    if (pager == NULL || picket_get_pager(file) == NULL) {
        return CALL_ENGINE(file->vfs, OP_REFUSE_PAGER_LAYOUT);
    }
    file_guard *guard = install_guard(file->vfs, pager, pager->fd);
    if (guard == NULL) {
        return ABI_IOERR_NOMEM;
    }
    picket_set_file_key(file, KEY_GUARDED_CONNECTION, (uintptr_t)*file->connection);
    record_changes(guard);
    return guard_wal(guard, *file->connection);
}

// Accompanies the write lock of file. A file that is attached afterwards commits after file, whose
// own first phase sees its changes.
int picket_guard_local_files(picket_file *file) {
    if (picket_get_schema(file, FIRST_ATTACHED_INDEX) == NULL) {
        return ABI_OK;
    }
    int code = ABI_OK;
    for (picket_schema schema = {0}; code == ABI_OK && picket_find_next_schema(file, &schema);) {
        if (schema.file == NULL && schema.is_persistent) {
            code = guard_database(file, schema.pager);
        }
    }
    return code;
}
