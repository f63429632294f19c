// Reads that the block cache serves without a call into Go.
#include <stdlib.h>
#include <string.h>
#include <sys/param.h>

#include "glue.h"

enum { MAX_ATTEMPT_COUNT = 1000 }; // This outlasts one change of a partition.

// This equals blockcache's computeHash.
static uint64_t compute_hash(uint64_t key_namespace, uint64_t block) {
    return ((block / 1024 + (key_namespace << 20)) * 0x9e3779b97f4a7c15 >> 32) + block % 1024;
}

// Copies bytes of one block as the reader of a sequence lock; see blockcache.SharedIndex.
picket_block_status picket_read_block(const picket_cache_index *cache, uint64_t key_namespace,
                                      void *data, int size, uint64_t offset) {
    uint64_t block = offset / BLOCK_SIZE, hash = compute_hash(key_namespace, block);
    picket_cache_partition *partition =
        &cache->partitions[hash & ((1 << cache->partition_bits) - 1)];
    uint64_t bucket = hash >> cache->partition_bits & (cache->bucket_count - 1);
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
        uint32_t version = LOAD(*partition->version) & ~1;
        for (int32_t slot = LOAD(partition->buckets[bucket]);
             LOAD(*partition->version) == version;) {
            if (slot == 0) {
                return BLOCK_MISSING;
            }
            picket_cache_entry *entry = &partition->entries[slot];
            if (LOAD(entry->key_block) != block || LOAD(entry->key_namespace) != key_namespace) {
                slot = LOAD(entry->next_in_bucket);
                continue;
            }
            uint64_t start = ((uint64_t)(slot - 1) << cache->partition_bits) * BLOCK_SIZE;
            memcpy(data, partition->memory + start + offset % BLOCK_SIZE, size);
            __atomic_thread_fence(__ATOMIC_ACQUIRE);
            if (LOAD(*partition->version) == version) {
                int8_t priority = LOAD(entry->priority);
                if (priority < MAX_PRIORITY) {
                    __atomic_store_n(&entry->priority, priority + 1, __ATOMIC_RELAXED);
                }
                return priority == PRIORITY_PREFETCHED ? BLOCK_PREFETCHED : BLOCK_CACHED;
            }
        }
    }
    return BLOCK_MISSING;
}

struct picket_scan_report {
    picket_request request;
    uint64_t deferred_count; // The result.
    uint32_t blocks[PREFETCHED_READ_CAPACITY];
};

void picket_finish_scan_report(picket_file *file) {
    if (file->scan_report != NULL) {
        picket_finish_call(&file->scan_report->request);
        file->state->history.deferred_count = file->scan_report->deferred_count;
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
        report->request.call =
            (picket_call){OP_REPORT_SCAN, .handle = file->state->handle, .data = report->blocks,
                          .size = history->prefetched_count, .output = &report->deferred_count};
        file->scan_report = report;
        picket_start_call(&report->request);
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

// Reads the latest committed bytes.
static bool read_volume(picket_file *file, char *data, int size, int64_t offset) {
    const picket_volume_state *volume = &file->state->database->volume;
    if (!picket_has_lease(file) || offset < 0 || offset + size > LOAD(*volume->size)) {
        return false;
    }
    for (int start = 0, part_size; start < size; start += part_size) {
        part_size = MIN(size - start, BLOCK_SIZE - (offset + start) % BLOCK_SIZE);
        // After the copy, this instruction would wait for all of its stores.
        __atomic_fetch_add(volume->cache_hit_count, 1, __ATOMIC_RELAXED);
        picket_block_status status = picket_read_block(
            volume->cache, LOAD(*volume->cache_namespace), data + start, part_size, offset + start);
        if (status == BLOCK_MISSING) {
            __atomic_fetch_sub(volume->cache_hit_count, 1, __ATOMIC_RELAXED);
            picket_finish_scan_report(file); // Go must see the reads in order.
            return false;
        }
        if (status == BLOCK_PREFETCHED) {
            record_prefetched_read(file, (offset + start) / BLOCK_SIZE);
        }
    }
    record_page_read(&file->state->history, data, size, offset);
    // After a failure during the copy, the cached blocks may have changed.
    return picket_is_current(file->state);
}

// Reports whether no frame from frame_count on has changed a page in the volume. The check follows
// the read of the page, because a commit raises the count before it changes the cache.
static bool is_page_unchanged(picket_wal_state *wal, uint64_t page_index, uint32_t frame_count) {
    uint32_t class_frame_count = LOAD(wal->class_frame_counts[page_index % PAGE_CLASS_COUNT]);
    return class_frame_count <= frame_count || class_frame_count <= LOAD(wal->folded_count);
}

// This and picket_try_read_frame may overwrite data even if they return false.
bool picket_try_read_database(picket_file *file, void *data, int size, int64_t offset) {
    if (picket_may_be_written(file, size, offset) || !read_volume(file, data, size, offset)) {
        return false;
    }
    picket_wal_state *wal = file->wal == NULL ? NULL : file->wal->state->shared;
    uint32_t page_size = wal == NULL ? 0 : LOAD(wal->page_size);
    return page_size == 0 || (offset % page_size + size <= page_size &&
                              is_page_unchanged(wal, offset / page_size, 0));
}

bool picket_try_read_frame(picket_file *file, void *data, int size, int64_t offset) {
    picket_wal_handle_state *handle = file->wal->state;
    picket_wal_state *wal = handle->shared;
    uint64_t frame_size = WAL_FRAME_HEADER_SIZE + size;
    uint64_t frame_offset = offset - WAL_HEADER_SIZE - WAL_FRAME_HEADER_SIZE;
    uint64_t frame_index = frame_offset / frame_size;
    if (size != (int)LOAD(wal->page_size) || frame_offset % frame_size != 0 ||
        frame_index >= LOAD(wal->committed_count) || !picket_may_bypass_go(file)) {
        return false;
    }
    if (handle->is_backfilling) { // The main file has a folded frame already.
        handle->is_frame_folded = frame_index < LOAD(wal->folded_count);
        return handle->is_frame_folded;
    }
    if (frame_index >= SHARED_FRAME_COUNT) {
        return false;
    }
    int64_t page_index = LOAD(wal->frame_pages[frame_index]);
    return read_volume(file, data, size, page_index * size) &&
           is_page_unchanged(wal, page_index, frame_index + 1);
}
