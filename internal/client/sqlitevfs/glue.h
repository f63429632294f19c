// Declarations shared by the files of the C glue, and by Go.
#ifndef PICKET_GLUE_H
#define PICKET_GLUE_H

#include <pthread.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <sys/queue.h>

#include "abi.h"
#include "call.h"
#include "default_methods.h"
#include "open.h"
#include "pager.h"
#include "run_ahead.h"
#include "trace_hook.h"

#pragma GCC visibility push(hidden)

// One registration. A process can contain several copies of SQLite.
typedef struct picket_vfs {
    abi_vfs base;
    abi_vfs *local; // The default VFS, for temporary files.
    abi_routines sqlite;
    // Each forked child opens its files with a copy, which has its own fork_count. See fork.c.
    unsigned fork_count;
    struct picket_vfs *current;
} picket_vfs;

typedef struct picket_wal picket_wal;

// A superset of the bytes that a transaction has changed in a rollback mode.
enum { FILTER_BIT_COUNT = 4096 };
typedef struct {
    int64_t start, end;
    unsigned char blocks[FILTER_BIT_COUNT / 8]; // By block index, modulo FILTER_BIT_COUNT.
} picket_write_filter;

// The keys of file_index.c. A name's key is the address of SQLite's own copy, which tells the
// connections to one database apart.
typedef enum {
    KEY_JOURNAL_NAME,
    KEY_SUPER_JOURNAL_NAME, // During a commit. See superjournal.c.
    KEY_SUPER_JOURNAL_ID,   // Of the last super-journal that the file was the member of.
    KEY_GUARDED_CONNECTION, // During a write lock beside local files. See local_guard.c.
    KEY_KIND_COUNT,
} picket_key_kind;

typedef struct picket_index_entry {
    LIST_ENTRY(picket_index_entry) link;
    struct picket_file *file;
    picket_key_kind kind;
    uint64_t key; // It is 0 while the entry is not in the index.
} picket_index_entry;

// A transaction that has had a failure, and that the program has not ended.
typedef struct {
    enum {
        FAILURE_NONE,
        FAILURE_IN_TRANSACTION, // SQLite may have rolled back.
        FAILURE_IN_RELEASE,     // In the commit of an outermost RELEASE.
        FAILURE_ROLLED_BACK,
        FAILURE_CONTINUED, // A later statement has assumed that the transaction is still open.
    } state;
    sqlite3 *connection;
    picket_trace_hook hook;
    bool is_savepoint_transaction;
    bool requires_rollback; // The connector does not notice a rollback by SQLite.
    bool has_local_cause;   // Such as a temporary file or a conflict. See picket_record_rollback.
    bool has_io_error;
    bool is_in_own_statement;
} picket_failed_transaction;

// One database of a configuration with share=host.
typedef struct picket_database_record {
    struct picket_database_record *next;
    const char *config_path;
    // The commits of this process that may have an unknown outcome, and how many had failed before
    // the start of a successful transaction.
    uint32_t failed_count, settled_count;
    char name[];
} picket_database_record;

