// What the VFS can learn about the other databases of a connection.
#include <string.h>

#include "glue.h"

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

// Returns NULL for an unknown layout, and if no connection has opened file.
sqlite_pager *picket_get_pager(picket_file *file) {
    const char *schema;
    if (file->pager == NULL && (schema = picket_find_schema(file)) != NULL) {
        file->pager = picket_find_pager(file->vfs, *file->connection, schema);
        // A VFS that wraps this one may have passed another name to xOpen.
        if (file->pager != NULL) {
            picket_set_file_key(file, KEY_JOURNAL_NAME, (uintptr_t)file->pager->zJournal);
        }
    }
    return file->pager;
}

bool picket_has_changed_database(abi_file *database) {
    picket_file *file = picket_unwrap_database(database);
    return file == NULL || picket_has_changes(picket_get_pager(file));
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
    schema->pager = schema->is_persistent
                        ? picket_find_pager(file->vfs, *file->connection, name)
                        : picket_find_temporary_pager(picket_get_pager(file), schema->database);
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

unsigned picket_get_data_version(picket_file *file) {
    const char *schema = picket_find_schema(file);
    unsigned version = 0;
    if (schema != NULL) {
        file->vfs->sqlite.file_control(*file->connection, schema, ABI_FCNTL_DATA_VERSION, &version);
    }
    return version;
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
