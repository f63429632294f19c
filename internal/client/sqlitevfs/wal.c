// The sqlite3_io_methods of a WAL file. engine/wal.go describes what it stores.
#include <stdlib.h>
#include <string.h>

#include "glue.h"
#include "serialize.h"

static int close_wal(abi_file *base) {
    picket_file *file = ((picket_wal *)base)->database;
    free(file->wal->page);
    picket_free_index(&file->wal->index);
    file->wal = NULL;
    file->is_deferred = false;
    abi_int64 close_count = 0;
    int code = CALL_FILE(file, OP_CLOSE_WAL, .result = &close_count);
    file->wal_close_count = close_count;
    return code;
}

// A statement that outlasts its connection's commit finds that commit's frames in the index. Their
// pages are part of its snapshot now.
static int read_committed_frame(picket_file *file, void *page, int size, abi_int64 frame_index) {
    abi_int64 page_number = picket_get_indexed_page_number(&file->wal->index, frame_index);
    int code = page_number == 0
                   ? ABI_IOERR_READ
                   : picket_read_database(&file->base, page, size, (page_number - 1) * size);
    // A growing transaction can read the frame of a page that an earlier one has truncated. Its
    // content is unused.
    return code == ABI_IOERR_SHORT_READ ? ABI_OK : code;
}

static int read_wal(abi_file *base, void *data, int size, abi_int64 offset) {
    picket_file *file = ((picket_wal *)base)->database;
    if (size % MIN_PAGE_SIZE != 0) { // SQLite is recomputing checksums.
        memset(data, 0, size);
        return ABI_OK;
    }
    abi_int64 frame_index = picket_find_frame(size, offset);
    if (frame_index < file->state->snapshot.frame_count) {
        return read_committed_frame(file, data, size, frame_index);
    }
    int code = file->serialization == NULL ? ABI_NOTFOUND
                                           : picket_read_serialized(file, true, data, size, offset);
    return code != ABI_NOTFOUND
               ? code
               : CALL_FILE(file, OP_READ_WAL, .payload = data, .size = size, .offset = offset);
}

static int refuse_write(picket_wal *wal, int size, abi_int64 offset) {
    return CALL_FILE(wal->database, OP_REFUSE_WAL_WRITE, .argument = size, .offset = offset);
}

// Delivers a new page for an uncommitted frame.
static int rewrite_frame(picket_wal *wal, const void *page, int size, abi_int64 offset) {
    wal->has_rewrite = true;
    if (picket_rewrite_queued_frame(wal->database, page, size, offset)) {
        return ABI_OK;
    }
    return CALL_FILE(wal->database, OP_WRITE_WAL, .payload = page, .size = size, .offset = offset);
}

static int append_frame(picket_wal *wal, picket_frame_header header, const void *page, int size) {
    picket_file *file = wal->database;
    abi_int64 offset = wal->held_offset;
    wal->held_offset = 0;
    wal->needs_second_half = false;
    picket_drop_replaced_frames(file, offset);
    bool is_mapped = picket_prepare_index_entry(&wal->index, picket_find_frame(size, offset));
    // After the commit frame, SQLite allocates to recompute checksums, and for a new region of the
    // index.
    bool may_allocate = wal->has_rewrite || !is_mapped;
    bool is_commit = header.commit_page_count != 0;
    int mode = is_commit ? picket_choose_wal_commit_mode(file, may_allocate) : COMMIT_NOW;
    wal->expected_number = is_commit ? file->state->snapshot.commit_number + 1 : 0;
    bool is_queued = !is_commit && picket_try_queue_write(file, &header, page, size, offset);
    int code = is_queued
                   ? ABI_OK
                   : CALL_FILE(file, OP_WRITE_WAL, .frame = header, .payload = page, .size = size,
                               .offset = offset, .argument = mode, .has_successor = !is_commit);
    if (is_commit) {
        picket_trim_queue(file);
    }
    if (code == ABI_OK) {
        wal->uncommitted_end = is_commit ? 0 : offset + size;
        wal->has_commit = is_commit && mode == COMMIT_NOW;
    }
    if (code == ABI_OK && mode == COMMIT_DEFERRED) {
        picket_defer_commit(file);
    }
    return code;
}