// One connection's main database file.
typedef struct picket_file {
    abi_file base;
    picket_vfs *vfs;
    const char *name; // The argument of xOpen.
    bool is_reader, allows_reacquisition;
    bool has_failed;                // OP_FAIL_CONNECTION has been called, which no reopen cures.
    bool has_other_owner;           // The last reopen has given SQLITE_BUSY.
    bool has_failed_reopen;         // Its cause is newer than any that the engine's file knows.
    bool is_lost;                   // The engine has refused a reopen.
    int requested_level;            // A copy of claims.level that outlasts a session.
    picket_channel *channel;        // NULL without the agent.
    picket_database_record *record; // NULL without the agent, and for a snapshot.
    char *last_cause; // Of the last failed reopen or call to the agent, which may have ended since.
    const uint32_t *session_status;
    uint32_t handle;
    picket_file_state *state;
    picket_database_state *shared;
    picket_lock_table *locks;
    const picket_cache_index *cache;
    sqlite3 **connection; // From SQLITE_FCNTL_PDB.
    picket_wal *wal;      // NULL in the rollback modes.
    picket_index_entry index_entries[KEY_KIND_COUNT];
    bool needs_schema_reset; // See picket_reset_virtual_tables.
    bool may_omit_locks;     // Until SQLITE_FCNTL_PDB. See picket_enable_locking.
    bool has_enabled_locks;  // picket_enable_locking has changed the pager.
    bool has_writes;         // Since the last SQLITE_FCNTL_SYNC or SQLITE_FCNTL_COMMIT_PHASETWO.
    bool is_deferred;        // The commit in progress has COMMIT_DEFERRED, and is not stored yet.
    bool is_rollback;        // is_deferred is from the sync that ends a rollback.
    bool is_stored;          // The commit in progress is stored, in a rollback mode.
    unsigned data_version;   // SQLite's, at the first phase of a deferred commit.
    sqlite_pager *pager;     // NULL until picket_get_pager has found it.
    sqlite_page_getter *original_getter; // See locking_mode.c for this and the next four.
    bool is_mode_suspended; // The pager is in normal mode until the end of the transaction.
    bool has_first_page;    // original_getter has been asked for page 1 in that transaction.
    bool is_exclusive;      // The locking mode of the current or the last transaction.
    bool follows_default;   // is_exclusive is from the connection's default mode.
    bool is_restarting;     // From picket_restart_statement until the next attempt takes a lock.
    int held_level;         // At least state->level. is_exclusive keeps it from falling.
    int retried_level;      // See picket_wait_before_retry for this and the next.
    uint32_t writer_grant_count;
    bool persists_wal, is_powersafe; // Settings that have no effect, and can only be read back.
    uint32_t wal_close_count;        // The database's, at the last shared lock or the close of wal.
    void *queue;                     // See queue.c.
    int queue_capacity;
    picket_write_filter written;
    picket_run_ahead run_ahead;
    picket_failed_transaction failed_transaction;
    picket_trace_hook attachment_hook;          // See late_attachment.c.
    picket_trace_hook mode_hook;                // See locking_mode.c.
    struct picket_serialization *serialization; // NULL except after sqlite3_serialize has started.
    struct picket_scan_report *scan_report;     // NULL unless the engine may be serving one.
} picket_file;

enum {
    // Returns a file's picket_file, also through a VFS that wraps this one.
    PICKET_FCNTL_FILE = 0x5049434b,
    PICKET_FCNTL_FOLLOW_DEFAULT_MODE, // Calls picket_follow_default_mode.
};

enum { JOURNAL_HEADER_SIZE = 28, JOURNAL_MAGIC_SIZE = 8 };

enum { TEMP_INDEX = 1, FIRST_ATTACHED_INDEX }; // Of a connection's schemas.

// One database of a connection.
typedef struct {
    picket_file *file;   // NULL unless it is on Picket.
    abi_file *database;  // It is closed while the whole database is in memory.
    abi_file *journal;   // Its rollback journal, which may be closed, or its WAL.
    sqlite_pager *pager; // NULL for an unknown layout, and for a TEMP schema that is not open.
    bool is_persistent;  // It is false for a temporary or in-memory database.
    int next_index;
} picket_schema;

// See wal_index.c.
typedef struct {
    char *segments[32];
    int segment_count;
    int region_count;                       // As far as SQLite has mapped them.
    int first_used_region, used_region_end; // The other regions have no frames.
} picket_wal_index;

// One connection's WAL file. It holds the first half of a frame until the second arrives.
struct picket_wal {
    abi_file base;
    picket_file *database;
    picket_wal_index index;
    int held_slots; // A bit set. See wal_locks.c for this and the next two.
    bool is_relocking;
    uint32_t salt;     // Of the index, at the last exclusive lock.
    bool is_exclusive; // It was opened in exclusive mode, which then lasts until its close.
    enum { ORDER_UNKNOWN, ORDER_HEADER_FIRST, ORDER_PAGE_FIRST } order;
    abi_int64 held_offset;     // Of the page of the frame whose half is held, or 0.
    bool needs_second_half;    // False if the half is a page that the engine has as a rewrite.
    abi_int64 uncommitted_end; // The offset after the last frame, or 0 if that was a commit frame.
    bool has_rewrite;          // The transaction has replaced the page of a frame.
    bool has_commit;           // The transaction's commit frame is stored.
    uint64_t expected_number;  // Of the commit whose commit frame SQLite has written, or 0.
    int await_code;            // Of the OP_AWAIT_COMMITS at the last release of the write lock.
    picket_frame_header header;
    void *page;
    int page_size;
};

