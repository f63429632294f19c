// The sqlite3_vfs object: registration, the namespace, and delegation to the default VFS.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/param.h>

#include "glue.h"
#include "register.h"

enum { MAX_PATH_SIZE = 1024 };

static abi_vfs *get_local(abi_vfs *base) { return ((picket_vfs *)base)->local; }

// sqlite3_database_file_object reads the memory before name, so name must be SQLite's own copy.
// SQLite stores the name of a WAL directly after that of the rollback journal.
static bool is_original_name(const char *name, int flags) {
    size_t distance = flags & ABI_OPEN_WAL ? strlen(name) - strlen("-wal") + sizeof "-journal" : 0;
    return picket_find_file(KEY_JOURNAL_NAME, (uintptr_t)name - distance, NULL) != NULL;
}

// Several connections can have a journal of one name, and it must end the writes of its own.
static int refuse_copied_name(picket_vfs *vfs) {
    static const char cause[] = "a VFS that wraps picket has passed a copy of a journal's name to "
                                "xOpen: pass SQLite's pointer, or use PRAGMA journal_mode=MEMORY";
    picket_log(vfs, ABI_CANTOPEN, cause);
    picket_set_thread_error(cause, sizeof cause);
    return ABI_CANTOPEN;
}

static int open_file(abi_vfs *base, const char *name, abi_file *file, int flags, int *out_flags) {
    picket_vfs *vfs = picket_get_current_vfs((picket_vfs *)base);
    file->pMethods = NULL;
    if (out_flags != NULL) {
        *out_flags = flags;
    }
    if (name == NULL || (flags & ABI_OPEN_DELETEONCLOSE)) {
        return picket_open_journal(vfs, NULL, (picket_journal *)file);
    }
    if (flags & ABI_OPEN_MAIN_DB) {
        int code = picket_open_main_file(vfs, name, file, flags);
        if (out_flags != NULL && picket_is_database(file) && ((picket_file *)file)->is_reader) {
            *out_flags = (flags & ~(ABI_OPEN_READWRITE | ABI_OPEN_CREATE)) | ABI_OPEN_READONLY;
        }
        return code;
    }
    if ((flags & (ABI_OPEN_WAL | ABI_OPEN_MAIN_JOURNAL)) && !is_original_name(name, flags)) {
        // A forked child has no record of the databases that it has inherited.
        return picket_is_forked((picket_vfs *)base) ? ABI_IOERR : refuse_copied_name(vfs);
    }
    if (flags & ABI_OPEN_WAL) {
        abi_file *database = vfs->sqlite.database_file_object(name);
        if (!picket_is_database(database)) {
            picket_log(vfs, ABI_CANTOPEN, "WAL mode is declined under a VFS that wraps picket");
            return ABI_CANTOPEN;
        }
        return picket_open_wal((picket_file *)database, (picket_wal *)file);
    }
    if (flags & ABI_OPEN_SUPER_JOURNAL) {
        return picket_open_super_journal(vfs, name, (picket_super_journal *)file);
    }
    abi_file *database =
        flags & ABI_OPEN_MAIN_JOURNAL ? vfs->sqlite.database_file_object(name) : NULL;
    return picket_open_journal(vfs, database, (picket_journal *)file);
}

// Journals and WALs disappear with their last handle.
static int delete_file(abi_vfs *base, const char *name, int syncs_directory) {
    return syncs_directory ? picket_delete_super_journal(name) : ABI_OK;
}

// No journal is ever hot, since the volume holds only whole transactions, and SQLite learns of WAL
// mode from the database header. For super-journals, see superjournal.c. The other flags concern
// the local path of PRAGMA temp_store_directory.
static int check_access(abi_vfs *base, const char *name, int flags, int *result) {
    *result = flags == ABI_ACCESS_EXISTS && picket_has_super_journal(name);
    return flags == ABI_ACCESS_EXISTS
               ? ABI_OK
               : get_local(base)->xAccess(get_local(base), name, flags, result);
}

static void *open_library(abi_vfs *base, const char *path) {
    return get_local(base)->xDlOpen(get_local(base), path);
}

static void get_library_error(abi_vfs *base, int capacity, char *message) {
    get_local(base)->xDlError(get_local(base), capacity, message);
}

static abi_function find_symbol(abi_vfs *base, void *library, const char *symbol) {
    return get_local(base)->xDlSym(get_local(base), library, symbol);
}

static void close_library(abi_vfs *base, void *library) {
    get_local(base)->xDlClose(get_local(base), library);
}

static int get_randomness(abi_vfs *base, int size, char *output) {
    return get_local(base)->xRandomness(get_local(base), size, output);
}

static int sleep_thread(abi_vfs *base, int microseconds) {
    return picket_wait_for_lock(LOAD(((picket_vfs *)base)->current), microseconds)
               ? microseconds
               : get_local(base)->xSleep(get_local(base), microseconds);
}

static int get_julian_day(abi_vfs *base, double *day) {
    return get_local(base)->xCurrentTime(get_local(base), day);
}

static int get_julian_milliseconds(abi_vfs *base, abi_int64 *milliseconds) {
    return get_local(base)->xCurrentTimeInt64(get_local(base), milliseconds);
}

// SQLite reports the result as sqlite3_system_errno. The errors of a cluster have no errno, and a
// stale one would name a wrong cause.
static int get_last_error(abi_vfs *base, int capacity, char *message) {
    if (capacity > 0) {
        char *text = picket_copy_last_error();
        snprintf(message, capacity, "%s", text != NULL ? text : "");
        free(text);
    }
    return 0;
}

// This VFS has no system calls to override.
static int set_system_call(abi_vfs *base, const char *name, abi_function function) {
    return name == NULL ? ABI_OK : ABI_NOTFOUND;
}

static abi_function get_system_call(abi_vfs *base, const char *name) { return NULL; }

static const char *get_next_system_call(abi_vfs *base, const char *name) { return NULL; }

int picket_register_vfs(const abi_routines *routines) {
    if (routines->vfs_find("picket") != NULL) {
        return ABI_OK;
    }
    abi_vfs *local = routines->vfs_find(NULL);
    picket_vfs *vfs = local == NULL ? NULL : malloc(sizeof *vfs);
    if (vfs == NULL) {
        return ABI_ERROR;
    }
    int file_size = sizeof(union {
        picket_file database;
        picket_wal wal;
        picket_journal journal;
        picket_super_journal super_journal;
    });
    vfs->local = local;
    vfs->fork_count = 0;
    vfs->current = vfs;
    vfs->sqlite = *routines;
    vfs->base = (abi_vfs){
        .iVersion = 3,
        .szOsFile = MAX(local->szOsFile, MAX(file_size, picket_pending_file_size)),
        .mxPathname = MAX_PATH_SIZE,
        .zName = "picket",
        .xOpen = open_file,
        .xDelete = delete_file,
        .xAccess = check_access,
        .xFullPathname = picket_resolve_name,
        .xDlOpen = open_library,
        .xDlError = get_library_error,
        .xDlSym = find_symbol,
        .xDlClose = close_library,
        .xRandomness = get_randomness,
        .xSleep = sleep_thread,
        .xCurrentTime = get_julian_day,
        .xGetLastError = get_last_error,
        .xCurrentTimeInt64 = get_julian_milliseconds,
        .xSetSystemCall = set_system_call,
        .xGetSystemCall = get_system_call,
        .xNextSystemCall = get_next_system_call,
    };
    int code = routines->vfs_register(&vfs->base, false);
    if (code == ABI_OK) {
        picket_find_cache_lookup(routines);
    }
    return code;
}
