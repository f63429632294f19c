// Checks that a commit does not read the sqlite3_file of each idle connection of the process.
// Usage: idle_files EXTENSION_PATH. The databases "idle", "active" and "attached" exist.
#include <signal.h>
#include <stdint.h>
#include <sys/mman.h>

#include "connection.h"

// A lookup in a hash table may read the few files that share its bucket.
enum { IDLE_COUNT = 100, MAX_ACCESSED_COUNT = 10, SLOT_SIZE = 64 << 10 };

static char *slots; // Each holds one idle sqlite3_file.
static volatile sig_atomic_t accessed_count;

static void count_access(int signal_number, siginfo_t *info, void *context) {
    uintptr_t index = ((uintptr_t)info->si_addr - (uintptr_t)slots) / SLOT_SIZE;
    if (index >= IDLE_COUNT) {
        abort();
    }
    accessed_count++;
    mprotect(slots + index * SLOT_SIZE, SLOT_SIZE, PROT_READ | PROT_WRITE);
}

static void open_idle_files(void) {
    sqlite3_vfs *vfs = sqlite3_vfs_find("picket");
    slots = mmap(NULL, IDLE_COUNT * SLOT_SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS,
                 -1, 0);
    for (int index = 0; index < IDLE_COUNT; index++) {
        const char *name = sqlite3_create_filename("idle", "idle-journal", "idle-wal", 0, NULL);
        sqlite3_file *file = (sqlite3_file *)(slots + index * SLOT_SIZE);
        int flags = SQLITE_OPEN_MAIN_DB | SQLITE_OPEN_READWRITE;
        expect_equal("xOpen", vfs->xOpen(vfs, name, file, flags, NULL), SQLITE_OK);
    }
}

int main(int argument_count, char **arguments) {
    load_extension(arguments[1]);
    sqlite3 *connection = open_database("active", "picket");
    // With EXTRA, the VFS checks whether each deleted journal is a super-journal.
    expect_result(connection, "PRAGMA synchronous=EXTRA; ATTACH 'attached' AS attached", SQLITE_OK);
    open_idle_files();
    struct sigaction action = {.sa_sigaction = count_access, .sa_flags = SA_SIGINFO | SA_ONSTACK};
    expect_equal("sigaction", sigaction(SIGSEGV, &action, NULL), 0);
    expect_equal("mprotect", mprotect(slots, IDLE_COUNT * SLOT_SIZE, PROT_NONE), 0);

    expect_result(connection, "INSERT INTO item(value) VALUES ('journal')", SQLITE_OK);
    expect_result(connection,
                  "BEGIN IMMEDIATE; INSERT INTO item(value) VALUES ('super-journal'); COMMIT",
                  SQLITE_OK);
    if (accessed_count > MAX_ACCESSED_COUNT) {
        fprintf(stderr, "the commits accessed %d idle files, expected at most %d\n", accessed_count,
                MAX_ACCESSED_COUNT);
        return 1;
    }
    return 0;
}