// Replaces the methods of a local file's journal for the first phase of a commit.
typedef struct {
    abi_io_methods methods;
    const abi_io_methods *original;
    abi_file *journal;
} picket_journal_filter;

typedef struct {
    abi_file base;
    picket_vfs *vfs;
    const char *name;
    picket_file *member; // Any Picket database of the transaction.
    picket_journal_filter filter;
} picket_super_journal;

// A rollback journal or a temporary file.
typedef struct {
    abi_file base;
    picket_vfs *vfs;
    abi_file *database; // NULL except for a rollback journal.
    abi_int64 size;
    char *memory; // The memory_size bytes from memory_offset. The spill file has all others.
    abi_int64 memory_offset;
    abi_int64 memory_size;
    abi_int64 capacity;
    bool has_spill;
    abi_int64 spill; // The handle.
} picket_journal;

// handoff.c
extern picket_request_queue *picket_current_queue;
int64_t picket_read_boot_time(void);
bool picket_are_calls_direct(void);
const char *picket_prepare_handoff(void);
void picket_run_request(picket_request *request, const picket_call *call);
void picket_start_request(picket_request *request);
void picket_finish_request(picket_request *request);

// database_record.c
picket_database_record *picket_get_database_record(const char *config_path, const char *name);

// call.c
void picket_report_agent_error(picket_vfs *vfs, int code, const char *parts, int size);
int picket_call_engine(picket_vfs *vfs, const picket_call *call);
bool picket_may_bypass_engine(const picket_file *file);
bool picket_has_lease(const picket_file *file);

// attachment.c
typedef struct {
    picket_vfs *vfs;
    const char *name;               // The argument of xOpen, which also holds the URI parameters.
    const char *shared_config_path; // NULL without the agent.
    int flags;                      // OP_OPEN describes this and the next three.
    uint32_t handle;
    abi_int64 page_size;
    const picket_ownership *previous;
    char **cause;                 // See picket_call.
    const picket_file *main_file; // Of the same connection, or NULL.
} picket_open_request;

typedef struct {
    picket_channel *channel;
    picket_database_record *record;
    abi_int64 handle;
    picket_shared_memory memory;
} picket_attachment;

int picket_create_attachment(const picket_open_request *request, picket_attachment *result);
void picket_attach_file(picket_file *file, const picket_attachment *attachment);
int picket_detach_file(picket_file *file);
bool picket_can_reopen(const picket_file *file);
int picket_reopen_file(picket_file *file);
int picket_restore_session(picket_file *file);

// nested_failure.c
bool picket_is_running_write(const abi_routines *sqlite, sqlite3_stmt *statement);
bool picket_has_statement(picket_file *file, bool (*matches)(const abi_routines *, sqlite3_stmt *));
bool picket_has_second_statement(picket_file *file, int max_count);
int picket_convert_failure(picket_file *file, int operation, int code);
int picket_call_file(picket_file *file, picket_call *call);
void picket_reset_virtual_tables(picket_file *file);

// run_ahead.c
void picket_run_ahead_of_miss(picket_file *file, int64_t offset);
void picket_run_ahead_of_lock(picket_file *file);

// cache.c
picket_block_status picket_read_block(const picket_cache_index *cache, uint64_t key_namespace,
                                      void *data, int size, uint64_t offset);
int64_t picket_get_committed_size(const picket_file *file);
void picket_finish_scan_report(picket_file *file);
int picket_read_through_cache(picket_file *file, char *data, int size, int64_t offset);

// commit.c
int picket_choose_wal_commit_mode(picket_file *file, bool may_allocate);
void picket_update_lock_passing(picket_file *file, bool is_commit);
bool picket_may_have_read_pending_commits(const picket_file *file);
int picket_await_pending_commits(picket_file *file, bool releases_lock);
int picket_check_lease(picket_file *file);
void picket_defer_commit(picket_file *file);
int picket_sync_transaction(picket_file *file, bool has_super_journal);
int picket_check_synced(abi_file *database);
int picket_discard_writes(abi_file *database);
void picket_void_temporary_records(picket_file *file);
int picket_store_commit(picket_file *file);
int picket_confirm_commit(picket_file *file);
void picket_end_writing(picket_file *file);