static int write_frame_header(picket_wal *wal, picket_frame_header header, abi_int64 offset) {
    // A header reads as zeros, so this is a rewrite of its checksum, which only recovery would use.
    if (header.page_number == 0 && header.commit_page_count == 0) {
        return ABI_OK;
    }
    abi_int64 page_offset = offset + WAL_FRAME_HEADER_SIZE;
    if (wal->order == ORDER_PAGE_FIRST && wal->held_offset == page_offset) {
        return append_frame(wal, header, wal->page, wal->page_size);
    }
    if (wal->order == ORDER_PAGE_FIRST || wal->needs_second_half) {
        return refuse_write(wal, WAL_FRAME_HEADER_SIZE, offset);
    }
    wal->header = header;
    wal->order = ORDER_HEADER_FIRST;
    wal->held_offset = page_offset;
    wal->needs_second_half = true;
    return ABI_OK;
}

static int hold_page(picket_wal *wal, const void *page, int size, abi_int64 offset) {
    if (wal->page_size != size) {
        void *buffer = realloc(wal->page, size);
        if (buffer == NULL) {
            return ABI_IOERR_NOMEM;
        }
        wal->page = buffer;
        wal->page_size = size;
    }
    memcpy(wal->page, page, size);
    wal->order = ORDER_PAGE_FIRST;
    wal->held_offset = offset;
    // Only a header that follows tells an append after a rollback from a rewrite.
    wal->needs_second_half = offset >= wal->uncommitted_end;
    return wal->needs_second_half ? ABI_OK : rewrite_frame(wal, page, size, offset);
}

static int write_frame_page(picket_wal *wal, const void *page, int size, abi_int64 offset) {
    if (wal->order == ORDER_HEADER_FIRST && wal->held_offset == offset) {
        return append_frame(wal, wal->header, page, size);
    }
    bool ends_frame = (offset + size - WAL_HEADER_SIZE) % (WAL_FRAME_HEADER_SIZE + size) == 0;
    if (wal->needs_second_half || !ends_frame) {
        return refuse_write(wal, size, offset);
    }
    if (wal->order != ORDER_HEADER_FIRST) {
        return hold_page(wal, page, size, offset);
    }
    return offset < wal->uncommitted_end ? rewrite_frame(wal, page, size, offset)
                                         : refuse_write(wal, size, offset);
}

// SQLite appends a frame in two writes, which the engine receives as one: the header and then the
// page, or from 3.55 on the reverse. The first frame sets the order. A write that fits neither that
// order nor a rewrite makes the database fail.
static int dispatch_write(picket_wal *wal, const void *data, int size, abi_int64 offset) {
    picket_drop_page_copy(wal->database);
    if (offset == 0) {
        wal->uncommitted_end = 0;
        picket_drop_replaced_frames(wal->database, offset);
        return ABI_OK; // Only recovery would read the header.
    }
    return size == WAL_FRAME_HEADER_SIZE
               ? write_frame_header(wal, picket_decode_frame_header(data), offset)
               : write_frame_page(wal, data, size, offset);
}

static int write_wal(abi_file *base, const void *data, int size, abi_int64 offset) {
    picket_wal *wal = (picket_wal *)base;
    int code = dispatch_write(wal, data, size, offset);
    if (code != ABI_OK) {
        picket_void_temporary_records(wal->database);
    }
    return code;
}

// SQLite needs the size only to recover a WAL, which a valid index header prevents.
static const abi_io_methods methods = {
    .iVersion = 1,
    .xClose = close_wal,
    .xRead = read_wal,
    .xWrite = write_wal,
    .xTruncate = picket_truncate_nothing,
    .xSync = picket_sync_nothing,
    .xFileSize = picket_get_zero_size,
    .xFileControl = picket_ignore_control,
    .xSectorSize = picket_get_sector_size,
    .xDeviceCharacteristics = picket_get_characteristics,
    PICKET_PRIVATE_FILE_METHODS,
};

int picket_open_wal(picket_file *database, picket_wal *wal) {
    picket_wal_index index = {0};
    int code = picket_map_index_region(&index, 0) != NULL ? ABI_OK : ABI_IOERR_NOMEM;
    if (code == ABI_OK && database->is_exclusive) {
        code = picket_hold_level(database, ABI_LOCK_EXCLUSIVE);
    }
    if (code == ABI_OK) {
        code = CALL_FILE(database, OP_OPEN_WAL);
    }
    if (code != ABI_OK) {
        picket_free_index(&index);
        return code;
    }
    picket_write_index_header(&index, &database->state->snapshot);
    *wal = (picket_wal){.base.pMethods = &methods,
                        .database = database,
                        .index = index,
                        .is_exclusive = database->is_exclusive};
    database->wal = wal;
    return ABI_OK;
}
