// Declarations shared by the C glue and callbacks.go. The glue answers what needs no state of the
// database, because a call into Go costs about 1 us under contention.
#ifndef PICKET_GLUE_H
#define PICKET_GLUE_H

#include <stdbool.h>
#include <stdint.h>

#include "abi.h"
#include "default_methods.h"
#include "open.h"

#pragma GCC visibility push(hidden)

// One registration. A process can contain several copies of SQLite.
typedef struct {
    abi_vfs base;
    abi_vfs *local; // The default VFS, for temporary files.
    abi_routines sqlite;
} picket_vfs;

// One connection's main database file.
typedef struct {
    abi_file base;
    picket_vfs *vfs;
    uintptr_t handle;     // Of the Go file, in openFiles.
    sqlite3 **connection; // From SQLITE_FCNTL_PDB.
    bool has_wal;
    bool has_writes;   // Since the last SQLITE_FCNTL_SYNC.
    bool is_truncated; // Since the last SQLITE_FCNTL_COMMIT_PHASETWO.
} picket_file;

enum { WAL_FRAME_HEADER_SIZE = 24 };

// One connection's WAL file.
typedef struct {
    abi_file base;
    picket_file *database;
    abi_int64 header_end; // The offset after header, or 0 once it has been delivered.
    unsigned char header[WAL_FRAME_HEADER_SIZE];
} picket_wal;

// A rollback journal, a super-journal or a temporary file.
typedef struct {
    abi_file base;
    picket_vfs *vfs;
    abi_file *database; // NULL except for a rollback journal.
    abi_int64 size;
    char *memory; // The memory_size bytes from memory_offset. The spill file has all others.
    abi_int64 memory_offset;
    abi_int64 memory_size;
    abi_int64 capacity;
    bool has_spill;
    uintptr_t spill; // Of the Go file, in spillFiles.
} picket_journal;

// vfs.c
bool picket_is_forked(picket_vfs *vfs);
void picket_log(picket_vfs *vfs, int code, const char *message);
int picket_sync_nothing(abi_file *file, int flags);
int picket_get_sector_size(abi_file *file);
int picket_get_characteristics(abi_file *file);
int picket_ignore_control(abi_file *file, int opcode, void *argument);

// open.c
extern const int picket_pending_file_size;
int picket_open_main_file(picket_vfs *vfs, const char *name, abi_file *file, int flags);

// database.c, wal.c, journal.c
int picket_open_database(picket_vfs *vfs, picket_open_request *request, picket_file *file);
bool picket_is_database(const abi_file *file);
bool picket_has_other_writer(picket_file *file);
int picket_discard_writes(abi_file *database);
int picket_open_wal(picket_file *database, picket_wal *wal);
int picket_open_journal(picket_vfs *vfs, abi_file *database, picket_journal *journal);
int picket_get_temporary_path(picket_vfs *vfs, char **path);

#pragma GCC visibility pop

// Evaluates to the result of a call into Go, or to SQLITE_IOERR in a forked child.
#define CALL_GO(vfs, call) (picket_is_forked(vfs) ? ABI_IOERR : (call))

#endif
