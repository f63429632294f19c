// The WAL index of one connection. See journal/private-wal-index.md.
//
// Its header has the frame count of the connection's snapshot, but its hash tables have only the
// frames that the connection itself has written. SQLite reads every other page from the main file.
// https://www.sqlite.org/walformat.html#the_wal_index_file_format
#include <stddef.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/param.h>

#include "glue.h"

enum { FORMAT_VERSION = 3007000, REGION_SIZE = 32768, REGION_FRAME_COUNT = 4096 };
enum { READ_MARK_COUNT = ABI_SHM_NLOCK - MAIN_FILE_SLOT, CHECKSUM_WORD_INDEX = 10 };

typedef union {
    struct {
        uint32_t format_version, unused, change_counter;
        uint8_t is_initialized, is_big_endian;
        uint16_t page_size;
        uint32_t frame_count, page_count, frame_checksum[2], salt[2], checksum[2];
    };
    uint32_t words[CHECKSUM_WORD_INDEX];
} index_header;

// The start of the first region. The page numbers of the frames follow it.
typedef struct {
    index_header headers[2];
    uint32_t backfill_count, read_marks[READ_MARK_COUNT], unused[4];
} index_prefix;

static index_prefix *get_prefix(const picket_wal_index *index) {
    return (index_prefix *)index->segments[0];
}

static abi_int64 get_entry_position(abi_int64 frame_index) {
    return frame_index + sizeof(index_prefix) / sizeof(uint32_t);
}

static int find_region(abi_int64 frame_index) {
    return get_entry_position(frame_index) / REGION_FRAME_COUNT;
}

// Segment n has 2^n regions, so an index that readers keep from restarting needs few mappings. The
// first one, which usually suffices, needs none.
static size_t get_segment_size(int segment) { return (size_t)REGION_SIZE << segment; }

static int find_segment(int region) { return 31 - __builtin_clz(region + 1); }

static char *get_region(const picket_wal_index *index, int region) {
    int segment = find_segment(region);
    return index->segments[segment] + (size_t)(region + 1 - (1 << segment)) * REGION_SIZE;
}

static char *allocate_segment(int segment) {
    if (segment == 0) {
        return calloc(1, REGION_SIZE);
    }
    char *memory = mmap(NULL, get_segment_size(segment), PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (memory == MAP_FAILED) {
        return NULL;
    }
    madvise(memory, get_segment_size(segment), MADV_NOHUGEPAGE);
    return memory;
}

// Allocates all regions up to that one. Returns NULL without memory.
void *picket_map_index_region(picket_wal_index *index, int region) {
    for (; index->segment_count <= find_segment(region); index->segment_count++) {
        if ((index->segments[index->segment_count] = allocate_segment(index->segment_count)) ==
            NULL) {
            return NULL;
        }
    }
    index->region_count = MAX(index->region_count, region + 1);
    return get_region(index, region);
}

// Precedes SQLite's entry for a frame, and reports whether that needs no allocation.
bool picket_prepare_index_entry(picket_wal_index *index, abi_int64 frame_index) {
    int region = find_region(frame_index);
    if (index->used_region_end == 0) {
        index->first_used_region = region;
    }
    index->used_region_end = MAX(index->used_region_end, region + 1);
    return region < index->region_count;
}

void picket_free_index(picket_wal_index *index) {
    free(index->segments[0]);
    for (int segment = 1; segment < index->segment_count; segment++) {
        munmap(index->segments[segment], get_segment_size(segment));
    }
}

// Writes a header that differs from all earlier ones, so that SQLite discards its page cache. With
// a page count of 0, SQLite asks for the size of the main file.
void picket_write_index_header(picket_wal_index *index, const picket_snapshot *snapshot) {
    index_prefix *prefix = get_prefix(index);
    index_header header = {.format_version = FORMAT_VERSION,
                           .change_counter = prefix->headers[0].change_counter + 1,
                           .is_initialized = true,
                           .page_size = snapshot->page_size | snapshot->page_size >> 16,
                           .frame_count = snapshot->frame_count};
    for (int word_index = 0; word_index < CHECKSUM_WORD_INDEX; word_index += 2) {
        header.checksum[0] += header.words[word_index] + header.checksum[1];
        header.checksum[1] += header.words[word_index + 1] + header.checksum[0];
    }
    prefix->headers[0] = prefix->headers[1] = header;
    picket_hide_indexed_frames(index);
}

// Makes the next transaction, and the checkpoint at the close, ignore the committed frames.
void picket_hide_indexed_frames(picket_wal_index *index) {
    get_prefix(index)->backfill_count = picket_get_indexed_frame_count(index);
}

// Empties the hash tables, and frees their memory unless the host has locked it.
void picket_clear_indexed_frames(picket_wal_index *index) {
    int region_end = MIN(index->used_region_end, index->region_count);
    for (int region = index->first_used_region; region < region_end; region++) {
        int start = region == 0 ? sizeof(index_prefix) : 0;
        if (region == 0 || madvise(get_region(index, region), REGION_SIZE, MADV_DONTNEED) != 0) {
            memset(get_region(index, region) + start, 0, REGION_SIZE - start);
        }
    }
    index->used_region_end = 0;
}

// Is for the start of a transaction, which needs none of the entries. It clears them once for each
// region, so that memory does not grow with the frame count, and after a restart, because SQLite
// takes more entries than frames for corruption.
void picket_trim_index(picket_wal_index *index, uint32_t previous_frame_count) {
    uint32_t frame_count = picket_get_indexed_frame_count(index);
    if (frame_count < previous_frame_count ||
        find_region(frame_count) != index->first_used_region) {
        picket_clear_indexed_frames(index);
    }
}

// Shows a checkpoint the real backfill count and the lowest read mark, and no frames to copy.
void picket_prepare_index_checkpoint(picket_wal_index *index, uint32_t backfill_count,
                                     uint32_t read_mark) {
    picket_clear_indexed_frames(index);
    index_prefix *prefix = get_prefix(index);
    prefix->backfill_count = backfill_count;
    for (int mark_index = 1; mark_index < READ_MARK_COUNT; mark_index++) {
        prefix->read_marks[mark_index] = mark_index == 1 ? read_mark : NO_READ_MARK;
    }
}

uint32_t picket_get_indexed_frame_count(const picket_wal_index *index) {
    return get_prefix(index)->headers[0].frame_count;
}

// Reports whether the index has a commit that the engine has not stored, or the reverse.
bool picket_has_divergent_index(const picket_file *file) {
    return picket_get_indexed_frame_count(&file->wal->index) != file->state->snapshot.frame_count;
}

uint32_t picket_get_indexed_backfill_count(const picket_wal_index *index) {
    return get_prefix(index)->backfill_count;
}

// SQLite changes the result when it restarts the WAL.
uint32_t picket_get_index_salt(const picket_wal_index *index) {
    return get_prefix(index)->headers[0].salt[0];
}

// Returns 0 unless SQLite has put that frame into the index.
uint32_t picket_get_indexed_page_number(const picket_wal_index *index, abi_int64 frame_index) {
    int region = find_region(frame_index);
    const uint32_t *page_numbers =
        region < index->region_count ? (uint32_t *)get_region(index, region) : NULL;
    return page_numbers ? page_numbers[get_entry_position(frame_index) % REGION_FRAME_COUNT] : 0;
}
