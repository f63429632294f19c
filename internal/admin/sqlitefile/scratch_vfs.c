// The VFS through which SQLite recovers and checks a scratch copy. scratch.go has its files.
#include <stdio.h>

#include "_cgo_export.h"

abi_vfs *sqlite3_vfs_find(const char *name);
int sqlite3_vfs_register(abi_vfs *vfs, int is_default);

enum { SECTOR_SIZE = 4096 };

typedef struct {
    abi_file base;
    char *name; // SQLite keeps it until the close.
} scratch_file;

static char *get_name(abi_file *file) { return ((scratch_file *)file)->name; }

static int close_file(abi_file *file) { return ABI_OK; }

static int read_file(abi_file *file, void *data, int size, abi_int64 offset) {
    return picketReadScratch(get_name(file), data, size, offset);
}

static int write_file(abi_file *file, const void *data, int size, abi_int64 offset) {
    return picketWriteScratch(get_name(file), (void *)data, size, offset);
}

static int truncate_file(abi_file *file, abi_int64 size) {
    return picketTruncateScratch(get_name(file), size);
}

static int get_file_size(abi_file *file, abi_int64 *size) {
    return picketGetScratchSize(get_name(file), size);
}

// The copy is private and need not be durable, so it has no locks and no syncs.
static int ignore_request(abi_file *file, int argument) { return ABI_OK; }

static int check_reserved_lock(abi_file *file, int *is_reserved) {
    *is_reserved = 0;
    return ABI_OK;
}

static int ignore_control(abi_file *file, int opcode, void *argument) { return ABI_NOTFOUND; }

static int get_sector_size(abi_file *file) { return SECTOR_SIZE; }

static int get_characteristics(abi_file *file) { return 0; }

static const abi_io_methods methods = {
    .iVersion = 1,
    .xClose = close_file,
    .xRead = read_file,
    .xWrite = write_file,
    .xTruncate = truncate_file,
    .xSync = ignore_request,
    .xFileSize = get_file_size,
    .xLock = ignore_request,
    .xUnlock = ignore_request,
    .xCheckReservedLock = check_reserved_lock,
    .xFileControl = ignore_control,
    .xSectorSize = get_sector_size,
    .xDeviceCharacteristics = get_characteristics,
};

// The default VFS serves all other names, such as that of a super-journal in a hot journal.
static abi_vfs *local_vfs;

static int open_file(abi_vfs *vfs, const char *name, abi_file *file, int flags, int *out_flags) {
    abi_int64 size;
    if (picketGetScratchSize((char *)name, &size) != ABI_OK) {
        return local_vfs->xOpen(local_vfs, name, file, flags, out_flags);
    }
    *(scratch_file *)file = (scratch_file){.base.pMethods = &methods, .name = (char *)name};
    if (out_flags != NULL) {
        *out_flags = flags;
    }
    return ABI_OK;
}

// An empty file counts as missing. A local file belongs to the source, and is never deleted.
static int delete_file(abi_vfs *vfs, const char *name, int syncs_directory) {
    int code = picketTruncateScratch((char *)name, 0);
    return code == ABI_NOTFOUND ? ABI_OK : code;
}

static int check_access(abi_vfs *vfs, const char *name, int flags, int *result) {
    abi_int64 size;
    if (picketGetScratchSize((char *)name, &size) != ABI_OK) {
        return local_vfs->xAccess(local_vfs, name, flags, result);
    }
    *result = size > 0;
    return ABI_OK;
}

int picket_register_scratch_vfs(void) {
    static abi_vfs vfs;
    if ((local_vfs = sqlite3_vfs_find(NULL)) == NULL) {
        return ABI_ERROR;
    }
    vfs = *local_vfs;
    vfs.iVersion = 2;
    vfs.zName = "picket-scratch";
    vfs.xOpen = open_file;
    vfs.xDelete = delete_file;
    vfs.xAccess = check_access;
    return sqlite3_vfs_register(&vfs, 0);
}
