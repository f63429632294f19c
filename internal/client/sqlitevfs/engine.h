// Code generated from package engineabi, which has the comments. DO NOT EDIT.
// clang-format off
#ifndef PICKET_ENGINE_H
#define PICKET_ENGINE_H

#include <stdbool.h>
#include <stdint.h>

#include "abi.h"

enum {
    INTERIOR_INDEX_PAGE = 2,
    INTERIOR_TABLE_PAGE = 5,
    LEAF_INDEX_PAGE = 10,
    LEAF_TABLE_PAGE = 13,
    MIN_PAGE_SIZE = 512,
    MAX_PAGE_SIZE = 65536,
    CHANGE_COUNTER_OFFSET = 24,
    WAL_HEADER_SIZE = 32,
    WAL_FRAME_HEADER_SIZE = 24,
    WRITE_SLOT = 0,
    CHECKPOINT_SLOT = 1,
    MAIN_FILE_SLOT = 3,
    RESTART_SLOTS = 8,
    OP_OPEN = 0,
    OP_COPY_LAST_ERROR = 1,
    OP_SET_LAST_ERROR = 2,
    OP_CLOSE_DATABASES = 3,
    OP_REFUSE_LOCAL_COMMIT = 4,
    OP_REFUSE_PAGER_LAYOUT = 5,
    OP_OPEN_SPILL = 6,
    OP_CLOSE_SPILL = 7,
    OP_READ_SPILL = 8,
    OP_WRITE_SPILL = 9,
    OP_TRUNCATE_SPILL = 10,
    OP_CLOSE = 11,
    OP_READ = 12,
    OP_WRITE = 13,
    OP_TRUNCATE = 14,
    OP_GET_SIZE = 15,
    OP_COMMIT = 16,
    OP_CONFIRM_COMMIT = 17,
    OP_CONFIRM_WAL_COMMIT = 18,
    OP_AWAIT_COMMITS = 19,
    OP_AWAIT_SNAPSHOT = 20,
    OP_CHECK_SYNCED = 21,
    OP_REVOKE_COMMIT = 22,
    OP_REFUSE_COMMIT = 23,
    OP_REFUSE_ROLLBACK = 24,
    OP_DISCARD_WRITES = 25,
    OP_FAIL_CONNECTION = 26,
    OP_CHECK_FAILURE = 27,
    OP_CHECK_LEASE = 28,
    OP_START_TRANSACTION = 29,
    OP_CHECK_HANDOVER = 30,
    OP_INVALIDATE_CACHE = 31,
    OP_END_TRANSACTION = 32,
    OP_REPORT_READS = 33,
    OP_REPORT_SCAN = 34,
    OP_RUN_AHEAD = 35,
    OP_WAIT_FOR_LOCK = 36,
    OP_PASS_LOCK = 37,
    OP_RUN_PRAGMA = 38,
    OP_REPORT_JOURNAL_OFF = 39,
    OP_OPEN_WAL = 40,
    OP_CLOSE_WAL = 41,
    OP_READ_WAL = 42,
    OP_COUNT_FRAMES = 43,
    OP_WRITE_WAL = 44,
    OP_REFUSE_WAL_WRITE = 45,
    OP_REFUSE_SAVED_SNAPSHOT = 46,
    OP_LOCK_INDEX = 47,
    OP_UNLOCK_INDEX = 48,
    OPERATION_COUNT = 49,
    OPEN_CREATES = 1,
    OPEN_READ_ONLY = 2,
    OPEN_AS_MAIN = 4,
    OPEN_AS_ATTACHED = 8,
    OPEN_HAS_MAIN = 16,
    OPEN_IN_DESTRUCTOR = 32,
    OPEN_AGAIN = 64,
    OPEN_AFTER_FAILURE = 128,
    OPEN_WITH_WAL = 256,
    START_MAY_REOPEN = 1,
    START_AFTER_FAILED_COMMIT = 2,
    RUN_AHEAD_IS_WRITE = 1,
    RUN_AHEAD_HAS_FOREIGN_KEYS = 2,
    RUN_AHEAD_MISS_UNIT = 4,
    MAX_SKIP_COUNT = 1024,
    LONG_EXECUTION_MISS_COUNT = 8,
    COMMIT_NOW = 0,
    COMMIT_DEFERRED = 1,
    COMMIT_REFUSED = 2,
    COMMIT_MISORDERED = 3,
    UNKNOWN_SIZE_LIMIT = -1,
    TEXT_CAPACITY = 4096,
    PRAGMA_CAPACITY = 16384,
    MAX_HOLDER_COUNT = 32768,
    HOLDER_UNIT = 8,
    HOLDERS_PER_WORD = 64,
    BLOCK_SIZE = 4096,
    BLOCK_CLASS_COUNT = 512,
    HEAD_COUNT = 64,
    STATUS_FAILED = 1,
    STATUS_UNSETTLED = 2,
    STATUS_HANDOVER = 4,
    STATUS_GENERATION_UNIT = 8,
    NO_READ_MARK = 2147483647,
    MAIN_FILE_MARK = -1,
    INTERIOR_READ_CAPACITY = 4,
    PREFETCHED_READ_CAPACITY = 256,
    MAX_CHANNEL_COUNT = 8192,
    CHANNEL_QUEUE_CAPACITY = 262144,
    LOCK_TABLE_OFFSET = 65536,
    DATABASE_MEMORY_SIZE = 131072,
    HEARTBEAT_MILLISECONDS = 200,
    REQUEST_DESCRIPTOR_COUNT = 1,
    SESSION_DESCRIPTOR_COUNT = 3,
    AGENT_TIMEOUT_SECONDS = 30,
    DRAIN_TIMEOUT_SECONDS = 5,
    SESSION_CLOSED = 0,
    SESSION_REVOKED = 1,
    SESSION_DRAINING = 2,
    SESSION_ACTIVE = 3,
    DRAIN_NONE = 0,
    DRAIN_STARTING = 1,
    DRAIN_ADMITTING = 2,
    DRAIN_ENDING = 3,
    CALL_REQUEST_INDEX = 0,
    SCAN_REQUEST_INDEX = 1,
    WAIT_REQUEST_INDEX = 2,
    REQUESTS_PER_CHANNEL = 3,
    AGENT_REQUEST_PENDING = 0,
    AGENT_REQUEST_AWAITED = 1,
    AGENT_REQUEST_COMPLETE = 2,
    AGENT_VERSION = 910231768,
};

