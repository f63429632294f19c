// The state that Go shares with the C glue, so that most calls need no hand-off. All of it is
// pinned Go memory. journal/handoff.md has the measurements.
//
// The glue answers a call only in the common case, and passes every other case to Go.
#ifndef PICKET_SHARED_H
#define PICKET_SHARED_H

#include <stdbool.h>
#include <stdint.h>

#include "abi.h"

enum {
    BLOCK_SIZE = 4096,
    // https://www.sqlite.org/fileformat2.html
    INTERIOR_INDEX_PAGE = 2,
    INTERIOR_TABLE_PAGE = 5,
    LEAF_INDEX_PAGE = 10,
    LEAF_TABLE_PAGE = 13,
    MIN_PAGE_SIZE = 512,
    CHANGE_COUNTER_OFFSET = 24,
    JOURNAL_HEADER_SIZE = 28,
    WAL_HEADER_SIZE = 32,
    WAL_FRAME_HEADER_SIZE = 24,
    // https://www.sqlite.org/walformat.html#wal_locks
    WRITE_SLOT = 0,
    CHECKPOINT_SLOT = 1,
    FIRST_READ_SLOT = 3,
};

// These have the layouts of blockcache's entry, SharedPartition and SharedIndex.
typedef struct {
    uint64_t key_namespace, key_block;
    int32_t next, next_in_bucket;
    int8_t priority;
} picket_cache_entry;

typedef struct {
    uint32_t *version;
    int32_t *buckets;
    picket_cache_entry *entries;
    const char *memory;
} picket_cache_partition;

typedef struct {
    picket_cache_partition *partitions;
    uint64_t partition_bits, bucket_count;
} picket_cache_index;

enum { PRIORITY_PREFETCHED = -1, MAX_PRIORITY = 3 };
typedef enum { BLOCK_MISSING, BLOCK_CACHED, BLOCK_PREFETCHED } picket_block_status;

// This has the layout of volume.SharedState.
typedef struct {
    picket_cache_index *cache;
    uint64_t *cache_namespace, *cache_hit_count;
    int64_t *size;
    int64_t *lease_deadline; // In nanoseconds of CLOCK_BOOTTIME. Reads are current until then.
} picket_volume_state;

// The parts of picket_database_state.status. The bits from STATUS_GENERATION_UNIT on count the
// commits with an unknown outcome; see settle.go.
enum { STATUS_FAILED = 1, STATUS_UNSETTLED = 2, STATUS_HANDOVER = 4, STATUS_GENERATION_UNIT = 8 };

// Of a Database. The words that change are atomic.
typedef struct {
    picket_volume_state volume;
    uint32_t status;
    uint32_t locks, wal_open_count, wal_close_count; // See locks.c.
    uint32_t active_count; // The connections on which SQLite has a lock, for handover.go.
} picket_database_state;

enum { SHARED_FRAME_COUNT = 2048, PAGE_CLASS_COUNT = 512 };
enum { OPENS_ALLOWED, OPENS_BLOCKED, OPENS_WAITING };

// Of a sharedWAL. Every word is atomic.
typedef struct {
    int32_t holder_counts[ABI_SHM_NLOCK]; // The number of shared locks, or -1 if exclusive.
    uint32_t locks_need_go;
    // New connections wait from the start of a commit without pre-images until it is published.
    uint32_t open_state;
    int64_t retained_size; // An owner's main file has this size, unless the volume is larger.
    uint32_t page_size, folded_count, committed_count;
    uint32_t frame_pages[SHARED_FRAME_COUNT]; // The page index of each committed frame.
    // A page's class is its index modulo PAGE_CLASS_COUNT. Each element is the number of frames up
    // to the last one of that class that may have reached the volume. A truncation counts for every
    // class.
    uint32_t class_frame_counts[PAGE_CLASS_COUNT];
} picket_wal_state;

// The other structures belong to one connection, and Go accesses them only during its calls.

// Of a walHandle.
typedef struct {
    picket_wal_state *shared;
    uint8_t held_slots;
    bool has_written;   // The release of the write lock has frames to discard or to fold.
    bool is_publishing; // The volume has a commit, but SQLite may not have updated the index yet.
    // A checkpoint alternates between reading a frame and writing it to the main file.
    bool is_backfilling;
    bool is_frame_folded; // Of the frame that the checkpoint read last.
} picket_wal_handle_state;

// An element of the write queue. Its data follows it.
typedef struct {
    int64_t offset, size;
    unsigned char frame_header[WAL_FRAME_HEADER_SIZE]; // In WAL mode.
} picket_queued_write;

// The reads that the glue has served from the block cache, and that steer read-ahead.
enum { INTERIOR_READ_CAPACITY = 4, MIN_REPORTED_READ_COUNT = 8, PREFETCHED_READ_CAPACITY = 256 };
typedef struct {
    uint64_t interior_count, prefetched_count;
    uint64_t deferred_count; // Go needs no report of fewer prefetched blocks.
    int64_t page_size;
    int64_t index_leaf_offset, table_leaf_offset;     // Of the latest ones, or 0.
    int64_t interior_offsets[INTERIOR_READ_CAPACITY]; // A ring of the latest B-tree pages.
    uint32_t prefetched_blocks[PREFETCHED_READ_CAPACITY];
} picket_read_history;

// Of a file.
typedef struct {
    picket_database_state *database;
    uintptr_t handle;     // In openFiles.
    int level;            // Of the lock that SQLite has requested.
    uint32_t generation;  // The database's status, without flags, at the start of the transaction.
    bool is_reader;       // See reader.go. Go sees the start and the end of each transaction.
    bool needs_go;        // Go must see the next call, for example after an error.
    bool has_failed_read; // Since SQLite has taken its read lock.
    bool has_transaction; // In a rollback mode, there are uncommitted writes, queued or not.
    // This lasts from a write to the next SQLITE_FCNTL_SYNC, or until SQLite has seen an error or
    // discarded its page cache.
    bool has_unsynced_pages;
    void *queue; // The writes that Go has not applied. The glue allocates it.
    int queue_size;
    picket_read_history history;
} picket_file_state;

#endif
