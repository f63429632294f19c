// The part of SQLite's stable ABI that the VFS uses, so that building needs no
// SQLite header. abi_test.go checks every declaration against sqlite3ext.h.
#ifndef PICKET_ABI_H
#define PICKET_ABI_H

// ABI_X has the value of SQLITE_X.
enum {
    ABI_OK = 0,
    ABI_ERROR = 1,
    ABI_INTERNAL = 2,
    ABI_ABORT = 4,
    ABI_BUSY = 5,
    ABI_LOCKED = 6,
    ABI_NOMEM = 7,
    ABI_INTERRUPT = 9,
    ABI_IOERR = 10,
    ABI_CORRUPT = 11,
    ABI_NOTFOUND = 12,
    ABI_FULL = 13,
    ABI_CANTOPEN = 14,
    ABI_SCHEMA = 17,
    ABI_TOOBIG = 18,
    ABI_CONSTRAINT = 19,
    ABI_MISMATCH = 20,
    ABI_MISUSE = 21,
    ABI_WARNING = 28,
    ABI_ROW = 100,
    ABI_DONE = 101,
    ABI_OK_LOAD_PERMANENTLY = 256,
    ABI_BUSY_RECOVERY = ABI_BUSY | 1 << 8,
    ABI_BUSY_SNAPSHOT = ABI_BUSY | 2 << 8,
    ABI_IOERR_READ = ABI_IOERR | 1 << 8,
    ABI_IOERR_SHORT_READ = ABI_IOERR | 2 << 8,
    ABI_IOERR_WRITE = ABI_IOERR | 3 << 8,
    ABI_IOERR_FSYNC = ABI_IOERR | 4 << 8,
    ABI_IOERR_TRUNCATE = ABI_IOERR | 6 << 8,
    ABI_IOERR_FSTAT = ABI_IOERR | 7 << 8,
    ABI_IOERR_NOMEM = ABI_IOERR | 12 << 8,
    ABI_IOERR_LOCK = ABI_IOERR | 15 << 8,
    ABI_IOERR_SHMLOCK = ABI_IOERR | 20 << 8,
    ABI_IOERR_SHMMAP = ABI_IOERR | 21 << 8,
    ABI_IOERR_DATA = ABI_IOERR | 32 << 8,

    ABI_OPEN_READONLY = 0x1,
    ABI_OPEN_READWRITE = 0x2,
    ABI_OPEN_CREATE = 0x4,
    ABI_OPEN_DELETEONCLOSE = 0x8,
    ABI_OPEN_EXCLUSIVE = 0x10,
    ABI_OPEN_MAIN_DB = 0x100,
    ABI_OPEN_MAIN_JOURNAL = 0x800,
    ABI_OPEN_TEMP_JOURNAL = 0x1000,
    ABI_OPEN_SUPER_JOURNAL = 0x4000,
    ABI_OPEN_SHAREDCACHE = 0x20000,
    ABI_OPEN_PRIVATECACHE = 0x40000,
    ABI_OPEN_WAL = 0x80000,

    ABI_ACCESS_EXISTS = 0,
    ABI_DBCONFIG_ENABLE_FKEY = 1002,
    ABI_DBCONFIG_WRITABLE_SCHEMA = 1011,

    ABI_IOCAP_SAFE_APPEND = 0x200,
    ABI_IOCAP_SEQUENTIAL = 0x400,
    ABI_IOCAP_POWERSAFE_OVERWRITE = 0x1000,

    ABI_FCNTL_LOCKSTATE = 1,
    ABI_FCNTL_CHUNK_SIZE = 6,
    ABI_FCNTL_FILE_POINTER = 7,
    ABI_FCNTL_PERSIST_WAL = 10,
    ABI_FCNTL_VFSNAME = 12,
    ABI_FCNTL_POWERSAFE_OVERWRITE = 13,
    ABI_FCNTL_PRAGMA = 14,
    ABI_FCNTL_TEMPFILENAME = 16,
    ABI_FCNTL_SYNC = 21,
    ABI_FCNTL_COMMIT_PHASETWO = 22,
    ABI_FCNTL_VFS_POINTER = 27,
    ABI_FCNTL_JOURNAL_POINTER = 28,
    ABI_FCNTL_PDB = 30,
    ABI_FCNTL_DATA_VERSION = 35,

    ABI_LOCK_NONE = 0,
    ABI_LOCK_SHARED = 1,
    ABI_LOCK_RESERVED = 2,
    ABI_LOCK_PENDING = 3,
    ABI_LOCK_EXCLUSIVE = 4,