// counters.c
int picket_guard_counters(picket_file *file);
int picket_await_counter(picket_file *file, const char *name);

// failed_transaction.c
void picket_record_transaction_failure(picket_file *file, int code);
int picket_record_lock_result(picket_file *file, int code);
int picket_check_failed_transaction(picket_file *file);
void picket_forget_failed_transaction(picket_file *file);

// file_index.c
void picket_set_file_key(picket_file *file, picket_key_kind kind, uint64_t key);
picket_file *picket_find_file(picket_key_kind kind, uint64_t key,
                              bool (*matches)(const picket_file *));

// local_guard.c
int picket_guard_local_files(picket_file *file);

// lock_table.c
int picket_reserve_lock(picket_file *file, uint32_t *lock_word);
int picket_hold_level(picket_file *file, int level);
void picket_release_lock(picket_file *file, uint32_t *lock_word);
void picket_set_held_level(picket_file *file, int level);
int picket_refuse_lock(const picket_file *file, int level);
void picket_wait_before_retry(picket_file *file);
void picket_return_unused_grant(picket_file *file);
bool picket_wait_for_lock(picket_vfs *vfs, int microseconds);

// locks.c
int picket_lock_database(abi_file *file, int level);
int picket_unlock_database(abi_file *file, int level);
int picket_check_reserved_lock(abi_file *file, int *is_reserved);
int picket_start_transaction(picket_file *file);
int picket_check_handover(picket_file *file);
void picket_release_unused_levels(picket_file *file);

// wal_locks.c
int picket_lock_index(abi_file *file, int first_slot, int slot_count, int flags);

// wal_index.c
bool picket_prepare_index_entry(picket_wal_index *index, abi_int64 frame_index);
void *picket_map_index_region(picket_wal_index *index, int region);
void picket_free_index(picket_wal_index *index);
void picket_write_index_header(picket_wal_index *index, const picket_snapshot *snapshot);
void picket_hide_indexed_frames(picket_wal_index *index);
void picket_clear_indexed_frames(picket_wal_index *index);
void picket_trim_index(picket_wal_index *index, uint32_t previous_frame_count);
void picket_prepare_index_checkpoint(picket_wal_index *index, uint32_t backfill_count,
                                     uint32_t read_mark);
bool picket_has_divergent_index(const picket_file *file);
uint32_t picket_get_indexed_frame_count(const picket_wal_index *index);
uint32_t picket_get_indexed_backfill_count(const picket_wal_index *index);
uint32_t picket_get_index_salt(const picket_wal_index *index);
uint32_t picket_get_indexed_page_number(const picket_wal_index *index, abi_int64 frame_index);

// late_attachment.c
int picket_guard_provisional_reads(picket_file *file);

// locking_mode.c
bool picket_has_compile_option(picket_file *file, const char *option);
int picket_replace_page_getter(picket_file *file, sqlite_page_getter *getter, bool is_required);
int picket_handle_locking_mode(picket_file *file, char **arguments);
int picket_follow_default_mode(picket_file *file);
int picket_suspend_exclusive_mode(picket_file *file);
bool picket_reclaim_exclusive_mode(picket_file *file);
int picket_restart_statement(picket_file *file);
void picket_resume_exclusive_mode(picket_file *file);

// pager.c
sqlite_pager *picket_find_pager(picket_vfs *vfs, sqlite3 *connection, const char *schema);
sqlite_pager *picket_find_temporary_pager(const sqlite_pager *own, abi_file *database);
void picket_enable_locking(picket_file *file);
bool picket_is_used_by_non_writer(const sqlite_pager *pager);
bool picket_has_changes(const sqlite_pager *pager);
bool picket_has_irreversible_changes(const sqlite_pager *pager);

// pragma.c
int picket_handle_pragma(picket_file *file, char **arguments);

// queue.c
bool picket_try_queue_write(picket_file *file, const picket_frame_header *frame, const void *data,
                            int size, int64_t offset);
bool picket_rewrite_queued_frame(picket_file *file, const void *page, int size, int64_t offset);
void picket_drop_replaced_frames(picket_file *file, int64_t offset);
void picket_trim_queue(picket_file *file);
void picket_mark_written(picket_file *file, int64_t start, int64_t end);
bool picket_may_be_written(picket_file *file, int size, int64_t offset);

