// Releases the read lock that a failed commit has left without a statement.
//
// The rollback keeps that lock for the open blob of an R*Tree, and closes the blob only afterwards.
// SQLite then calls no method of the VFS, so the connectors call this. The end of any read releases
// the lock.
#include <stddef.h>

#include "failure.h"
#include "trace_hook.h"

void picket_end_read_transactions(const abi_routines *sqlite, sqlite3 *connection) {
    const char *schema;
    for (int index = 0; (schema = sqlite->db_name(connection, index)) != NULL; index++) {
        char *sql = sqlite->txn_state(connection, schema) == ABI_TXN_READ
                        ? sqlite->mprintf("PRAGMA \"%w\".schema_version", schema)
                        : NULL;
        if (sql != NULL) { // After a failure, the program's next read releases the lock.
            (void)sqlite->exec(connection, sql, NULL, NULL, NULL);
        }
        sqlite->free(sql);
    }
}

void picket_release_retained_lock(const abi_routines *sqlite, sqlite3 *connection) {
    if (sqlite->get_autocommit(connection) && sqlite->txn_state(connection, NULL) == ABI_TXN_READ &&
        picket_find_running_kinds(sqlite, connection) == 0) {
        picket_end_read_transactions(sqlite, connection);
    }
}
