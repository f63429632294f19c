// Finds the Pager of a database, and verifies its layout before anything else uses it.
#include <stddef.h>
#include <string.h>

#include "failure.h"
#include "glue.h"

enum { NAME_PREFIX_SIZE = 4, MAX_ALLOCATION_SIZE = 1 << 20 };

// A further flag would move no pointer. It moves useJournal, which is always set, or else moves
// hasHeldSharedLock into the padding, which shows from the first transaction on.
static bool has_known_flags(const sqlite_pager *pager) {
    return pager->useJournal == 1 && pager->padding[0] == 0 && pager->padding[1] == 0 &&
           pager->padding[2] == 0;
}

// SQLite allocates a Pager, its files, a pointer to the Pager, a prefix and the name as one block.
// Returns NULL for a temporary or in-memory database, and for an unknown layout.
sqlite_pager *picket_find_pager(picket_vfs *vfs, sqlite3 *connection, const char *schema) {
    const char *name = vfs->sqlite.db_filename(connection, schema);
    if (name == NULL || name[0] == '\0') {
        return NULL;
    }
    sqlite_pager *pager;
    memcpy(&pager, name - NAME_PREFIX_SIZE - sizeof pager, sizeof pager);
    uintptr_t distance = (uintptr_t)name - (uintptr_t)pager;
    bool is_known =
        distance > sizeof *pager && distance < MAX_ALLOCATION_SIZE && pager->zFilename == name &&
        pager->fd == vfs->sqlite.database_file_object(name) && pager->pBusyHandlerArg != NULL &&
        pager->pBusyHandlerArg->pPager == pager && has_known_flags(pager);
    return is_known ? pager : NULL;
}

// Is for a database without a name. database is its file, which is at the same distance from every
// Pager, or NULL if SQLite has not opened that schema. own is the Pager of another database. It and
// the result may be NULL.
sqlite_pager *picket_find_temporary_pager(const sqlite_pager *own, abi_file *database) {
    if (own == NULL || database == NULL) {
        return NULL;
    }
    sqlite_pager *pager = (sqlite_pager *)((char *)database - ((char *)own->fd - (char *)own));
    return pager->fd == database ? pager : NULL;
}

// Makes a read-only connection ignore immutable=1 and nolock=1, because only xUnlock ends its read
// and releases its pins. Is for the SQLITE_FCNTL_PDB of the open, when the pager has no pages yet,
// and file->connection points into the BtShared. Has no effect for an unknown layout.
void picket_enable_locking(picket_file *file) {
    sqlite_btree *btree = (sqlite_btree *)((char *)file->connection - offsetof(sqlite_btree, db));
    sqlite_pager *pager = btree->pPager;
    uintptr_t distance = (uintptr_t)file - (uintptr_t)pager;
    if (distance <= sizeof *pager || distance >= MAX_ALLOCATION_SIZE ||
        pager->pBusyHandlerArg != btree || !has_known_flags(pager) || pager->noLock != 1) {
        return;
    }
    if (pager->tempFile == 0 && pager->eState == PAGER_OPEN && pager->eLock == ABI_LOCK_NONE) {
        pager->noLock = 0;
    } else if (pager->tempFile == 1 && pager->exclusiveMode == 1 && pager->changeCountDone == 1 &&
               pager->eState == PAGER_READER && pager->eLock == ABI_LOCK_EXCLUSIVE) {
        // These are the fields that sqlite3PagerOpen sets for immutable=1, apart from readOnly.
        pager->noLock = pager->tempFile = pager->exclusiveMode = pager->changeCountDone = 0;
        pager->eState = PAGER_OPEN;
        pager->eLock = ABI_LOCK_NONE;
        // The xFileSize of the open has begun a read.
        CALL_ENGINE(file->vfs, OP_END_TRANSACTION, .handle = file->handle,
                    .channel = file->channel);
    }
    file->has_enabled_locks = pager->noLock == 0;
}

// Reports whether another connection than the current user of a shared cache has its write
// transaction. Is for a write of pager. Returns false for an unknown layout.
bool picket_is_used_by_non_writer(const sqlite_pager *pager) {
    enum {
        LEAF_OVERHEAD = 35
    }; // https://www.sqlite.org/fileformat.html#cell_payload_overflow_pages
    const sqlite_btree *btree = pager->pBusyHandlerArg;
    bool is_known = btree->pageSize == pager->pageSize &&
                    btree->usableSize == btree->pageSize - pager->nReserve &&
                    btree->maxLeaf == btree->usableSize - LEAF_OVERHEAD;
    return is_known && btree->mutex != NULL && btree->pWriter != NULL &&
           *btree->pWriter != btree->db;
}

// pager has a write transaction. NULL counts as changed.
bool picket_has_changes(const sqlite_pager *pager) {
    return pager == NULL || pager->eState != PAGER_WRITER_LOCKED;
}

// Reports whether a rollback would corrupt the file, which has changes and no journal to undo them.
// SQLite also goes from MEMORY to WAL mode without one. In WAL mode it never has this state.
bool picket_has_irreversible_changes(const sqlite_pager *pager) {
    return pager != NULL && pager->jfd->pMethods == NULL && pager->eState >= PAGER_WRITER_DBMOD;
}