    ABI_SHM_UNLOCK = 1,
    ABI_SHM_EXCLUSIVE = 8,
    ABI_SHM_NLOCK = 8,

    ABI_STMTSTATUS_VM_STEP = 4,
    ABI_STMTSTATUS_RUN = 6,
    ABI_STMTSTATUS_MEMUSED = 99,

    ABI_TRACE_STMT = 1,
    ABI_TRACE_PROFILE = 2,
    ABI_TXN_NONE = 0,
    ABI_TXN_READ = 1,
    ABI_TXN_WRITE = 2,
    ABI_UTF8 = 1,
    ABI_DIRECTONLY = 0x80000,
};

// SLOT_x is the index of x in sqlite3_api_routines, an array of function pointers.
enum {
    SLOT_bind_parameter_count = 7,
    SLOT_close = 16,
    SLOT_column_name = 30,
    SLOT_data_count = 48,
    SLOT_db_handle = 49,
    SLOT_errcode = 52,
    SLOT_errmsg = 53,
    SLOT_exec = 55,
    SLOT_expired = 56,
    SLOT_finalize = 57,
    SLOT_free = 58,
    SLOT_get_autocommit = 60,
    SLOT_interruptx = 64,
    SLOT_libversion_number = 67,
    SLOT_mprintf = 69,
    SLOT_profile = 74,
    SLOT_reset = 77,
    SLOT_result_int = 82,
    SLOT_result_text = 85,
    SLOT_rollback_hook = 90,
    SLOT_set_authorizer = 91,
    SLOT_step = 94,
    SLOT_update_hook = 100,
    SLOT_value_text = 109,
    SLOT_prepare_v2 = 116,
    SLOT_blob_close = 122,
    SLOT_blob_open = 123,
    SLOT_file_control = 127,
    SLOT_mutex_enter = 131,
    SLOT_mutex_leave = 133,
    SLOT_mutex_try = 134,
    SLOT_open_v2 = 135,
    SLOT_vfs_find = 141,
    SLOT_vfs_register = 142,
    SLOT_context_db_handle = 149,
    SLOT_db_config = 163,
    SLOT_limit = 151,
    SLOT_next_stmt = 152,
    SLOT_sql = 153,
    SLOT_compileoption_used = 161,
    SLOT_create_function_v2 = 162,
    SLOT_db_mutex = 164,
    SLOT_log = 167,
    SLOT_stmt_status = 170,
    SLOT_db_filename = 180,
    SLOT_db_readonly = 181,
    SLOT_db_release_memory = 182,
    SLOT_errstr = 183,
    SLOT_stmt_busy = 184,
    SLOT_stmt_readonly = 185,
    SLOT_uri_parameter = 189,
    SLOT_auto_extension = 192,
    SLOT_load_extension = 196,
    SLOT_trace_v2 = 214,
    SLOT_expanded_sql = 215,
    SLOT_uri_key = 245,
    SLOT_filename_journal = 247,
    SLOT_database_file_object = 251,
    SLOT_txn_state = 252,
    SLOT_autovacuum_pages = 255,
    SLOT_serialize = 263,
    SLOT_db_name = 264,
};
#define SLOT_interrupt SLOT_interruptx

typedef struct sqlite3 sqlite3;
typedef struct sqlite3_stmt sqlite3_stmt;
typedef struct abi_file abi_file;
typedef struct abi_io_methods abi_io_methods;
typedef struct abi_vfs abi_vfs;
typedef long long abi_int64;
typedef void (*abi_function)(void);
typedef int (*abi_row_callback)(void *user_data, int column_count, char **values, char **names);
typedef int (*abi_trace_callback)(unsigned event, void *context, void *subject, void *detail);

struct abi_file {
    const abi_io_methods *pMethods;
};

// Version 3.
struct abi_io_methods {
    int iVersion;
    int (*xClose)(abi_file *);
    int (*xRead)(abi_file *, void *, int, abi_int64);
    int (*xWrite)(abi_file *, const void *, int, abi_int64);
    int (*xTruncate)(abi_file *, abi_int64);
    int (*xSync)(abi_file *, int);
    int (*xFileSize)(abi_file *, abi_int64 *);
    int (*xLock)(abi_file *, int);
    int (*xUnlock)(abi_file *, int);
    int (*xCheckReservedLock)(abi_file *, int *);
    int (*xFileControl)(abi_file *, int, void *);
    int (*xSectorSize)(abi_file *);
    int (*xDeviceCharacteristics)(abi_file *);
    int (*xShmMap)(abi_file *, int, int, int, void volatile **);
    int (*xShmLock)(abi_file *, int, int, int);
    void (*xShmBarrier)(abi_file *);
    int (*xShmUnmap)(abi_file *, int);
    int (*xFetch)(abi_file *, abi_int64, int, void **);
    int (*xUnfetch)(abi_file *, abi_int64, void *);
};