_Static_assert(ABI_OK == 0, "expected the value in Go");
_Static_assert(ABI_ERROR == 1, "expected the value in Go");
_Static_assert(ABI_BUSY == 5, "expected the value in Go");
_Static_assert(ABI_IOERR == 10, "expected the value in Go");
_Static_assert(ABI_NOTFOUND == 12, "expected the value in Go");
_Static_assert(ABI_FULL == 13, "expected the value in Go");
_Static_assert(ABI_CANTOPEN == 14, "expected the value in Go");
_Static_assert(ABI_WARNING == 28, "expected the value in Go");
_Static_assert(ABI_IOERR_READ == 266, "expected the value in Go");
_Static_assert(ABI_IOERR_SHORT_READ == 522, "expected the value in Go");
_Static_assert(ABI_IOERR_WRITE == 778, "expected the value in Go");
_Static_assert(ABI_IOERR_FSYNC == 1034, "expected the value in Go");
_Static_assert(ABI_IOERR_TRUNCATE == 1546, "expected the value in Go");
_Static_assert(ABI_IOERR_FSTAT == 1802, "expected the value in Go");
_Static_assert(ABI_IOERR_LOCK == 3850, "expected the value in Go");
_Static_assert(ABI_IOERR_SHMLOCK == 5130, "expected the value in Go");
_Static_assert(ABI_IOERR_DATA == 8202, "expected the value in Go");
_Static_assert(ABI_LOCK_NONE == 0, "expected the value in Go");
_Static_assert(ABI_LOCK_SHARED == 1, "expected the value in Go");
_Static_assert(ABI_LOCK_RESERVED == 2, "expected the value in Go");
_Static_assert(ABI_LOCK_PENDING == 3, "expected the value in Go");
_Static_assert(ABI_LOCK_EXCLUSIVE == 4, "expected the value in Go");

typedef struct {
    uint32_t page_number;
    uint32_t commit_page_count;
} picket_frame_header;
_Static_assert(sizeof(picket_frame_header) == 8, "expected the size in Go");

typedef struct {
    int32_t operation;
    uint32_t handle;
    int32_t argument;
    int32_t payload_size;
    int64_t offset;
    picket_frame_header frame;
    int64_t result;
} picket_message;
_Static_assert(sizeof(picket_message) == 40, "expected the size in Go");

typedef struct {
    int64_t offset;
    int64_t size;
    picket_frame_header frame;
} picket_queued_write;
_Static_assert(sizeof(picket_queued_write) == 24, "expected the size in Go");

typedef struct {
    uint32_t writer;
    uint32_t wal_writer;
    uint64_t cache_hit_count;
    uint64_t readers[512];
} picket_lock_table;
_Static_assert(sizeof(picket_lock_table) == 4112, "expected the size in Go");

