// The sqlite3_io_methods of a rollback journal and of SQLite's temporary files: a private byte
// array that lives as long as its handle. It is in C because it receives half of the VFS calls of a
// small transaction. A large one keeps only its latest run of writes in memory, and the rest in a
// checksummed spill file.
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#include "glue.h"

enum {
    INITIAL_CAPACITY = 32 << 10,
    MAX_MEMORY_SIZE = 2 << 20,    // The size of a connection's default page cache.
    SPILL_WRITE_SIZE = 128 << 10, // Replaces MAX_MEMORY_SIZE once there is a spill file.
    MAX_SHARED_CAPACITY = 16 << 20
};

// The sum of the capacities above SPILL_WRITE_SIZE. From MAX_SHARED_CAPACITY on, files spill
// instead of growing.
static abi_int64 shared_capacity;

static abi_int64 get_min(abi_int64 a, abi_int64 b) { return a < b ? a : b; }

static abi_int64 get_max(abi_int64 a, abi_int64 b) { return a > b ? a : b; }

static abi_int64 get_memory_end(const picket_journal *journal) {
    return journal->memory_offset + journal->memory_size;
}

static void set_memory(picket_journal *journal, char *memory, abi_int64 capacity) {
    abi_int64 difference =
        get_max(capacity, SPILL_WRITE_SIZE) - get_max(journal->capacity, SPILL_WRITE_SIZE);
    if (difference != 0) {
        __atomic_fetch_add(&shared_capacity, difference, __ATOMIC_RELAXED);
    }
    journal->memory = memory;
    journal->capacity = capacity;
}

static void free_memory(picket_journal *journal) {
    free(journal->memory);
    set_memory(journal, NULL, 0);
}

// The default VFS applies PRAGMA temp_store_directory and SQLITE_TMPDIR, but answers only through
// an open file. The caller passes *path to sqlite3_free.
int picket_get_temporary_path(picket_vfs *vfs, char **path) {
    abi_file *file = calloc(1, vfs->local->szOsFile);
    if (file == NULL) {
        return ABI_IOERR_NOMEM;
    }
    int flags = ABI_OPEN_TEMP_JOURNAL | ABI_OPEN_READWRITE | ABI_OPEN_CREATE | ABI_OPEN_EXCLUSIVE |
                ABI_OPEN_DELETEONCLOSE;
    *path = NULL;
    int code = vfs->local->xOpen(vfs->local, NULL, file, flags, NULL);
    if (code == ABI_OK) {
        code = file->pMethods->xFileControl(file, ABI_FCNTL_TEMPFILENAME, path);
    }
    if (file->pMethods != NULL) {
        file->pMethods->xClose(file);
    }
    free(file);
    return code;
}

static int open_spill(picket_journal *journal) {
    char *path = NULL; // It remains NULL if the default VFS names no directory.
    picket_get_temporary_path(journal->vfs, &path);
    int code = CALL_ENGINE(journal->vfs, OP_OPEN_SPILL, .payload = path,
                           .size = path != NULL ? strlen(path) : 0, .result = &journal->spill);
    journal->vfs->sqlite.free(path);
    journal->has_spill = code == ABI_OK;
    return code;
}

static int close_spill(picket_journal *journal) {
    if (!journal->has_spill) {
        return ABI_OK;
    }
    journal->has_spill = false;
    return CALL_ENGINE(journal->vfs, OP_CLOSE_SPILL, .handle = journal->spill);
}

// After free alone, the pages would stay resident in the malloc arena of each thread.
static void release_pages(char *memory, size_t size) {
    size_t page_size = getpagesize(), start = -(uintptr_t)memory % page_size;
    madvise(memory + start, (size - start) / page_size * page_size, MADV_DONTNEED);
}

// After an error, such as a full disk, memory keeps its bytes for the rollback.
static int spill_memory(picket_journal *journal) {
    int code = journal->has_spill ? ABI_OK : open_spill(journal);
    if (code == ABI_OK) {
        code = CALL_ENGINE(journal->vfs, OP_WRITE_SPILL, .handle = journal->spill,
                           .payload = journal->memory, .size = journal->memory_size,
                           .offset = journal->memory_offset);
    }
    if (code != ABI_OK) {
        return code;
    }
    journal->memory_size = 0;
    if (journal->capacity > SPILL_WRITE_SIZE) {
        release_pages(journal->memory, journal->capacity);
        free_memory(journal);
    }
    return ABI_OK;
}

