// Keeps a local file in WAL mode from committing beside a change of a Picket database.
//
// Nothing reveals that file's changes before its commit frame, which may precede every call of the
// commit to this VFS. So a guard replaces the methods of its WAL, and refuses writes for as long as
// a Picket database of the connection is known to have changes.
#include <stddef.h>
#include <stdlib.h>
#include <string.h>

#include "glue.h"

// It stays on its file until the close, because another connection can share that file's cache.
typedef struct {
    abi_io_methods methods;
    const abi_io_methods *original;
    picket_vfs *vfs;
    int reference_count; // One for the open file, and one for each picket_guard_reference.
    bool has_read_lock;
} file_guard;

struct picket_guard_reference {
    file_guard *guard;
    struct picket_guard_reference *next;
};

static void release_guard(file_guard *guard) {
    if (__atomic_sub_fetch(&guard->reference_count, 1, __ATOMIC_SEQ_CST) == 0) {
        free(guard);
    }
}

static int check_guard(file_guard *guard) {
    return LOAD(guard->reference_count) > 1 ? CALL_GO(guard->vfs, OP_REFUSE_LOCAL_COMMIT) : ABI_OK;
}

static int close_guarded_file(abi_file *file) {
    file_guard *guard = (file_guard *)file->pMethods;
    file->pMethods = guard->original;
    release_guard(guard);
    return file->pMethods->xClose(file);
}

static int write_guarded_wal(abi_file *file, const void *data, int size, abi_int64 offset) {
    file_guard *guard = (file_guard *)file->pMethods;
    int code = check_guard(guard);
    return code == ABI_OK ? guard->original->xWrite(file, data, size, offset) : code;
}

// A recovery takes the write lock too, but without a read lock.
static int lock_guarded_index(abi_file *file, int slot, int slot_count, int flags) {
    file_guard *guard = (file_guard *)file->pMethods;
    bool is_unlock = flags & ABI_SHM_UNLOCK;
    int code =
        slot == WRITE_SLOT && !is_unlock && guard->has_read_lock ? check_guard(guard) : ABI_OK;
    if (code == ABI_OK) {
        code = guard->original->xShmLock(file, slot, slot_count, flags);
    }
    if (code == ABI_OK && slot >= FIRST_READ_SLOT && !(flags & ABI_SHM_EXCLUSIVE)) {
        guard->has_read_lock = !is_unlock;
    }
    return code;
}

// Returns NULL without memory.
static file_guard *install_guard(picket_vfs *vfs, abi_file *file, bool is_wal) {
    const abi_io_methods *original = file->pMethods;
    if (original->xClose == close_guarded_file) {
        return (file_guard *)original;
    }
    file_guard *guard = malloc(sizeof *guard);
    if (guard == NULL) {
        return NULL;
    }
    *guard = (file_guard){.original = original, .vfs = vfs, .reference_count = 1};
    memcpy(&guard->methods, original,
           original->iVersion == 1   ? offsetof(abi_io_methods, xShmMap)
           : original->iVersion == 2 ? offsetof(abi_io_methods, xFetch)
                                     : sizeof *original);
    guard->methods.xClose = close_guarded_file;
    if (is_wal) {
        guard->methods.xWrite = write_guarded_wal;
    } else {
        guard->methods.xShmLock = lock_guarded_index;
    }
    file->pMethods = &guard->methods;
    return guard;
}

static int add_guard(picket_file *file, const picket_schema *local) {
    // After the change to WAL mode, SQLite opens the WAL only at the next read.
    bool has_wal = local->journal->pMethods != NULL;
    file_guard *guard =
        install_guard(file->vfs, has_wal ? local->journal : local->database, has_wal);
    struct picket_guard_reference *reference = guard == NULL ? NULL : malloc(sizeof *reference);
    if (reference == NULL) {
        return ABI_IOERR_NOMEM;
    }
    __atomic_fetch_add(&guard->reference_count, 1, __ATOMIC_SEQ_CST);
    *reference = (struct picket_guard_reference){guard, file->guards};
    file->guards = reference;
    return ABI_OK;
}

static int add_guards(picket_file *file, bool includes_later) {
    if (picket_get_schema(file, FIRST_ATTACHED_INDEX) == NULL) {
        return ABI_OK;
    }
    int code = ABI_OK;
    for (picket_schema schema = {0}; code == ABI_OK && picket_find_next_schema(file, &schema) &&
                                     (includes_later || schema.file != file);) {
        if (schema.file == NULL && schema.is_persistent && picket_is_in_wal_mode(&schema)) {
            code = add_guard(file, &schema);
        }
    }
    return code;
}

// Is for the exclusive lock of a rollback mode, which SQLite takes at the start of the commit, and
// for the header of its journal, which follows that lock in BEGIN EXCLUSIVE.
int picket_guard_earlier_wals(picket_file *file) {
    if (picket_get_schema(file, FIRST_ATTACHED_INDEX) == NULL) {
        return ABI_OK;
    }
    for (picket_schema writer = {0}; picket_find_next_writer(file, &writer);) {
        if (writer.file == file && picket_has_known_changes(&writer)) {
            return add_guards(file, false);
        }
    }
    return ABI_OK;
}

// Is for the first phase of a commit that has changes.
int picket_guard_all_wals(picket_file *file) { return add_guards(file, true); }

void picket_release_local_wals(picket_file *file) {
    while (file->guards != NULL) {
        struct picket_guard_reference *reference = file->guards;
        file->guards = reference->next;
        release_guard(reference->guard);
        free(reference);
    }
}
