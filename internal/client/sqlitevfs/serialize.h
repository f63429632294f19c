// The guard of sqlite3_serialize. serialize.c describes it.
#ifndef PICKET_SERIALIZE_H
#define PICKET_SERIALIZE_H

#include "glue.h"

#pragma GCC visibility push(hidden)

// Handles PRAGMA page_count. It returns ABI_NOTFOUND, so that SQLite runs it, or an error.
int picket_prepare_serialization(picket_file *file);

// Precedes a read of the main file or of the WAL. It returns ABI_NOTFOUND to leave the read to the
// caller. file->serialization must not be NULL.
int picket_read_serialized(picket_file *file, bool is_wal, void *data, int size, int64_t offset);

// Frees the copy of the pages. It accompanies each write, and each call that can end a transaction.
void picket_drop_page_copy(picket_file *file);

void picket_end_serialization(picket_file *file);

#pragma GCC visibility pop

#endif
