// The entry points for the loadable extension and for the statically linked driver.
#ifndef PICKET_REGISTER_H
#define PICKET_REGISTER_H

#include <pthread.h>
#include <stdbool.h>

#include "abi.h"
#include "call.h"

// Starts the Go runtime unless it has started, and returns NULL or the reason for a failure. If it
// is set, as in the extension, every call into Go is a hand-off to handoff.go.
extern const char *(*picket_ensure_runtime)(void)__attribute__((visibility("hidden")));

// Precedes the start of that runtime.
void picket_enable_handoff(void);

// Starts a Go runtime in a forked child, and returns its queue or NULL. A Go host has no such
// routine.
typedef picket_request_queue *picket_restart_routine(void);
extern picket_restart_routine *_Atomic picket_restart_runtime __attribute__((visibility("hidden")));

// Creates a thread that is not the Go runtime's.
extern __typeof__(pthread_create) *picket_create_thread __attribute__((visibility("hidden")));

// The number of such threads, and NULL or a check whether only they and the runtime's remain.
extern _Atomic int picket_heartbeat_thread_count __attribute__((visibility("hidden")));
extern bool (*picket_has_host_ended)(void) __attribute__((visibility("hidden")));

// The absolute path of the extension, or NULL.
extern const char *picket_library_path __attribute__((visibility("hidden")));

// Takes the URI parameters share and config, or NULL for a missing one. Returns the absolute path
// of the configuration if the open uses the agent, and otherwise NULL.
const char *picket_find_shared_config(const char *share, const char *path);

// Returns this thread's most recent error, or NULL.
const char *picket_get_thread_error(void) __attribute__((visibility("hidden")));

// Registers the VFS "picket" with the SQLite that provides routines, unless it has one already.
int picket_register_vfs(const abi_routines *routines);

// Makes the local VFS of the SQLite that provides routines refuse a path that contains vfs=picket.
void picket_refuse_literal_uris(const abi_routines *routines);

// Is called at each attempt to open a Picket database.
extern void (*picket_notify_open)(void) __attribute__((visibility("hidden")));

// Is called, unless it is NULL, when SQLite names the connection of a Picket database.
extern void (*picket_notify_connection)(sqlite3 *, const abi_routines *)
    __attribute__((visibility("hidden")));

// Reports whether this thread has called xFullPathname since its last xOpen or call of this.
bool picket_take_pending_name(void) __attribute__((visibility("hidden")));

// Opens /dev/null on each closed descriptor below 3, which no socket or file may get.
void picket_reserve_standard_descriptors(void) __attribute__((visibility("hidden")));

// Returns the most recent error of this thread, or else of the process, or "". The caller frees it.
char *picket_copy_last_error(void);

// Drains and releases every open database.
void picket_close_databases(void);

#endif
