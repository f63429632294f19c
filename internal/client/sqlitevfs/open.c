// The xOpen of a main database file, and the file of an open that depends on the database's role.
//
// ATTACH and VACUUM INTO inherit their connection's VFS, and call xOpen as sqlite3_open_v2 does.
// If OP_OPEN needs the role, it answers SQLITE_NOTFOUND. The file is then pending until
// SQLITE_FCNTL_PDB names the connection, which is still part of SQLite's open.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "glue.h"
#include "register.h"

static _Atomic pthread_t exiting_thread;

__attribute__((destructor)) static void record_exiting_thread(void) {
    exiting_thread = pthread_self();
}

typedef struct {
    abi_file base;
    picket_vfs *vfs;
    const char *name; // The argument of xOpen, which also holds the URI parameters.
    int flags;        // Of OP_OPEN.
    uint32_t main_handle;
    int code; // Of the failed open. SQLite ignores the result of SQLITE_FCNTL_PDB.
} pending_file;

// Returns the payload of OP_OPEN, which the caller frees, or NULL.
static char *encode_uri(const pending_file *request, size_t *size) {
    const abi_routines *sqlite = &request->vfs->sqlite;
    char *payload;
    FILE *stream = open_memstream(&payload, size);
    if (stream == NULL) {
        return NULL;
    }
    const char *name = request->name, *key;
    int name_size = strcspn(name, (char[]){NAME_SUFFIX_SEPARATOR, '\0'});
    bool has_failed = fprintf(stream, "%.*s%c", name_size, name, '\0') < 0;
    for (int index = 0; (key = sqlite->uri_key(name, index)) != NULL; index++) {
        has_failed |=
            fprintf(stream, "%s%c%s%c", key, '\0', sqlite->uri_parameter(name, key), '\0') < 0;
    }
    if (fclose(stream) != 0 || has_failed) {
        free(payload);
        return NULL;
    }
    return payload;
}

// Changes file only if it succeeds.
static int open_database(pending_file request, abi_file *file) {
    size_t size;
    char *payload = encode_uri(&request, &size);
    if (payload == NULL) {
        return ABI_IOERR_NOMEM;
    }
    abi_int64 handle;
    picket_shared_memory memory;
    int code =
        CALL_ENGINE(request.vfs, OP_OPEN, .argument = request.flags, .handle = request.main_handle,
                    .payload = payload, .size = size, .result = &handle, .memory = &memory);
    free(payload);
    if (code == ABI_OK) {
        picket_initialize_database((picket_file *)file, request.vfs, request.name, handle, &memory);
    }
    return code;
}

static int close_pending(abi_file *base) { return ABI_OK; }

// SQLite reads the header before it names the connection. A pending database is missing or empty.
static int read_pending(abi_file *base, void *data, int size, abi_int64 offset) {
    memset(data, 0, size);
    return ABI_IOERR_SHORT_READ;
}

static int write_pending(abi_file *base, const void *data, int size, abi_int64 offset) {
    return ((pending_file *)base)->code;
}

static int truncate_pending(abi_file *base, abi_int64 size) { return ((pending_file *)base)->code; }

static int get_pending_size(abi_file *base, abi_int64 *size) {
    return ((pending_file *)base)->code;
}

static void set_role(pending_file *file, sqlite3 *connection) {
    const abi_routines *sqlite = &file->vfs->sqlite;
    // With SQLITE_ENABLE_API_ARMOR the name is NULL until sqlite3_open_v2 has opened main.
    const char *main_name = sqlite->db_filename(connection, "main");
    abi_file *main_file = NULL;
    if (main_name != NULL) {
        sqlite->file_control(connection, "main", ABI_FCNTL_FILE_POINTER, &main_file);
    }
    if (picket_is_database(main_file) && !picket_is_inherited(((picket_file *)main_file)->vfs)) {
        file->main_handle = ((picket_file *)main_file)->handle;
        file->flags |= OPEN_HAS_MAIN;
    }
    // Under a VFS that wraps this one, only the name identifies the main file.
    bool is_attached =
        picket_is_database(main_file) || (main_name != NULL && strcmp(main_name, file->name) != 0);
    file->flags |= is_attached ? OPEN_AS_ATTACHED : OPEN_AS_MAIN;
}

static int control_pending(abi_file *base, int opcode, void *argument) {
    if (opcode != ABI_FCNTL_PDB) {
        return ABI_NOTFOUND;
    }
    pending_file *file = (pending_file *)base;
    set_role(file, *(sqlite3 **)argument);
    int code = open_database(*file, base);
    if (code != ABI_OK) {
        return file->code = code;
    }
    return base->pMethods->xFileControl(base, opcode, argument);
}

// A transaction fails at xFileSize, which SQLite calls with nolock=1 too.
static const abi_io_methods methods = {
    .iVersion = 2,
    .xClose = close_pending,
    .xRead = read_pending,
    .xWrite = write_pending,
    .xTruncate = truncate_pending,
    .xSync = picket_sync_nothing,
    .xFileSize = get_pending_size,
    .xFileControl = control_pending,
    .xSectorSize = picket_get_sector_size,
    .xDeviceCharacteristics = picket_get_characteristics,
    PICKET_PRIVATE_FILE_METHODS,
};

const int picket_pending_file_size = sizeof(pending_file);

int picket_open_main_file(picket_vfs *vfs, const char *name, abi_file *file, int flags) {
    picket_notify_open();
    picket_take_pending_name();
    picket_reserve_standard_descriptors();
    pending_file request = {{&methods}, vfs, name, .code = ABI_CANTOPEN};
    request.flags = (flags & ABI_OPEN_CREATE ? OPEN_CREATES : 0) |
                    (flags & ABI_OPEN_READWRITE ? 0 : OPEN_READ_ONLY) |
                    (pthread_equal(pthread_self(), exiting_thread) ? OPEN_IN_DESTRUCTOR : 0);
    int code = open_database(request, file);
    if (code != ABI_NOTFOUND) {
        return code;
    }
    *(pending_file *)file = request;
    return ABI_OK;
}
