// The sqlite3_io_methods that all kinds of Picket files share, or that SQLite does not call on
// them. A VFS that wraps this one may forward them whatever iVersion says, so none is NULL.
#ifndef PICKET_DEFAULT_METHODS_H
#define PICKET_DEFAULT_METHODS_H

#include "abi.h"

#pragma GCC visibility push(hidden)

int picket_sync_nothing(abi_file *file, int flags);
int picket_truncate_nothing(abi_file *file, abi_int64 size);
int picket_get_zero_size(abi_file *file, abi_int64 *size);
int picket_get_sector_size(abi_file *file);
int picket_get_characteristics(abi_file *file);
int picket_ignore_control(abi_file *file, int opcode, void *argument);
int picket_ignore_lock(abi_file *file, int level);
int picket_report_unreserved(abi_file *file, int *is_reserved);
int picket_refuse_index_map(abi_file *file, int region, int size, int extends,
                            void volatile **address);
int picket_refuse_index_lock(abi_file *file, int first_slot, int slot_count, int flags);
void picket_ignore_index_barrier(abi_file *file);
int picket_ignore_index_unmap(abi_file *file, int deletes);
int picket_fetch_nothing(abi_file *file, abi_int64 offset, int size, void **address);
int picket_unfetch_nothing(abi_file *file, abi_int64 offset, void *address);

#pragma GCC visibility pop

// For a file that cannot be mapped into memory.
#define PICKET_UNMAPPED_FILE_METHODS                                                               \
    .xFetch = picket_fetch_nothing, .xUnfetch = picket_unfetch_nothing

// For a file that also has neither locks nor a WAL index of its own.
#define PICKET_PRIVATE_FILE_METHODS                                                                \
    .xLock = picket_ignore_lock, .xUnlock = picket_ignore_lock,                                    \
    .xCheckReservedLock = picket_report_unreserved, .xShmMap = picket_refuse_index_map,            \
    .xShmLock = picket_refuse_index_lock, .xShmBarrier = picket_ignore_index_barrier,              \
    .xShmUnmap = picket_ignore_index_unmap, PICKET_UNMAPPED_FILE_METHODS

#endif
