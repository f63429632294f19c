// Refuses a local file whose name is a Picket URI.
//
// Without SQLITE_OPEN_URI, SQLite takes "file:NAME?vfs=picket" for a path and calls only the
// default VFS. An automatic extension would miss ATTACH, and run after the file's creation, so this
// overrides the system call of that VFS.
#include <errno.h>
#include <fcntl.h>
#include <stdatomic.h>
#include <string.h>

#include "open.h"
#include "register.h"

typedef int open_routine(const char *path, int flags, int mode);

static open_routine *_Atomic next_open;
static _Atomic uint64_t literal_uri_count;

uint64_t picket_get_literal_uri_count(void) { return literal_uri_count; }

static bool is_picket_uri(const char *path) {
    const char *query = strchr(path, '?');
    return query != NULL && (strstr(query, "?vfs=picket") || strstr(query, "&vfs=picket"));
}

static int open_unless_uri(const char *path, int flags, int mode) {
    if (!is_picket_uri(path)) {
        return next_open(path, flags, mode);
    }
    literal_uri_count++;
    picket_set_thread_error(NULL, 0);
    picket_notify_open();
    errno = EPROTONOSUPPORT;
    return -1;
}

static int open_directly(const char *path, int flags, int mode) { return open(path, flags, mode); }

void picket_refuse_literal_uris(const abi_routines *routines) {
    abi_vfs *local = routines->vfs_find("unix"); // All its variants share the system calls.
    if (local == NULL || local->iVersion < 3 || !local->xGetSystemCall || !local->xSetSystemCall) {
        return;
    }
    open_routine *current_open = (open_routine *)local->xGetSystemCall(local, "open");
    if (current_open != NULL && current_open != open_unless_uri) {
        // With several copies of SQLite, none may depend on code of another, which can be unloaded.
        next_open = next_open == NULL ? current_open : open_directly;
        local->xSetSystemCall(local, "open", (abi_function)open_unless_uri);
    }
}
