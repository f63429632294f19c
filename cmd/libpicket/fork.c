// Gives a forked child a Go runtime; see journal/fork.md.
//
// The child has none of the runtime's threads, and a runtime cannot start twice. So the child loads
// a copy of this library, and the glue hands its calls to the runtime of that copy.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <link.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/param.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

#include "register.h"
#include "runtime.h"

// The descriptor outlasts an upgrade of the file, and the path a host that closes all descriptors.
static struct {
    char *path;
    int descriptor;
    struct stat status;
    off_t loaded_size; // Without the debug information.
} library;

// Is called in a copy. It returns NULL after a failure.
picket_request_queue *picket_start_copy(void) {
    return picket_start_runtime() == NULL ? &picket_requests : NULL;
}

static bool copy_library(int source, int destination) {
    struct stat status;
    bool is_same = fstat(source, &status) == 0 && status.st_dev == library.status.st_dev &&
                   status.st_ino == library.status.st_ino;
    off_t offset = 0;
    while (is_same && sendfile(destination, source, &offset, library.loaded_size - offset) > 0) {
    }
    return offset == library.loaded_size;
}

static void *load_copy(int descriptor) {
    // dlopen would answer a name that an ancestor has used with that ancestor's copy. So the path
    // spells the number of loads in binary, with components that have no effect.
    static uint32_t load_count;
    char path[128], *end = stpcpy(path, "/proc/self/fd/");
    for (uint32_t bits = ++load_count; bits != 0; bits >>= 1) {
        end = stpcpy(end, bits & 1 ? "./" : "/");
    }
    sprintf(end, "%d", descriptor);
    return dlopen(path, RTLD_NOW | RTLD_LOCAL);
}

static void *create_copy(void) {
    int descriptor = memfd_create("libpicket.so", MFD_CLOEXEC);
    bool is_copied = copy_library(library.descriptor, descriptor);
    if (!is_copied) {
        int source = open(library.path, O_RDONLY | O_CLOEXEC);
        is_copied = lseek(descriptor, 0, SEEK_SET) == 0 && copy_library(source, descriptor);
        close(source);
    }
    void *copy = is_copied ? load_copy(descriptor) : NULL;
    close(descriptor);
    return copy;
}

// A copy cannot be unloaded, so the next attempt of the same process starts the same one.
static picket_request_queue *restart_runtime(void) {
    static void *unstarted_copy;
    static pid_t process_id;
    if (unstarted_copy == NULL || process_id != getpid()) {
        unstarted_copy = create_copy();
        process_id = getpid();
    }
    picket_request_queue *queue =
        unstarted_copy == NULL
            ? NULL
            : ((picket_restart_routine *)dlsym(unstarted_copy, "picket_start_copy"))();
    if (queue != NULL) {
        unstarted_copy = NULL;
    }
    return queue;
}

void picket_prepare_for_fork(void) {
    Dl_info location;
    if (dladdr(&library, &location) == 0 ||
        (library.path = realpath(location.dli_fname, NULL)) == NULL ||
        stat(library.path, &library.status) != 0) {
        return;
    }
    picket_library_path = library.path;
    library.descriptor = open(library.path, O_RDONLY | O_CLOEXEC);
    const ElfW(Ehdr) *header = location.dli_fbase;
    const ElfW(Phdr) *segments = (const void *)((const char *)header + header->e_phoff);
    for (int index = 0; index < header->e_phnum; index++) {
        off_t end = segments[index].p_offset + segments[index].p_filesz;
        library.loaded_size = MAX(library.loaded_size, end);
    }
    picket_restart_runtime = restart_runtime;
}