// Version 3.
struct abi_vfs {
    int iVersion;
    int szOsFile;
    int mxPathname;
    abi_vfs *pNext;
    const char *zName;
    void *pAppData;
    int (*xOpen)(abi_vfs *, const char *, abi_file *, int, int *);
    int (*xDelete)(abi_vfs *, const char *, int);
    int (*xAccess)(abi_vfs *, const char *, int, int *);
    int (*xFullPathname)(abi_vfs *, const char *, int, char *);
    void *(*xDlOpen)(abi_vfs *, const char *);
    void (*xDlError)(abi_vfs *, int, char *);
    abi_function (*xDlSym)(abi_vfs *, void *, const char *);
    void (*xDlClose)(abi_vfs *, void *);
    int (*xRandomness)(abi_vfs *, int, char *);
    int (*xSleep)(abi_vfs *, int);
    int (*xCurrentTime)(abi_vfs *, double *);
    int (*xGetLastError)(abi_vfs *, int, char *);
    int (*xCurrentTimeInt64)(abi_vfs *, abi_int64 *);
    int (*xSetSystemCall)(abi_vfs *, const char *, abi_function);
    abi_function (*xGetSystemCall)(abi_vfs *, const char *);
    const char *(*xNextSystemCall)(abi_vfs *, const char *);
};

// ABI_ROUTINES applies X(result, name, parameters) to each sqlite3_name function that the VFS
// calls.
#define ABI_ROUTINES(X)                                                                            \
    X(char *, mprintf, (const char *, ...))                                                        \
    X(int, libversion_number, (void))                                                              \
    X(int, exec, (sqlite3 *, const char *, abi_row_callback, void *, char **))                     \
    X(int, compileoption_used, (const char *))                                                     \
    X(void, free, (void *))                                                                        \
    X(int, file_control, (sqlite3 *, const char *, int, void *))                                   \
    X(abi_vfs *, vfs_find, (const char *))                                                         \
    X(int, vfs_register, (abi_vfs *, int))                                                         \
    X(void, log, (int, const char *, ...))                                                         \
    X(const char *, uri_parameter, (const char *, const char *))                                   \
    X(const char *, uri_key, (const char *, int))                                                  \
    X(const char *, db_filename, (sqlite3 *, const char *))                                        \
    X(abi_file *, database_file_object, (const char *))                                            \
    X(const char *, filename_journal, (const char *))                                              \
    X(int, db_release_memory, (sqlite3 *))                                                         \
    X(int, txn_state, (sqlite3 *, const char *))                                                   \
    X(sqlite3_stmt *, next_stmt, (sqlite3 *, sqlite3_stmt *))                                      \
    X(const char *, sql, (sqlite3_stmt *))                                                         \
    X(int, data_count, (sqlite3_stmt *))                                                           \
    X(int, reset, (sqlite3_stmt *))                                                                \
    X(int, stmt_busy, (sqlite3_stmt *))                                                            \
    X(const char *, column_name, (sqlite3_stmt *, int))                                            \
    X(void, interrupt, (sqlite3 *))                                                                \
    X(int, stmt_status, (sqlite3_stmt *, int, int))                                                \
    X(int, bind_parameter_count, (sqlite3_stmt *))                                                 \
    X(int, stmt_readonly, (sqlite3_stmt *))                                                        \
    X(int, db_config, (sqlite3 *, int, ...))                                                       \
    X(int, get_autocommit, (sqlite3 *))                                                            \
    X(int, trace_v2, (sqlite3 *, unsigned, abi_trace_callback, void *))                            \
    X(char *, expanded_sql, (sqlite3_stmt *))                                                      \
    X(int, open_v2, (const char *, sqlite3 **, int, const char *))                                 \
    X(int, close, (sqlite3 *))                                                                     \
    X(const char *, db_name, (sqlite3 *, int))

#define ABI_DECLARE_FIELD(result, name, parameters) result(*name) parameters;
typedef struct {
    ABI_ROUTINES(ABI_DECLARE_FIELD)
    // Only the extension sets these, for serialize.c. The Go driver guards that call itself.
    abi_function serialize;
    const void *(*find_caller)(abi_function function);
} abi_routines;

#endif
