// Reads that the block cache serves without a call to the engine.
#include <stdlib.h>
#include <string.h>
#include <sys/param.h>

#include "agent.h"

enum { MIN_REPORTED_READ_COUNT = 8 };
enum { MAX_ATTEMPT_COUNT = 1000 }; // This outlasts one change of a partition.

// This equals blockcache's computeHash.
static uint64_t compute_hash(uint64_t key_namespace, uint64_t block) {
    return ((block / 1024 + (key_namespace << 20)) * 0x9e3779b97f4a7c15 >> 32) + block % 1024;
}

// This equals blockcache's selectBucket.
static uint64_t select_bucket(uint64_t hash, uint64_t bucket_count) {
    uint64_t mask = UINT64_MAX >> __builtin_clzll(bucket_count);
    return hash & mask >> ((hash & mask) >= bucket_count);
}

// Copies bytes of one block as the reader of a sequence lock; see blockcache.SharedIndex.
picket_block_status picket_read_block(const picket_cache_index *cache, uint64_t key_namespace,
                                      void *data, int size, uint64_t offset) {
    uint64_t block = offset / BLOCK_SIZE, hash = compute_hash(key_namespace, block);
    uint64_t partition = hash & ((1 << cache->partition_bits) - 1);
    char *region = (char *)cache - cache->own_offset;
    const uint32_t *version_word = cache->versions[partition];
    int32_t *buckets = (int32_t *)(region + cache->bucket_offset) + partition * cache->bucket_count;
    picket_cache_entry *entries =
        (picket_cache_entry *)(region + cache->entry_offset) + partition * cache->entry_count;
    int8_t *priorities = (int8_t *)region + cache->priority_offset + partition * cache->entry_count;
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
        uint32_t version = LOAD(*version_word) & ~1;
        uint64_t bucket = select_bucket(hash >> cache->partition_bits, LOAD(version_word[1]));
        for (int32_t slot = LOAD(buckets[bucket]); LOAD(*version_word) == version;) {
            if (slot == 0) {
                return BLOCK_MISSING;
            }
            picket_cache_entry *entry = &entries[slot];
            if (LOAD(entry->key_block) != block || LOAD(entry->key_namespace) != key_namespace) {
                slot = LOAD(entry->next_in_bucket);
                continue;
            }
            uint64_t start =
                ((uint64_t)(slot - 1) << cache->partition_bits | partition) * BLOCK_SIZE;
            memcpy(data, region + start + offset % BLOCK_SIZE, size);
            __atomic_thread_fence(__ATOMIC_ACQUIRE);
            if (LOAD(*version_word) == version) {
                int8_t priority = LOAD(priorities[slot]);
                if (priority < MAX_PRIORITY) {
                    __atomic_store_n(&priorities[slot], MAX(priority + 1, 0), __ATOMIC_RELAXED);
                }
                return priority == PRIORITY_PREFETCHED ? BLOCK_PREFETCHED
                       : priority == PRIORITY_MISSED   ? BLOCK_FETCHED
                                                       : BLOCK_CACHED;
            }
        }
    }
    return BLOCK_MISSING;
}

struct picket_scan_report {
    picket_request request;
    uint32_t blocks[PREFETCHED_READ_CAPACITY];
};

void picket_finish_scan_report(picket_file *file) {
    if (file->scan_report != NULL) {
        if (file->channel != NULL) {
            picket_finish_agent_request(file->channel, &file->scan_report->request);
        } else {
            picket_finish_request(&file->scan_report->request);
        }
        file->state->history.deferred_count = file->scan_report->request.message.result;
        free(file->scan_report);
        file->scan_report = NULL;
    }
}

// A sequential scan does not wait for its reports, since each would cost it two wake-ups.
static void record_prefetched_read(picket_file *file, uint64_t block) {
    picket_read_history *history = &file->state->history;
    history->prefetched_blocks[history->prefetched_count++] = block;
    if (history->prefetched_count < MAX(history->deferred_count, MIN_REPORTED_READ_COUNT)) {
        return;
    }
    picket_finish_scan_report(file);
    struct picket_scan_report *report =
        history->deferred_count >= MIN_REPORTED_READ_COUNT ? calloc(1, sizeof *report) : NULL;
    if (report == NULL) {
        CALL_FILE(file, OP_REPORT_READS);
    } else {
        memcpy(report->blocks, history->prefetched_blocks, sizeof report->blocks);
        report->request.message =
            (picket_message){OP_REPORT_SCAN, file->handle,
                             .payload_size = history->prefetched_count * sizeof *report->blocks};
        report->request.payload = report->blocks;
        file->scan_report = report;
        if (file->channel != NULL) {
            picket_start_agent_request(file->channel, &report->request);
        } else {
            picket_start_request(&report->request);
        }
    }
    history->prefetched_count = 0;
}

