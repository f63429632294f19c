// What the VFS can learn about the other databases of a connection, through SQLite's public API.
#include <string.h>

#include "glue.h"

enum {
    // https://www.sqlite.org/fileformat2.html#the_rollback_journal
    JOURNAL_PAGE_SIZE_OFFSET = 24,
    JOURNAL_HEADER_SIZE = 28,
    FIRST_WAL_BYTE = 0x37,
};

const char *picket_get_schema(picket_file *file, int index) {
    return file->connection == NULL ? NULL : file->vfs->sqlite.db_name(*file->connection, index);
}

static void *get_schema_pointer(picket_file *file, const char *schema, int opcode) {
    void *result = NULL;
    file->vfs->sqlite.file_control(*file->connection, schema, opcode, &result);
    return result;
}

// Returns the name under which file's connection has it, or NULL.
const char *picket_find_schema(picket_file *file) {
    const char *schema;
    for (int index = 0; (schema = picket_get_schema(file, index)) != NULL; index++) {
        if (get_schema_pointer(file, schema, PICKET_FCNTL_FILE) == file) {
            break;
        }
    }
    return schema;
}

// Reports whether file is attached to a main database that is not on Picket.
bool picket_has_foreign_main(picket_file *file) {
    return picket_get_schema(file, 0) != NULL &&
           get_schema_pointer(file, "main", PICKET_FCNTL_FILE) == NULL;
}

// It is false for a temporary or in-memory database, which does not outlive a crash.
static bool is_persistent(picket_file *file, const char *schema) {
    const char *path = file->vfs->sqlite.db_filename(*file->connection, schema);
    abi_vfs *vfs = get_schema_pointer(file, schema, ABI_FCNTL_VFS_POINTER);
    return path != NULL && path[0] != '\0' && strcmp(vfs->zName, "memdb") != 0;
}

// SQLite writes the header of a rollback journal at the first change, and closes, truncates or
// zeroes it at the end of the transaction.
static bool has_rollback_header(abi_file *journal) {
    if (journal->pMethods == NULL) {
        return false;
    }
    unsigned char header[JOURNAL_HEADER_SIZE];
    int code = journal->pMethods->xRead(journal, header, sizeof header, 0);
    if (code != ABI_OK) {
        return code != ABI_IOERR_SHORT_READ;
    }
    return header[0] != FIRST_WAL_BYTE && picket_is_nonzero(header + JOURNAL_PAGE_SIZE_OFFSET);
}

// Advances writer, initially zero, to the next persistent database on which file's connection has
// a write transaction. It finds none on a connection without attached databases.
bool picket_find_next_writer(picket_file *file, picket_writer *writer) {
    if (picket_get_schema(file, FIRST_ATTACHED_INDEX) == NULL) {
        return false;
    }
    const char *schema;
    while ((schema = picket_get_schema(file, writer->next_index++)) != NULL) {
        if (file->vfs->sqlite.txn_state(*file->connection, schema) == ABI_TXN_WRITE &&
            is_persistent(file, schema)) {
            writer->file = get_schema_pointer(file, schema, PICKET_FCNTL_FILE);
            writer->journal = get_schema_pointer(file, schema, ABI_FCNTL_JOURNAL_POINTER);
            return true;
        }
    }
    return false;
}

// Nothing reveals a change in WAL mode before the commit frame, or any with journal_mode=OFF.
bool picket_has_known_changes(const picket_writer *writer) {
    return writer->file != NULL && writer->file->wal != NULL ? writer->file->is_deferred
                                                             : has_rollback_header(writer->journal);
}

// An unqualified PRAGMA journal_mode=OFF reaches only the main database's VFS but applies to
// attached databases too.
bool picket_is_unjournaled(picket_file *file) {
    for (picket_writer writer = {0}; picket_find_next_writer(file, &writer);) {
        if (writer.file == file) {
            return writer.journal->pMethods == NULL;
        }
    }
    return false;
}

// SQLite runs the first phase of a commit on each database in turn, so a later one in WAL mode has
// yet to show whether it has changes.
picket_commit_mode picket_choose_commit_mode(picket_file *file) {
    picket_commit_mode mode = COMMIT_NOW;
    bool is_later = false;
    int journal_count = 0; // Of the other databases that may be in a rollback mode.
    for (picket_writer writer = {0}; picket_find_next_writer(file, &writer);) {
        if (writer.file == file) {
            is_later = true;
        } else if (picket_has_known_changes(&writer)) {
            return COMMIT_REFUSED;
        } else if (writer.file == NULL || writer.file->wal == NULL) {
            journal_count++;
        } else if (is_later) {
            mode = COMMIT_DEFERRED;
        }
    }
    // With a super-journal, SQLite would ignore the failure of a deferred commit. A WAL is not told
    // whether there is one, and SQLite cannot undo its commit.
    bool is_unsafe = mode == COMMIT_DEFERRED && file->wal != NULL && journal_count > 1;
    return is_unsafe ? COMMIT_REFUSED : mode;
}

// Follows an error that makes SQLite roll back.
void picket_revoke_deferred_commits(picket_file *file) {
    for (picket_writer writer = {0}; picket_find_next_writer(file, &writer);) {
        if (writer.file == NULL || !writer.file->is_deferred) {
            continue;
        }
        writer.file->is_deferred = false;
        if (writer.file->wal == NULL) {
            (void)CALL_FILE(writer.file, OP_DISCARD_WRITES);
            continue;
        }
        (void)CALL_FILE(writer.file, OP_REVOKE_COMMIT);
    }
}

// Returns an error if a Picket database of file's connection has failed.
int picket_check_connection(picket_file *file) {
    int code = ABI_OK;
    const char *schema;
    for (int index = 0; code == ABI_OK && (schema = picket_get_schema(file, index)) != NULL;
         index++) {
        picket_file *database = get_schema_pointer(file, schema, PICKET_FCNTL_FILE);
        if (database != NULL) {
            code = CALL_FILE(database, OP_CHECK_FAILURE);
        }
    }
    return code;
}
