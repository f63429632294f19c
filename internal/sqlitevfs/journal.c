// The sqlite3_io_methods of a rollback journal: a private byte array that lives as long as its
// handle. It is in C because it receives half of the VFS calls of a small transaction.
#include <stdlib.h>
#include <string.h>

#include "glue.h"

enum {
    INITIAL_CAPACITY = 32 << 10,
    MAX_MEMORY_SIZE = 2 << 20,  // The size of a connection's default page cache.
    SPILL_WRITE_SIZE = 64 << 10 // The unix VFS limits the size of one write.
};

static const unsigned char journal_magic[] = {0xd9, 0xd5, 0x05, 0xf9, 0x20, 0xa1, 0x63, 0xd7};
static const unsigned char zero_magic[sizeof journal_magic];

static int close_spill(abi_file *spill) {
    int code = spill != NULL && spill->pMethods != NULL ? spill->pMethods->xClose(spill) : ABI_OK;
    free(spill);
    return code;
}

// Moves the journal to an unlinked temporary file.
static int spill_journal(picket_journal *journal) {
    abi_vfs *local = journal->vfs->local;
    abi_file *spill = calloc(1, local->szOsFile);
    if (spill == NULL) {
        return ABI_IOERR_NOMEM;
    }
    int flags = ABI_OPEN_TEMP_JOURNAL | ABI_OPEN_READWRITE | ABI_OPEN_CREATE | ABI_OPEN_EXCLUSIVE |
                ABI_OPEN_DELETEONCLOSE;
    int code = local->xOpen(local, NULL, spill, flags, NULL);
    for (abi_int64 offset = 0; code == ABI_OK && offset < journal->size;
         offset += SPILL_WRITE_SIZE) {
        abi_int64 rest = journal->size - offset;
        code = spill->pMethods->xWrite(spill, journal->memory + offset,
                                       rest < SPILL_WRITE_SIZE ? rest : SPILL_WRITE_SIZE, offset);
    }
    if (code != ABI_OK) {
        close_spill(spill);
        return code;
    }
    free(journal->memory);
    journal->memory = NULL;
    journal->spill = spill;
    return ABI_OK;
}

static int grow_journal(picket_journal *journal, abi_int64 size) {
    if (size > MAX_MEMORY_SIZE) {
        return spill_journal(journal);
    }
    abi_int64 capacity = INITIAL_CAPACITY;
    while (capacity < size) {
        capacity *= 2;
    }
    char *memory = realloc(journal->memory, capacity);
    if (memory == NULL) {
        return ABI_IOERR_NOMEM;
    }
    journal->memory = memory;
    journal->capacity = capacity;
    return ABI_OK;
}

// Uncommitted writes end with the journal that could undo them. In exclusive mode no unlock follows
// a failed rollback, and a change of journal_mode closes the journal without a replay.
static int close_journal(abi_file *base) {
    picket_journal *journal = (picket_journal *)base;
    int discard_code = picket_discard_writes(journal->database);
    free(journal->memory);
    int close_code = close_spill(journal->spill);
    return discard_code != ABI_OK ? discard_code : close_code;
}

static int read_journal(abi_file *base, void *data, int size, abi_int64 offset) {
    picket_journal *journal = (picket_journal *)base;
    if (journal->spill != NULL) {
        return journal->spill->pMethods->xRead(journal->spill, data, size, offset);
    }
    if (offset + size <= journal->size) {
        memcpy(data, journal->memory + offset, size);
        return ABI_OK;
    }
    memset(data, 0, size);
    if (offset < journal->size) {
        memcpy(data, journal->memory + offset, journal->size - offset);
    }
    return ABI_IOERR_SHORT_READ;
}

static int write_journal(abi_file *base, const void *data, int size, abi_int64 offset) {
    picket_journal *journal = (picket_journal *)base;
    // Only the record that names a super-journal ends in a write of the magic alone. Without it
    // SQLite always rolls back, instead of taking a missing super-journal for a commit.
    if (size == sizeof journal_magic && memcmp(data, journal_magic, size) == 0) {
        data = zero_magic;
    }
    abi_int64 end = offset + size;
    if (journal->spill == NULL && end > journal->capacity) {
        int code = grow_journal(journal, end);
        if (code != ABI_OK) {
            return code;
        }
    }
    if (journal->spill != NULL) {
        // A forked child shares the file with its parent.
        return picket_is_forked(journal->vfs)
                   ? ABI_IOERR_WRITE
                   : journal->spill->pMethods->xWrite(journal->spill, data, size, offset);
    }
    if (offset > journal->size) {
        memset(journal->memory + journal->size, 0, offset - journal->size);
    }
    memcpy(journal->memory + offset, data, size);
    if (end > journal->size) {
        journal->size = end;
    }
    return ABI_OK;
}

static int truncate_journal(abi_file *base, abi_int64 size) {
    picket_journal *journal = (picket_journal *)base;
    if (journal->spill != NULL) {
        return picket_is_forked(journal->vfs)
                   ? ABI_IOERR_TRUNCATE
                   : journal->spill->pMethods->xTruncate(journal->spill, size);
    }
    if (size < journal->size) {
        journal->size = size;
    }
    return ABI_OK;
}

static int get_journal_size(abi_file *base, abi_int64 *size) {
    picket_journal *journal = (picket_journal *)base;
    if (journal->spill != NULL) {
        return journal->spill->pMethods->xFileSize(journal->spill, size);
    }
    *size = journal->size;
    return ABI_OK;
}

static const abi_io_methods methods = {
    .iVersion = 1,
    .xClose = close_journal,
    .xRead = read_journal,
    .xWrite = write_journal,
    .xTruncate = truncate_journal,
    .xSync = picket_sync_nothing,
    .xFileSize = get_journal_size,
    .xFileControl = picket_ignore_control,
    .xSectorSize = picket_get_sector_size,
    .xDeviceCharacteristics = picket_get_characteristics,
    PICKET_PRIVATE_FILE_METHODS,
};

int picket_open_journal(picket_vfs *vfs, abi_file *database, picket_journal *journal) {
    *journal = (picket_journal){.base.pMethods = &methods, .vfs = vfs, .database = database};
    return ABI_OK;
}
