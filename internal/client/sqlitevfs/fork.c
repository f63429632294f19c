// Keeps a forked child from using what its parent has opened, and lets it open files of its own.
#include <pthread.h>
#include <stdlib.h>

#include "glue.h"
#include "register.h"

const char picket_fork_message[] =
    "a connection does not survive fork: open a new one in the child, which needs free file "
    "descriptors, 1500 MiB of free address space (RLIMIT_AS), memfd_create and /proc, or else load "
    "libpicket after forking";

picket_restart_routine *_Atomic picket_restart_runtime;

// fork_count is the number of forks between the load and this process. The others are its values in
// the last process that has started a runtime, and that has opened a file.
static unsigned fork_count;
static _Atomic unsigned runtime_fork_count, open_fork_count;
static pthread_mutex_t restart_mutex = PTHREAD_MUTEX_INITIALIZER;

// A thread of the parent may have held any mutex.
static void reset_child(void) {
    fork_count++;
    pthread_mutex_init(&restart_mutex, NULL);
    picket_set_thread_error(NULL, 0);
}

__attribute__((constructor)) static void register_fork_handler(void) {
    pthread_atfork(NULL, NULL, reset_child);
}

// Reports whether the files of vfs are an ancestor's, or with NULL, whether the runtime is.
bool picket_is_inherited(const picket_vfs *vfs) {
    return (vfs != NULL ? vfs->fork_count : runtime_fork_count) != fork_count;
}

static bool report_fork(picket_vfs *vfs, bool is_inherited) {
    if (is_inherited && vfs != NULL) {
        picket_log(vfs, ABI_IOERR, picket_fork_message);
        picket_set_thread_error(picket_fork_message, sizeof picket_fork_message);
    }
    return is_inherited;
}

// Is picket_is_inherited that logs the reason for true, unless vfs is NULL.
bool picket_is_forked(picket_vfs *vfs) { return report_fork(vfs, picket_is_inherited(vfs)); }

// Precedes a call to the engine in this process. A child starts its runtime only then, because one
// that uses the agent needs none.
bool picket_lacks_runtime(picket_vfs *vfs) {
    if (!picket_is_inherited(NULL)) {
        return false;
    }
    pthread_mutex_lock(&restart_mutex);
    if (picket_is_inherited(NULL) && picket_restart_runtime != NULL) {
        picket_request_queue *queue = picket_restart_runtime();
        if (queue != NULL) {
            picket_current_queue = queue;
            runtime_fork_count = fork_count;
        }
    }
    pthread_mutex_unlock(&restart_mutex);
    return report_fork(vfs, picket_is_inherited(NULL));
}

// Reports whether this is a child that has opened files without a runtime.
bool picket_has_unstarted_runtime(void) {
    return picket_is_inherited(NULL) && open_fork_count == fork_count;
}

// Returns the picket_vfs for a new file. In a child without memory, that is an inherited one.
picket_vfs *picket_get_current_vfs(picket_vfs *registered) {
    if (fork_count == 0) {
        return registered;
    }
    pthread_mutex_lock(&restart_mutex);
    picket_vfs *copy;
    if (picket_is_inherited(registered->current) && (copy = malloc(sizeof *copy)) != NULL) {
        *copy = *registered;
        copy->fork_count = open_fork_count = fork_count;
        registered->current = copy;
    }
    picket_vfs *current = registered->current;
    pthread_mutex_unlock(&restart_mutex);
    return current;
}
