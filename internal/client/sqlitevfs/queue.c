// The write queue of a file. The engine applies it at the next call that depends on it.
#include <stdlib.h>
#include <string.h>
#include <sys/param.h>

#include "glue.h"

enum { RETAINED_CAPACITY = 64 << 10, MAX_CAPACITY = 256 << 10 };

static bool reserve_capacity(picket_file *file, int size) {
    if (size <= file->queue_capacity) {
        return true;
    }
    // A small queue stays in the processor's cache, and a large one saves hand-offs. In a rollback
    // mode, only a commit that fits can be pending.
    bool prefers_small = picket_are_calls_direct() && !file->state->uses_group_commit;
    int capacity = size <= RETAINED_CAPACITY || prefers_small ? RETAINED_CAPACITY : MAX_CAPACITY;
    void *queue = size <= capacity ? realloc(file->queue, capacity) : NULL;
    if (queue != NULL) {
        file->queue = queue;
        file->queue_capacity = capacity;
    }
    return queue != NULL;
}

// Queues a write to the main file, or a WAL frame unless frame is NULL.
bool picket_try_queue_write(picket_file *file, const picket_frame_header *frame, const void *data,
                            int size, int64_t offset) {
    picket_file_state *state = file->state;
    int end = state->queue_size + sizeof(picket_queued_write) + size;
    if (size % MIN_PAGE_SIZE != 0 || !picket_may_bypass_engine(file) ||
        !reserve_capacity(file, end)) {
        return false;
    }
    picket_queued_write *write = (picket_queued_write *)((char *)file->queue + state->queue_size);
    *write = (picket_queued_write){.offset = offset, .size = size};
    memcpy(write + 1, data, size);
    state->queue_size = end;
    if (frame != NULL) {
        write->frame = *frame;
        state->has_frames = true;
        state->write_count++;
    }
    return true;
}

// Replaces the page of the frame at offset, and reports whether the queue has that frame.
bool picket_rewrite_queued_frame(picket_file *file, const void *page, int size, int64_t offset) {
    bool is_queued = false;
    for (int start = 0; start < file->state->queue_size;) {
        picket_queued_write *write = (picket_queued_write *)((char *)file->queue + start);
        if (write->offset == offset && write->size == size) {
            memcpy(write + 1, page, size);
            is_queued = true;
        }
        start += sizeof *write + write->size;
    }
    return is_queued;
}

// Precedes a WAL header or an appended frame at offset. If that replaces all queued frames, SQLite
// has rolled them back to a savepoint, which no other call reveals.
void picket_drop_replaced_frames(picket_file *file, int64_t offset) {
    const picket_queued_write *first = file->queue;
    if (file->state->queue_size > 0 && offset <= first->offset) {
        file->state->write_count -= file->state->queue_size / (sizeof *first + first->size);
        file->state->queue_size = 0;
    }
}

// Frees the queue of a large transaction that has ended.
void picket_trim_queue(picket_file *file) {
    if (file->channel == NULL && file->queue_capacity > RETAINED_CAPACITY &&
        file->state->queue_size == 0) {
        free(file->queue);
        file->queue = NULL;
        file->queue_capacity = 0;
    }
}

// Precedes a change of the bytes from start to end in a rollback mode.
void picket_mark_written(picket_file *file, int64_t start, int64_t end) {
    picket_write_filter *filter = &file->written;
    if (!file->state->has_transaction) {
        *filter = (picket_write_filter){.start = start};
        file->state->has_transaction = true;
    }
    filter->start = MIN(filter->start, start);
    filter->end = MAX(filter->end, end);
    uint64_t first = start / BLOCK_SIZE, last = (end - 1) / BLOCK_SIZE;
    for (uint64_t block = first; block <= last && block < first + FILTER_BIT_COUNT; block++) {
        setbit(filter->blocks, block % FILTER_BIT_COUNT);
    }
}

bool picket_may_be_written(picket_file *file, int size, int64_t offset) {
    picket_write_filter *filter = &file->written;
    if (!file->state->has_transaction || offset >= filter->end || offset + size <= filter->start) {
        return false;
    }
    for (int64_t block = offset / BLOCK_SIZE; block * BLOCK_SIZE < offset + size; block++) {
        if (isset(filter->blocks, block % FILTER_BIT_COUNT)) {
            return true;
        }
    }
    return false;
}
