// The tables of the block cache, from which cache.c serves reads.
#ifndef PICKET_CACHE_H
#define PICKET_CACHE_H

#include <stdint.h>

// These have the layouts of blockcache's entry and SharedIndex.
typedef struct {
    uint64_t key_namespace, key_block;
    int32_t next, next_in_bucket;
    uint8_t flags[4];
} picket_cache_entry;

typedef struct {
    uint32_t versions[64][16];
    uint64_t partition_bits, bucket_count, entry_count;
    uint64_t own_offset, bucket_offset, entry_offset, priority_offset;
} picket_cache_index;

enum { PRIORITY_MISSED = -2, PRIORITY_PREFETCHED = -1, MAX_PRIORITY = 3 };
typedef enum { BLOCK_MISSING, BLOCK_CACHED, BLOCK_PREFETCHED, BLOCK_FETCHED } picket_block_status;

#endif