static void record_page_read(picket_read_history *history, const char *page, int size,
                             int64_t offset) {
    if (size < MIN_PAGE_SIZE) {
        return;
    }
    if (*page == INTERIOR_INDEX_PAGE || *page == INTERIOR_TABLE_PAGE) {
        history->interior_offsets[history->interior_count++ % INTERIOR_READ_CAPACITY] = offset;
    } else if (*page == LEAF_INDEX_PAGE) {
        history->index_leaf_offset = offset;
    } else if (*page == LEAF_TABLE_PAGE) {
        history->table_leaf_offset = offset;
    } else {
        return;
    }
    history->page_size = size;
}

// In a rollback mode, the connection's shared lock keeps the head from advancing.
int64_t picket_get_committed_size(const picket_file *file) {
    const picket_database_state *shared = file->shared;
    return file->state->claims.commit_number != 0 ? file->state->snapshot.size
           : picket_has_pending_commits(file)
               ? shared->heads[LOAD(shared->commit_number) % HEAD_COUNT].size
               : LOAD(shared->volume.size);
}

// See awaitVisibility in the engine.
static bool may_read_pending_page(const picket_file *file, int64_t offset) {
    return (picket_may_group(file) && offset <= CHANGE_COUNTER_OFFSET) ||
           (file->wal != NULL ? file->wal->held_slots >> WRITE_SLOT & 1
                              : file->requested_level > ABI_LOCK_SHARED);
}

typedef enum { READ_DONE, READ_MISSED, READ_DECLINED } read_status;

// Reads the connection's snapshot, or without one the latest commit. It may overwrite data even if
// it fails.
static read_status read_cache(picket_file *file, char *data, int size, int64_t offset) {
    const picket_database_state *shared = file->shared;
    uint64_t snapshot_number = file->state->claims.commit_number;
    uint64_t durable_number = LOAD(shared->durable_number);
    bool includes_pending =
        (snapshot_number != 0 ? snapshot_number : LOAD(shared->commit_number)) > durable_number;
    if (picket_may_be_written(file, size, offset) || !picket_has_lease(file) || offset < 0 ||
        offset + size > picket_get_committed_size(file)) {
        return READ_DECLINED;
    }
    for (int start = 0, part_size; start < size; start += part_size) {
        part_size = MIN(size - start, BLOCK_SIZE - (offset + start) % BLOCK_SIZE);
        uint64_t block = (offset + start) / BLOCK_SIZE;
        const uint64_t *class_number = &shared->class_commit_numbers[block % BLOCK_CLASS_COUNT];
        bool is_pending = includes_pending && LOAD(*class_number) > durable_number;
        if (is_pending && !may_read_pending_page(file, offset)) {
            return READ_DECLINED;
        }
        uint64_t key_namespace =
            is_pending ? LOAD(shared->pending_namespace) : LOAD(shared->volume.cache_namespace);
        // After the copy, this instruction would wait for all of its stores.
        __atomic_fetch_add(&file->locks->cache_hit_count, 1, __ATOMIC_RELAXED);
        picket_block_status status =
            picket_read_block(file->cache, key_namespace, data + start, part_size, offset + start);
        if (status == BLOCK_MISSING || status == BLOCK_FETCHED) {
            __atomic_fetch_sub(&file->locks->cache_hit_count, 1, __ATOMIC_RELAXED);
        }
        if (status == BLOCK_MISSING) {
            picket_finish_scan_report(file); // The engine must see the reads in order.
            return is_pending ? READ_DECLINED : READ_MISSED;
        }
        if (status == BLOCK_PREFETCHED) {
            record_prefetched_read(file, block);
        }
        // This follows the copy, because a commit raises the number before it changes the cache.
        if (snapshot_number != 0 && LOAD(*class_number) > snapshot_number) {
            return READ_DECLINED;
        }
    }
    record_page_read(&file->state->history, data, size, offset);
    // After a failure during the copy, the cached blocks may have changed.
    return picket_is_current(file) ? READ_DONE : READ_DECLINED;
}

// Is OP_READ for a read that the cache may serve. After a miss, the engine may only fill the cache.
int picket_read_through_cache(picket_file *file, char *data, int size, int64_t offset) {
    read_status status = read_cache(file, data, size, offset);
    if (status == READ_MISSED) {
        picket_run_ahead_of_miss(file, offset);
        abi_int64 is_in_cache = false;
        int code = CALL_FILE(file, OP_READ, .argument = true, .payload = data, .size = size,
                             .offset = offset, .result = &is_in_cache);
        if (!is_in_cache) {
            return code;
        }
        status = read_cache(file, data, size, offset);
    }
    return status == READ_DONE
               ? ABI_OK
               : CALL_FILE(file, OP_READ, .payload = data, .size = size, .offset = offset);
}
