// The xOpen of a main database file, and the file of an open that depends on the database's role.
//
// ATTACH and VACUUM INTO inherit their connection's VFS, and call xOpen as sqlite3_open_v2 does.
// If OP_OPEN needs the role, it answers SQLITE_NOTFOUND. The file is then pending until
// SQLITE_FCNTL_PDB names the connection, which is still part of SQLite's open.
#include <pthread.h>
#include <string.h>

#include "glue.h"
#include "register.h"

static _Atomic pthread_t exiting_thread;

__attribute__((destructor)) static void record_exiting_thread(void) {
    exiting_thread = pthread_self();
}

typedef struct {
    abi_file base;
    picket_open_request request;
    int code; // Of the failed open. SQLite ignores the result of SQLITE_FCNTL_PDB.
} pending_file;

// Changes file only if it succeeds.
static int open_database(picket_open_request request, abi_file *file) {
    picket_attachment attachment;
    int code = picket_create_attachment(&request, &attachment);
    if (code == ABI_OK) {
        picket_initialize_database((picket_file *)file, request.vfs, request.name, &attachment);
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

static void set_role(picket_open_request *request, sqlite3 *connection) {
    const abi_routines *sqlite = &request->vfs->sqlite;
    // With SQLITE_ENABLE_API_ARMOR the name is NULL until sqlite3_open_v2 has opened main.
    const char *main_name = sqlite->db_filename(connection, "main");
    abi_file *main_file = NULL;
    if (main_name != NULL) {
        sqlite->file_control(connection, "main", ABI_FCNTL_FILE_POINTER, &main_file);
    }
    if (picket_is_database(main_file) && !picket_is_inherited(((picket_file *)main_file)->vfs)) {
        request->main_file = (picket_file *)main_file;
    }
    // Under a VFS that wraps this one, only the name identifies the main file.
    bool is_attached = picket_is_database(main_file) ||
                       (main_name != NULL && strcmp(main_name, request->name) != 0);
    request->flags |= is_attached ? OPEN_AS_ATTACHED : OPEN_AS_MAIN;
}

static int control_pending(abi_file *base, int opcode, void *argument) {
    if (opcode != ABI_FCNTL_PDB) {
        return ABI_NOTFOUND;
    }
    pending_file *file = (pending_file *)base;
    set_role(&file->request, *(sqlite3 **)argument);
    int code = open_database(file->request, base);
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
    picket_open_request request = {
        vfs, name,
        .shared_config_path = picket_find_shared_config(vfs->sqlite.uri_parameter(name, "share"),
                                                        vfs->sqlite.uri_parameter(name, "config"))};
    request.flags = (flags & ABI_OPEN_CREATE ? OPEN_CREATES : 0) |
                    (flags & ABI_OPEN_READWRITE ? 0 : OPEN_READ_ONLY) |
                    (pthread_equal(pthread_self(), exiting_thread) ? OPEN_IN_DESTRUCTOR : 0);
    int code = open_database(request, file);
    if (code != ABI_NOTFOUND) {
        return code;
    }
    *(pending_file *)file = (pending_file){{&methods}, request, ABI_CANTOPEN};
    return ABI_OK;
}
