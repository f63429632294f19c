// Keeps pending commits from reaching a database that is attached during a write transaction.
//
// Only a connection without attachments reads pending commits. But an ATTACH can follow, and the
// first phase of that database's commit can be final. The ATTACH of a local file makes no call to
// this VFS, and in WAL mode neither does the first phase of an unchanged database. So a trace
// callback puts the guard of local_guard.c on that file before the next statement.
#include "glue.h"

static int handle_trace_event(unsigned event, void *context, void *subject, void *detail) {
    picket_file *file = context;
    picket_trace_hook hook = file->attachment_hook; // The application's callback can close file.
    if (event == ABI_TRACE_STMT && picket_guard_local_files(file) != ABI_OK) {
        hook.sqlite->interrupt(*file->connection);
    }
    picket_forward_trace_event(&hook, event, subject, detail);
    return 0;
}

// Follows the grant of the write lock of file. picket_end_writing removes the callback.
int picket_guard_provisional_reads(picket_file *file) {
    if (picket_get_schema(file, FIRST_ATTACHED_INDEX) != NULL) {
        int code = ABI_OK;
        for (picket_schema writer = {0};
             code == ABI_OK && picket_find_next_writer(file, &writer);) {
            code = writer.file != NULL ? picket_await_pending_commits(writer.file, false) : ABI_OK;
        }
        return code;
    }
    // In a rollback mode, the exclusive lock precedes the first phase of every database.
    if (file->wal == NULL || !picket_may_group(file) ||
        !picket_may_have_read_pending_commits(file)) {
        return ABI_OK;
    }
    picket_remove_trace_hook(&file->attachment_hook);
    return picket_install_trace_hook(&file->attachment_hook, &file->vfs->sqlite, *file->connection,
                                     (picket_trace_target){handle_trace_event, file})
               ? ABI_OK
               : picket_await_pending_commits(file, false);
}
