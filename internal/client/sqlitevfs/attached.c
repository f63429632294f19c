// What the VFS can learn about the other databases of a connection, through SQLite's public API.
#include <string.h>

#include "glue.h"

enum {
    // https://www.sqlite.org/fileformat2.html#the_rollback_journal
    JOURNAL_PAGE_SIZE_OFFSET = 24,
    FIRST_WAL_BYTE = 0x37,
    // https://www.sqlite.org/fileformat2.html#the_database_header
    WRITE_VERSION_OFFSET = 18,
    WAL_WRITE_VERSION = 2,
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

// Advances schema, initially zero, to the next database of file's connection.
bool picket_find_next_schema(picket_file *file, picket_schema *schema) {
    const char *name = picket_get_schema(file, schema->next_index++);
    if (name == NULL) {
        return false;
    }
    schema->file = get_schema_pointer(file, name, PICKET_FCNTL_FILE);
    schema->database = get_schema_pointer(file, name, ABI_FCNTL_FILE_POINTER);
    schema->journal = get_schema_pointer(file, name, ABI_FCNTL_JOURNAL_POINTER);
    schema->is_persistent = schema->file != NULL || is_persistent(file, name);
    return true;
}

// Is picket_find_next_schema for the databases with a write transaction.
bool picket_find_next_writer(picket_file *file, picket_schema *writer) {
    const char *name;
    while ((name = picket_get_schema(file, writer->next_index)) != NULL &&
           file->vfs->sqlite.txn_state(*file->connection, name) != ABI_TXN_WRITE) {
        writer->next_index++;
    }
    return picket_find_next_schema(file, writer);
}

// writer is persistent.
bool picket_is_in_wal_mode(const picket_schema *writer) {
    if (writer->file != NULL) {
        return writer->file->wal != NULL;
    }
    unsigned char version = 0;
    writer->database->pMethods->xRead(writer->database, &version, 1, WRITE_VERSION_OFFSET);
    return version == WAL_WRITE_VERSION;
}

unsigned picket_get_data_version(picket_file *file) {
    const char *schema = picket_find_schema(file);
    unsigned version = 0;
    if (schema != NULL) {
        file->vfs->sqlite.file_control(*file->connection, schema, ABI_FCNTL_DATA_VERSION, &version);
    }
    return version;
}

// Nothing reveals a change in WAL mode before the commit frame, or any with journal_mode=OFF.
bool picket_has_known_changes(const picket_schema *writer) {
    return writer->file != NULL && writer->file->wal != NULL ? writer->file->is_deferred
                                                             : has_rollback_header(writer->journal);
}

// An unqualified PRAGMA journal_mode=OFF reaches only the main database's VFS but applies to
// attached databases too.
bool picket_is_unjournaled(picket_file *file) {
    if (picket_get_schema(file, FIRST_ATTACHED_INDEX) == NULL) {
        return false;
    }
    for (picket_schema writer = {0}; picket_find_next_writer(file, &writer);) {
        if (writer.file == file) {
            return writer.journal->pMethods == NULL;
        }
    }
    return false;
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