typedef struct {
    uint32_t length;
    uint32_t next_writer;
    uint32_t writer_grant_count;
    uint64_t granted_readers[512];
} picket_lock_queue;
_Static_assert(sizeof(picket_lock_queue) == 4112, "expected the size in Go");

typedef struct {
    uint64_t cache_namespace;
    int64_t size;
    int64_t lease_deadline;
} picket_volume_state;
_Static_assert(sizeof(picket_volume_state) == 24, "expected the size in Go");

typedef struct {
    uint64_t commit_number;
    int64_t size;
    uint32_t frame_count;
    uint32_t page_size;
} picket_snapshot;
_Static_assert(sizeof(picket_snapshot) == 24, "expected the size in Go");

typedef struct {
    uint64_t lineage_id;
    uint64_t lsn;
    uint64_t checksum;
    uint64_t epoch;
    uint64_t origin_hash;
    uint64_t schema_hash;
    uint32_t schema_cookie;
    uint32_t encoding;
} picket_ownership;
_Static_assert(sizeof(picket_ownership) == 56, "expected the size in Go");

typedef struct {
    uint32_t status;
    uint32_t wal_open_count;
    uint32_t wal_close_count;
    uint32_t holder_count;
    picket_volume_state volume;
    uint32_t backfill_count;
    uint64_t commit_number;
    uint64_t durable_number;
    uint64_t pending_namespace;
    picket_snapshot heads[64];
    uint64_t class_commit_numbers[512];
    uint32_t is_committing;
    uint32_t remote_commit_count;
    picket_ownership ownership;
    picket_lock_queue queue;
} picket_database_state;
_Static_assert(sizeof(picket_database_state) == 9880, "expected the size in Go");

typedef struct {
    uint64_t commit_number;
    int32_t read_mark;
    int32_t level;
    int32_t refused_level;
    uint32_t held_level;
    uint64_t may_pass_lock;
    uint64_t token;
} picket_claims;
_Static_assert(sizeof(picket_claims) == 40, "expected the size in Go");

typedef struct {
    uint64_t interior_count;
    uint64_t prefetched_count;
    uint64_t deferred_count;
    int64_t page_size;
    int64_t index_leaf_offset;
    int64_t table_leaf_offset;
    int64_t interior_offsets[4];
    uint32_t prefetched_blocks[256];
} picket_read_history;
_Static_assert(sizeof(picket_read_history) == 1104, "expected the size in Go");

typedef struct {
    picket_claims claims;
    picket_snapshot snapshot;
    uint32_t holder;
    uint32_t generation;
    int32_t queue_size;
    uint32_t write_count;
    bool is_reader;
    bool uses_group_commit;
    bool uses_run_ahead;
    bool needs_engine;
    bool has_failed_read;
    bool has_transaction;
    bool has_frames;
    bool has_unsynced_pages;
    bool has_failed_commit;
    picket_read_history history;
} picket_file_state;
_Static_assert(sizeof(picket_file_state) == 1200, "expected the size in Go");

typedef struct {
    uint64_t version;
    uint64_t config_device;
    uint64_t config_inode;
} picket_session_request;
_Static_assert(sizeof(picket_session_request) == 24, "expected the size in Go");

typedef struct {
    int64_t cache_size;
    int64_t cache_index_offset;
    int64_t boot_time;
} picket_session_reply;
_Static_assert(sizeof(picket_session_reply) == 24, "expected the size in Go");

typedef struct {
    uint32_t status;
    uint32_t drain_phase;
    uint32_t has_admitted_thread;
    int32_t error_codes[49];
    uint32_t worker_heartbeat_count;
    uint32_t agent_heartbeat_count;
    uint32_t newest_request;
    bool presents_renewals;
} picket_session_state;
_Static_assert(sizeof(picket_session_state) == 224, "expected the size in Go");

typedef struct {
    picket_message message;
    uint32_t next;
    uint32_t state;
    uint32_t is_polled;
    int32_t code;
    int32_t log_size;
} picket_agent_request;
_Static_assert(sizeof(picket_agent_request) == 64, "expected the size in Go");

typedef struct {
    picket_agent_request requests[3];
    picket_file_state file;
    uint8_t scan_payload[1024];
    uint8_t log[4096];
    uint8_t payload[65536];
    uint8_t queue[262144];
} picket_channel_memory;
_Static_assert(sizeof(picket_channel_memory) == 334192, "expected the size in Go");

typedef struct {
    picket_session_state state;
    picket_channel_memory channels[8192];
} picket_session_memory;
_Static_assert(sizeof(picket_session_memory) == 2737701088, "expected the size in Go");

#endif