// fork.c
extern const char picket_fork_message[];
bool picket_is_inherited(const picket_vfs *vfs);
bool picket_is_forked(picket_vfs *vfs);
bool picket_lacks_runtime(picket_vfs *vfs);
bool picket_has_unstarted_runtime(void);
picket_vfs *picket_get_current_vfs(picket_vfs *registered);

// thread_error.c
void picket_log(picket_vfs *vfs, int code, const char *message);

// open.c
extern const int picket_pending_file_size;
int picket_open_main_file(picket_vfs *vfs, const char *name, abi_file *file, int flags);

// attached.c, superjournal.c
const char *picket_get_schema(picket_file *file, int index);
const char *picket_find_schema(picket_file *file);
bool picket_has_foreign_main(picket_file *file);
bool picket_find_next_schema(picket_file *file, picket_schema *schema);
bool picket_find_next_writer(picket_file *file, picket_schema *writer);
bool picket_is_unjournaled(picket_file *file);
unsigned picket_get_data_version(picket_file *file);
sqlite_pager *picket_get_pager(picket_file *file);
int picket_open_super_journal(picket_vfs *vfs, const char *name, picket_super_journal *super);
bool picket_has_super_journal(const char *name);
int picket_delete_super_journal(const char *name);
const void *picket_void_super_record(const void *data, int size);

static inline uint32_t picket_read_big_endian(const unsigned char *field) {
    return (uint32_t)field[0] << 24 | field[1] << 16 | field[2] << 8 | field[3];
}

static inline picket_frame_header picket_decode_frame_header(const unsigned char *header) {
    return (picket_frame_header){picket_read_big_endian(header),
                                 picket_read_big_endian(header + 4)};
}

// Returns the index of the frame whose page is at offset in the WAL.
static inline abi_int64 picket_find_frame(int page_size, abi_int64 offset) {
    return offset / (WAL_FRAME_HEADER_SIZE + page_size);
}

// database is a main database file, that of a VFS that wraps this one, or NULL.
static inline picket_file *picket_unwrap_database(abi_file *database) {
    void *file = NULL;
    if (database != NULL && database->pMethods != NULL) {
        database->pMethods->xFileControl(database, PICKET_FCNTL_FILE, &file);
    }
    return file;
}

static inline bool picket_is_checkpointing(const picket_file *file) {
    return file->wal != NULL && file->wal->held_slots >> CHECKPOINT_SLOT & 1;
}

// database.c, wal.c, journal.c
void picket_initialize_database(picket_file *file, picket_vfs *vfs, const char *name,
                                const picket_attachment *attachment);
bool picket_is_database(const abi_file *file);
int picket_read_database(abi_file *file, void *data, int size, abi_int64 offset);
int picket_open_wal(picket_file *database, picket_wal *wal);
int picket_open_journal(picket_vfs *vfs, abi_file *database, picket_journal *journal);
int picket_get_temporary_path(picket_vfs *vfs, char **path);

#pragma GCC visibility pop

// These take an operation and further fields of a picket_call. They evaluate to its result code,
// or to SQLITE_IOERR in a forked child.
#define CALL_ENGINE(vfs, ...) picket_call_engine(vfs, &(picket_call){.operation = __VA_ARGS__})
#define CALL_FILE(file, ...) picket_call_file(file, &(picket_call){.operation = __VA_ARGS__})

// Accesses to a word that Go accesses with sync/atomic.
#define LOAD(word) __atomic_load_n(&(word), __ATOMIC_SEQ_CST)
#define STORE(word, value) __atomic_store_n(&(word), value, __ATOMIC_SEQ_CST)
#define COMPARE_AND_SWAP(word, expected, value)                                                    \
    __atomic_compare_exchange_n(&(word), expected, value, false, __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST)

// Reports whether the database's status has no flag, and has not changed during the transaction,
// and whether the connection still has its locks.
static inline bool picket_is_current(const picket_file *file) {
    return LOAD(file->shared->status) == file->state->generation &&
           LOAD(*file->session_status) >= SESSION_DRAINING;
}

static inline bool picket_may_group(const picket_file *file) {
    return file->state->uses_group_commit && file->state->claims.may_pass_lock;
}

static inline bool picket_has_pending_commits(const picket_file *file) {
    return LOAD(file->shared->durable_number) != LOAD(file->shared->commit_number);
}

#endif
