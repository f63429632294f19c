// SQLite's private Pager structure, which has this layout from 3.39 to 3.55. No public call reads a
// database's locking mode without a statement, or shows a change that is only in the page cache.
#ifndef PICKET_PAGER_H
#define PICKET_PAGER_H

#include <stdint.h>

#include "abi.h"

enum { PAGER_OPEN, PAGER_READER, PAGER_WRITER_LOCKED, PAGER_WRITER_CACHEMOD, PAGER_WRITER_DBMOD };
enum { PAGER_ERROR = 6 };
enum { PAGER_JOURNALMODE_OFF = 2, PAGER_JOURNALMODE_WAL = 5 };

typedef struct sqlite_pager sqlite_pager;
typedef int sqlite_page_getter(sqlite_pager *pager, uint32_t page_number, void **page, int flags);

// The start of BtShared. Only picket_is_used_by_non_writer may read the fields after db.
typedef struct {
    sqlite_pager *pPager;
    sqlite3 *db; // With a shared cache, the connection that is using it.
    void *pCursor, *pPage1;
    uint8_t openFlags, autoVacuum, incrVacuum, bDoTruncate, inTransaction, max1bytePayload,
        nReserveWanted;
    uint16_t btsFlags, maxLocal, minLocal, maxLeaf, minLeaf;
    uint32_t pageSize, usableSize, nTransaction, nPage;
    void *pSchema;
    abi_function xFreeSchema;
    void *mutex; // Only a shared cache has one. SQLITE_OMIT_SHARED_CACHE omits nRef to pWriter.
    void *pHasContent;
    int nRef;
    void *pNext, *pLock;
    sqlite3 **pWriter; // A Btree, which starts with its connection.
} sqlite_btree;

// The names are SQLite's. The fields after xGet are left out.
struct sqlite_pager {
    abi_vfs *pVfs;
    uint8_t exclusiveMode, journalMode, useJournal, noSync, fullSync, extraSync, syncFlags,
        walSyncFlags, tempFile, noLock, readOnly, memDb, memVfs;
    uint8_t eState, eLock, changeCountDone, setSuper, doNotSpill, subjInMemory, bUseFetch,
        hasHeldSharedLock;
    uint8_t padding[3];
    uint32_t dbSize, dbOrigSize, dbFileSize, dbHintSize, errCode, nRec, cksumInit, nSubRec;
    void *pInJournal;
    abi_file *fd, *jfd, *sjfd;
    int64_t journalOff, journalHdr;
    void *pBackup, *aSavepoint;
    uint32_t nSavepoint, iDataVersion;
    char dbFileVers[16];
    int nMmapOut;
    int64_t szMmap;
    void *pMmapFreelist;
    uint16_t nExtra, nReserve;
    uint32_t vfsFlags, sectorSize, mxPgno, lckPgno;
    int64_t pageSize, journalSizeLimit;
    const char *zFilename, *zJournal;
    abi_function xBusyHandler;
    sqlite_btree *pBusyHandlerArg;
    uint32_t aStat[4]; // A build with SQLITE_TEST has another field after it.
    abi_function xReiniter;
    sqlite_page_getter *xGet;
};

#endif
