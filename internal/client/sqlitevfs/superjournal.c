// The sqlite3_io_methods of the super-journal of a connection whose main database is on Picket.
//
// SQLite names it after the main database, so it has no local path and is not stored. If the
// journal of an attached local file named it, recovery would take its absence for a commit and
// keep a partial write. A commit may therefore change only one database, and that one's journal
// gets no valid super-journal record. Its deletion is SQLite's commit point, and stores the commit.
#include <stddef.h>
#include <stdlib.h>
#include <string.h>

#include "glue.h"

// Filters a write to a rollback journal. Only the record that names a super-journal ends in a write
// of the magic alone. Without the magic, SQLite ignores the record and always rolls back.
const void *picket_void_super_record(const void *data, int size) {
    static const unsigned char magic[JOURNAL_MAGIC_SIZE] = {0xd9, 0xd5, 0x05, 0xf9,
                                                            0x20, 0xa1, 0x63, 0xd7};
    static const unsigned char zeros[sizeof magic];
    return size == sizeof magic && memcmp(data, magic, size) == 0 ? zeros : data;
}

static int write_local_journal(abi_file *journal, const void *data, int size, abi_int64 offset) {
    const picket_journal_filter *filter = (const picket_journal_filter *)journal->pMethods;
    return filter->original->xWrite(journal, picket_void_super_record(data, size), size, offset);
}

static void install_filter(picket_journal_filter *filter, abi_file *journal) {
    filter->journal = journal;
    filter->original = journal->pMethods;
    memcpy(&filter->methods, journal->pMethods, offsetof(abi_io_methods, xShmMap));
    filter->methods.iVersion = 1;
    filter->methods.xWrite = write_local_journal;
    journal->pMethods = &filter->methods;
}

// SQLite closes a super-journal after the first phase, before it closes or replays any journal.
static int close_super_journal(abi_file *base) {
    picket_journal_filter *filter = &((picket_super_journal *)base)->filter;
    if (filter->journal != NULL && filter->journal->pMethods == &filter->methods) {
        filter->journal->pMethods = filter->original;
    }
    return ABI_OK;
}

// After a rollback SQLite reads the whole super-journal, whose size is 0.
static int read_super_journal(abi_file *base, void *data, int size, abi_int64 offset) {
    return size == 0 ? ABI_OK : ABI_IOERR_READ;
}

// Returns the random number that ends the name of a super-journal, or 0 for another name.
static uint64_t parse_id(const char *name) {
    const char *suffix = strrchr(name, '-');
    return suffix != NULL && strncmp(suffix, "-mj", 3) == 0 ? strtoull(suffix + 3, NULL, 16) : 0;
}

// The journal of a temporary database can name the super-journal, in memory that the VFS cannot
// filter. SQLite rolls that database back only if the super-journal exists.
bool picket_has_super_journal(const char *name) {
    uint64_t id = parse_id(name);
    return id != 0 && picket_find_file(KEY_SUPER_JOURNAL_ID, id, NULL) != NULL;
}

// Each write is the journal name of one database of the transaction.
static int write_super_journal(abi_file *base, const void *data, int size, abi_int64 offset) {
    picket_super_journal *super = (picket_super_journal *)base;
    if (super->member == NULL && !picket_is_forked(super->vfs)) {
        super->member = picket_find_file(KEY_JOURNAL_NAME, (uintptr_t)data, NULL);
    }
    return ABI_OK;
}

// Such a file is no part of a super-journal. See local_guard.c.
static bool is_local_without_journal(const picket_schema *writer) {
    return writer->file == NULL && writer->pager != NULL &&
           (writer->pager->journalMode == PAGER_JOURNALMODE_WAL ||
            writer->pager->journalMode == PAGER_JOURNALMODE_OFF);
}

// The sync precedes the first phase of every database.
static int sync_super_journal(abi_file *base, int flags) {
    picket_super_journal *super = (picket_super_journal *)base;
    if (super->member == NULL) {
        return CALL_ENGINE(super->vfs, OP_REFUSE_LOCAL_COMMIT);
    }
    picket_set_file_key(super->member, KEY_SUPER_JOURNAL_ID, parse_id(super->name));
    int changed_count = 0;
    for (picket_schema writer = {0}; picket_find_next_writer(super->member, &writer);) {
        if (writer.file != NULL) {
            picket_set_file_key(writer.file, KEY_SUPER_JOURNAL_NAME, (uintptr_t)super->name);
            // An unchanged database has only the second phase, whose errors SQLite now ignores.
            int code = picket_await_pending_commits(writer.file, false);
            if (code != ABI_OK) {
                return code;
            }
        }
        if (!writer.is_persistent || !picket_has_changes(writer.pager) ||
            is_local_without_journal(&writer)) {
            continue;
        }
        if (++changed_count > 1) {
            return CALL_FILE(super->member, OP_REFUSE_COMMIT);
        }
        // SQLite recognizes an in-memory journal by its methods, and writes no record to it.
        if (writer.file == NULL && writer.journal->pMethods != NULL &&
            writer.journal->pMethods->xSectorSize != NULL) {
            install_filter(&super->filter, writer.journal);
        }
    }
    return ABI_OK;
}

// name may be that of any file.
int picket_delete_super_journal(const char *name) {
    picket_file *member = picket_find_file(KEY_SUPER_JOURNAL_NAME, (uintptr_t)name, NULL);
    if (member == NULL) {
        return ABI_OK;
    }
    for (picket_schema writer = {0}; picket_find_next_writer(member, &writer);) {
        if (writer.file != NULL && writer.file->is_deferred) {
            return picket_store_commit(writer.file);
        }
    }
    return ABI_OK;
}

// SQLite would skip the sync of a file with SQLITE_IOCAP_SEQUENTIAL.
static int get_no_characteristics(abi_file *base) { return 0; }

static const abi_io_methods methods = {
    .iVersion = 1,
    .xClose = close_super_journal,
    .xRead = read_super_journal,
    .xWrite = write_super_journal,
    .xTruncate = picket_truncate_nothing,
    .xSync = sync_super_journal,
    .xFileSize = picket_get_zero_size,
    .xFileControl = picket_ignore_control,
    .xSectorSize = picket_get_sector_size,
    .xDeviceCharacteristics = get_no_characteristics,
    PICKET_PRIVATE_FILE_METHODS,
};

int picket_open_super_journal(picket_vfs *vfs, const char *name, picket_super_journal *super) {
    *super = (picket_super_journal){.base.pMethods = &methods, .vfs = vfs, .name = name};
    return ABI_OK;
}
