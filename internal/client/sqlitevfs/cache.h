// The tables of the block cache and the words of a volume, from which cache.c serves reads.
#ifndef PICKET_CACHE_H
#define PICKET_CACHE_H

#include <stdint.h>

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

#endif