static int grow_memory(picket_journal *journal, abi_int64 size) {
    abi_int64 capacity = INITIAL_CAPACITY;
    while (capacity < size) {
        capacity *= 2;
    }
    // A large buffer gets its final size at once, so that no copies remain. Its pages are used on
    // demand.
    char *memory =
        realloc(journal->memory,
                capacity > SPILL_WRITE_SIZE ? get_max(capacity, MAX_MEMORY_SIZE) : capacity);
    if (memory == NULL) {
        return ABI_IOERR_NOMEM;
    }
    set_memory(journal, memory, capacity);
    return ABI_OK;
}

// Uncommitted writes end with the journal that could undo them.
static int close_journal(abi_file *base) {
    picket_journal *journal = (picket_journal *)base;
    int discard_code = picket_discard_writes(journal->database);
    free_memory(journal);
    int close_code = close_spill(journal);
    return discard_code != ABI_OK ? discard_code : close_code;
}

static int read_journal(abi_file *base, void *data, int size, abi_int64 offset) {
    picket_journal *journal = (picket_journal *)base;
    abi_int64 overlap_offset = get_max(offset, journal->memory_offset);
    abi_int64 overlap_size = get_min(offset + size, get_memory_end(journal)) - overlap_offset;
    if (overlap_size < size && journal->has_spill && offset < journal->size) {
        int code = CALL_ENGINE(journal->vfs, OP_READ_SPILL, .handle = journal->spill,
                               .payload = data, .size = size, .offset = offset);
        if (code != ABI_OK) {
            return code;
        }
    } else if (overlap_size < size) {
        memset(data, 0, size);
    }
    if (overlap_size > 0) {
        memcpy((char *)data + (overlap_offset - offset),
               journal->memory + (overlap_offset - journal->memory_offset), overlap_size);
    }
    return offset + size <= journal->size ? ABI_OK : ABI_IOERR_SHORT_READ;
}

// A gap after memory is known to be zeros only at the end of the file.
static bool can_extend_memory(const picket_journal *journal, int size, abi_int64 offset) {
    abi_int64 memory_end = get_memory_end(journal);
    abi_int64 max_size = journal->has_spill ? SPILL_WRITE_SIZE : MAX_MEMORY_SIZE;
    if (LOAD(shared_capacity) >= MAX_SHARED_CAPACITY) {
        max_size = get_min(max_size, get_max(journal->capacity, SPILL_WRITE_SIZE));
    }
    return offset >= journal->memory_offset && offset + size <= journal->memory_offset + max_size &&
           (offset <= memory_end || memory_end == journal->size);
}

static int truncate_journal(abi_file *base, abi_int64 size) {
    picket_journal *journal = (picket_journal *)base;
    int sync_code = size == 0 ? picket_check_synced(journal->database) : ABI_OK;
    if (sync_code != ABI_OK || size >= journal->size) {
        return sync_code;
    }
    if (journal->has_spill) {
        int code = size == 0 ? close_spill(journal)
                             : CALL_ENGINE(journal->vfs, OP_TRUNCATE_SPILL,
                                           .handle = journal->spill, .offset = size);
        if (code != ABI_OK) { // This can follow a stored commit, which SQLITE_FULL would deny.
            return ABI_IOERR_TRUNCATE;
        }
    }
    journal->size = size;
    journal->memory_offset = get_min(journal->memory_offset, size);
    journal->memory_size = get_min(journal->memory_size, size - journal->memory_offset);
    return ABI_OK;
}

static int write_journal(abi_file *base, const void *data, int size, abi_int64 offset) {
    picket_journal *journal = (picket_journal *)base;
    if (journal->database != NULL) {
        // SQLite ends a transaction by zeroing the header, or by truncating or closing the journal.
        // A truncation needs no space, and so cannot fail after the commit point.
        static const char zero_header[JOURNAL_HEADER_SIZE];
        if (offset == 0 && size == sizeof zero_header && memcmp(data, zero_header, size) == 0) {
            return truncate_journal(base, 0);
        }
        data = picket_void_super_record(data, size);
    }
    if (!can_extend_memory(journal, size, offset)) {
        int code = spill_memory(journal);
        if (code != ABI_OK) {
            return code;
        }
        journal->memory_offset = offset;
    }
    abi_int64 start = offset - journal->memory_offset;
    if (start + size > journal->capacity) {
        int code = grow_memory(journal, start + size);
        if (code != ABI_OK) {
            return code;
        }
    }
    if (start > journal->memory_size) {
        memset(journal->memory + journal->memory_size, 0, start - journal->memory_size);
    }
    memcpy(journal->memory + start, data, size);
    journal->memory_size = get_max(journal->memory_size, start + size);
    journal->size = get_max(journal->size, offset + size);
    return ABI_OK;
}

static int get_journal_size(abi_file *base, abi_int64 *size) {
    *size = ((picket_journal *)base)->size;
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
