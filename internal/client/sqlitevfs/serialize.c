// Makes sqlite3_serialize return either a correct image or NULL.
//
// That function takes the connection's page size, steps PRAGMA page_count, and copies the pages
// while that statement is active. It overruns its buffers if the statement finds another page size,
// and before 3.55 it replaces a page that it cannot read with zeros. Only an error of the statement
// makes it fail. So the statement's read of page 1 checks the size and copies every page to memory,
// from where the later reads cannot fail.
#include "serialize.h"

#include <stdlib.h>
#include <string.h>

enum {
    FIRST_CHECKING_VERSION = 3055000, // Of SQLite. Its sqlite3_serialize reports a failed read.
    MAX_IMAGE_SIZE = 0x7fffff00,      // SQLite allocates no larger block.
};

// The pages of the main file, and then those of the uncommitted frames.
typedef struct {
    abi_int64 page_count, frame_count;
    char content[];
} page_copy;

struct picket_serialization {
    int page_size;     // The one that sqlite3_serialize has taken.
    bool is_reentered; // This file is running a statement or a read of its own.
    page_copy *copy;   // NULL until the first read of a transaction.
};

static bool is_serializing(const picket_file *file) {
    const abi_routines *sqlite = &file->vfs->sqlite;
    return sqlite->find_caller != NULL && sqlite->find_caller(sqlite->serialize) != NULL;
}

void picket_drop_page_copy(picket_file *file) {
    if (file->serialization != NULL) {
        free(file->serialization->copy);
        file->serialization->copy = NULL;
    }
}

void picket_end_serialization(picket_file *file) {
    picket_drop_page_copy(file);
    free(file->serialization);
    file->serialization = NULL;
}

static int read_pages(abi_file *source, char *output, int page_size, abi_int64 page_count,
                      abi_int64 first_offset, int stride) {
    for (abi_int64 index = 0; index < page_count; index++) {
        int code = source->pMethods->xRead(source, output + index * page_size, page_size,
                                           first_offset + index * stride);
        if (code != ABI_OK && code != ABI_IOERR_SHORT_READ) {
            return code;
        }
    }
    return ABI_OK;
}

static int copy_pages(picket_file *file) {
    struct picket_serialization *state = file->serialization;
    int page_size = state->page_size;
    abi_int64 size = 0, frame_count = 0;
    int code = file->base.pMethods->xFileSize(&file->base, &size);
    if (code == ABI_OK && file->state->has_frames) {
        code = CALL_FILE(file, OP_COUNT_FRAMES, .result = &frame_count);
    }
    if (size > MAX_IMAGE_SIZE || file->vfs->sqlite.libversion_number() >= FIRST_CHECKING_VERSION) {
        size = frame_count = 0;
    }
    abi_int64 page_count = size / page_size;
    page_copy *copy = malloc(sizeof *copy + (page_count + frame_count) * page_size);
    if (copy == NULL) {
        return ABI_IOERR_NOMEM;
    }
    *copy = (page_copy){page_count, frame_count};
    state->is_reentered = true;
    if (code == ABI_OK) {
        code = read_pages(&file->base, copy->content, page_size, page_count, 0, page_size);
    }
    if (code == ABI_OK) {
        abi_int64 frame_size = WAL_FRAME_HEADER_SIZE + page_size;
        code = read_pages((abi_file *)file->wal, copy->content + page_count * page_size, page_size,
                          frame_count,
                          WAL_HEADER_SIZE + WAL_FRAME_HEADER_SIZE +
                              file->state->snapshot.frame_count * frame_size,
                          frame_size);
    }
    state->is_reentered = false;
    if (code == ABI_OK) {
        state->copy = copy;
    } else {
        free(copy);
    }
    return code;
}

static int store_integer(void *output, int column_count, char **values, char **names) {
    *(int *)output = atoi(values[0]);
    return 0;
}

static int query_pragma(picket_file *file, const char *schema, const char *name, int *result) {
    const abi_routines *sqlite = &file->vfs->sqlite;
    char *statement = sqlite->mprintf("PRAGMA \"%w\".%s", schema, name);
    if (statement == NULL) {
        return ABI_IOERR_NOMEM;
    }
    file->serialization->is_reentered = true;
    int code = sqlite->exec(*file->connection, statement, store_integer, result, NULL);
    file->serialization->is_reentered = false;
    sqlite->free(statement);
    return code;
}

int picket_prepare_serialization(picket_file *file) {
    if (file->connection == NULL || (file->serialization && file->serialization->is_reentered) ||
        !is_serializing(file)) {
        return ABI_NOTFOUND;
    }
    const abi_routines *sqlite = &file->vfs->sqlite;
    const char *schema = picket_find_schema(file);
    picket_end_serialization(file);
    if ((file->serialization = calloc(1, sizeof *file->serialization)) == NULL) {
        return ABI_IOERR_NOMEM;
    }
    int page_count, code = query_pragma(file, schema, "page_size", &file->serialization->page_size);
    if (code == ABI_OK && file->serialization->page_size == 0) { // An authorizer has ignored it.
        code = ABI_ERROR;
    } else if (code == ABI_OK && sqlite->txn_state(*file->connection, schema) != ABI_TXN_NONE) {
        code = copy_pages(file); // SQLite holds page 1.
    } else if (code == ABI_OK) {
        // This loads the schema, and gives a later call the current page size.
        code = query_pragma(file, schema, "page_count", &page_count);
        sqlite->db_release_memory(*file->connection); // The statement must read page 1.
    }
    if (code != ABI_OK) {
        picket_end_serialization(file);
    }
    return code == ABI_OK ? ABI_NOTFOUND : code;
}

static int refuse_page_size(picket_file *file) {
    static const char cause[] = "the page size has changed since the connection's last "
                                "transaction: repeat sqlite3_serialize";
    picket_end_serialization(file);
    picket_log(file->vfs, ABI_IOERR_READ, cause);
    picket_set_thread_error(cause, sizeof cause);
    return ABI_IOERR_READ;
}

int picket_read_serialized(picket_file *file, bool is_wal, void *data, int size, int64_t offset) {
    struct picket_serialization *state = file->serialization;
    if (state->is_reentered) {
        return ABI_NOTFOUND;
    }
    if (!is_serializing(file)) {
        picket_end_serialization(file);
        return ABI_NOTFOUND;
    }
    if (!is_wal &&
        offset == CHANGE_COUNTER_OFFSET) { // With nolock=1, no lock starts a transaction.
        picket_drop_page_copy(file);
        return ABI_NOTFOUND;
    }
    if (size != state->page_size) {
        return is_wal ? ABI_NOTFOUND : refuse_page_size(file);
    }
    int code = state->copy == NULL ? copy_pages(file) : ABI_OK;
    if (code != ABI_OK) {
        return code;
    }
    const page_copy *copy = state->copy;
    abi_int64 index = is_wal ? picket_find_frame(size, offset) - file->state->snapshot.frame_count
                             : offset / size;
    if (index >= (is_wal ? copy->frame_count : copy->page_count)) {
        return ABI_NOTFOUND;
    }
    memcpy(data, copy->content + (index + (is_wal ? copy->page_count : 0)) * size, size);
    return ABI_OK;
}
