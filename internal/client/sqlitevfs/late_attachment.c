// Keeps pending commits from reaching a database that is attached during a write transaction.
//
// Only a connection without attachments reads pending commits. But an ATTACH can follow, and the
// first phase of that database's commit can be final, and precede every call to this VFS.
#include "glue.h"

static int get_provisional_page(sqlite_pager *pager, uint32_t page_number, void **page, int flags) {
    picket_file *file = picket_unwrap_database(pager->fd);
    bool is_writing = pager->eState >= PAGER_WRITER_LOCKED;
    if (!is_writing || picket_get_schema(file, FIRST_ATTACHED_INDEX) != NULL) {
        int code = is_writing ? picket_await_pending_commits(file, false) : ABI_OK;
        if (code != ABI_OK) {
            *page = NULL;
            return code;
        }
        pager->xGet = file->original_getter;
    }
    return file->original_getter(pager, page_number, page, flags);
}

// Accompanies the write lock of file.
int picket_guard_provisional_reads(picket_file *file) {
    if (picket_get_schema(file, FIRST_ATTACHED_INDEX) != NULL) {
        int code = ABI_OK;
        for (picket_schema writer = {0};
             code == ABI_OK && picket_find_next_writer(file, &writer);) {
            code = writer.file != NULL ? picket_await_pending_commits(writer.file, false) : ABI_OK;
        }
        return code;
    }
    // The ATTACH of a local file makes no call, but each read of a page passes the getter.
    return picket_may_group(file) && picket_may_have_read_pending_commits(file) &&
                   file->pager != NULL
               ? picket_replace_page_getter(file, get_provisional_page, false)
               : ABI_OK;
}
