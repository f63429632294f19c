// Attaches a main database file to a file of the engine, in this process or in the agent, and
// replaces that between two transactions. See engine/reopen.go.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <strings.h>
#include <unistd.h>

#include "agent.h"
#include "failure.h"

// An agent can end at any time. An open then goes on in the next session.
enum { MAX_CRASH_COUNT = 2 };

// The attempts of one open.
typedef struct {
    int64_t deadline;
    int failure_count;
} session_retries;

// Reports whether an attempt in session is to be repeated. A drain is no sign of a lasting fault,
// so only the deadline limits those.
static bool may_retry(session_retries *retries, picket_session *session) {
    picket_session_state *state = &session->memory->state;
    uint32_t status = LOAD(state->status);
    if (status == SESSION_ACTIVE) {
        return false;
    }
    int64_t now = picket_read_boot_time();
    if (retries->deadline == 0) {
        retries->deadline = now + AGENT_TIMEOUT_SECONDS * INT64_C(1000000000);
    }
    bool is_drained = status < SESSION_DRAINING && LOAD(state->drain_phase) != DRAIN_NONE;
    return (is_drained && now < retries->deadline) || retries->failure_count++ < MAX_CRASH_COUNT;
}

// Returns the payload of OP_OPEN, which the caller frees, or NULL.
static char *encode_uri(const picket_open_request *request, size_t *size) {
    const abi_routines *sqlite = &request->vfs->sqlite;
    char *payload;
    FILE *stream = open_memstream(&payload, size);
    if (stream == NULL) {
        return NULL;
    }
    const char *name = request->name, *key;
    int name_size = strcspn(name, (char[]){NAME_SUFFIX_SEPARATOR, '\0'});
    bool has_failed = request->previous != NULL &&
                      fwrite(request->previous, sizeof *request->previous, 1, stream) != 1;
    has_failed |= fprintf(stream, "%.*s%c", name_size, name, '\0') < 0;
    for (int index = 0; (key = sqlite->uri_key(name, index)) != NULL; index++) {
        has_failed |=
            fprintf(stream, "%s%c%s%c", key, '\0', sqlite->uri_parameter(name, key), '\0') < 0;
    }
    if (fclose(stream) != 0 || has_failed) {
        free(payload);
        return NULL;
    }
    return payload;
}

// No engine logs this error, and most hosts show only the result code.
static int refuse_open(const picket_open_request *request, int code, const char *cause) {
    const char *level = getenv("PICKET_LOG");
    if (!picket_are_calls_direct() && (level == NULL || strcasecmp(level, "off") != 0)) {
        dprintf(STDERR_FILENO, "picket: %s\n", cause);
    }
    picket_report_agent_error(request->vfs, code, cause, strlen(cause) + 1);
    if (request->cause != NULL) {
        free(*request->cause);
        *request->cause = strdup(cause);
    }
    return code;
}

static int call_open(const picket_open_request *request, picket_attachment *result) {
    size_t size;
    char *payload = encode_uri(request, &size);
    if (payload == NULL) {
        return ABI_IOERR_NOMEM;
    }
    const picket_file *main_file = request->main_file;
    picket_session *session = result->channel != NULL ? result->channel->session : NULL;
    int flags = request->flags, handle = request->handle;
    if (main_file != NULL &&
        session == (main_file->channel != NULL ? main_file->channel->session : NULL)) {
        flags |= OPEN_HAS_MAIN;
        handle = session != NULL ? main_file->channel - session->channels : main_file->handle;
    }
    int code = CALL_ENGINE(request->vfs, OP_OPEN, .argument = flags, .handle = handle,
                           .offset = request->page_size, .payload = payload, .size = size,
                           .channel = result->channel, .result = &result->handle,
                           .memory = &result->memory, .cause = request->cause);
    free(payload);
    if (code == ABI_OK && result->channel != NULL &&
        !picket_map_database(result->channel, &result->memory)) {
        (void)CALL_ENGINE(request->vfs, OP_CLOSE, .channel = result->channel);
        return refuse_open(request, ABI_CANTOPEN,
                           "cannot map the database's memory: raise RLIMIT_NOFILE "
                           "(ulimit -n) or RLIMIT_AS (ulimit -v)");
    }
    return code;
}

int picket_create_attachment(const picket_open_request *request, picket_attachment *result) {
    *result = (picket_attachment){0};
    if (request->shared_config_path == NULL) {
        return call_open(request, result);
    }
    if (request->vfs->sqlite.uri_parameter(request->name, "snapshot") == NULL &&
        (result->record = picket_get_database_record(request->shared_config_path, request->name)) ==
            NULL) {
        return ABI_IOERR_NOMEM;
    }
    for (session_retries retries = {0};;) {
        char error[TEXT_CAPACITY];
        int code;
        if ((result->channel = picket_open_channel(request->shared_config_path, &code, error)) ==
            NULL) {
            return refuse_open(request, code, error);
        }
        code = call_open(request, result);
        picket_session *session = result->channel->session;
        // A reopen keeps the file of an ended session, whose ownership the next agent needs.
        if (code == ABI_OK &&
            (request->previous != NULL || LOAD(session->memory->state.status) >= SESSION_DRAINING ||
             !may_retry(&retries, session))) {
            return code;
        }
        bool is_repeated = code == ABI_OK || may_retry(&retries, session);
        picket_close_channel(result->channel);
        if (!is_repeated) {
            return code;
        }
    }
}

void picket_attach_file(picket_file *file, const picket_attachment *attachment) {
    picket_channel *channel = file->channel = attachment->channel;
    file->record = attachment->record;
    file->handle = attachment->handle;
    file->state = attachment->memory.file;
    file->shared = attachment->memory.database;
    file->locks = attachment->memory.locks;
    file->cache = attachment->memory.cache;
    file->wal_close_count = LOAD(file->shared->wal_close_count);
    static const uint32_t own_status = SESSION_ACTIVE;
    file->session_status = channel != NULL ? &channel->session->memory->state.status : &own_status;
    file->queue = channel != NULL ? channel->memory->queue : NULL;
    file->queue_capacity = channel != NULL ? sizeof channel->memory->queue : 0;
    const char *takeover = file->vfs->sqlite.uri_parameter(file->name, "takeover");
    if (channel != NULL && !file->is_reader && takeover != NULL && strcmp(takeover, "1") == 0) {
        STORE(channel->claim, file->record);
    }
}

int picket_detach_file(picket_file *file) {
    picket_finish_scan_report(file);
    int code = LOAD(*file->session_status) >= SESSION_DRAINING
                   ? CALL_FILE(file, OP_CLOSE,
                               .argument = picket_has_claim_in_other_session(file->channel))
                   : ABI_OK;
    if (file->channel == NULL) {
        free(file->queue);
        return code;
    }
    picket_close_channel(file->channel);
    return ABI_OK; // The end of a session closes its files too.
}

static int replace_attachment(picket_file *file, sqlite_pager *pager) {
    picket_open_request request = {
        file->vfs,
        file->name,
        .shared_config_path = file->channel != NULL ? file->channel->session->config_path : NULL,
        .flags = OPEN_AGAIN | (file->is_reader ? OPEN_READ_ONLY : 0) |
                 (file->wal != NULL ? OPEN_WITH_WAL : 0) |
                 (LOAD(*file->session_status) == SESSION_ACTIVE || file->has_other_owner
                      ? OPEN_AFTER_FAILURE
                      : 0),
        .handle = file->handle,
        .page_size = pager->pageSize,
        .previous = &file->shared->ownership,
        .cause = &file->last_cause};
    picket_attachment attachment;
    int code = picket_create_attachment(&request, &attachment);
    if (code != ABI_OK) {
        return code;
    }
    (void)picket_detach_file(file);
    picket_attach_file(file, &attachment);
    file->held_level = file->state->claims.level;
    file->has_writes = false;
    if (file->wal != NULL) {
        picket_clear_indexed_frames(&file->wal->index);
    }
    return ABI_OK;
}

// Reports whether SQLite has no transaction on file, and is not closing it.
bool picket_can_reopen(const picket_file *file) {
    return !file->has_failed && file->connection != NULL &&
           (file->wal == NULL
                ? file->requested_level == ABI_LOCK_NONE
                : file->requested_level == ABI_LOCK_SHARED && file->wal->held_slots == 0);
}

int picket_reopen_file(picket_file *file) {
    static const char cause[] = "the connection has lost its database, and must be closed";
    sqlite_pager *pager = picket_get_pager(file);
    int code = ABI_ERROR;
    if (file->is_lost || pager == NULL) {
        picket_report_agent_error(file->vfs, ABI_IOERR_LOCK, cause, sizeof cause);
    } else {
        // An agent that is still draining commits while the next one waits for its lease.
        picket_ownership presented;
        session_retries retries = {0};
        do {
            presented = file->shared->ownership;
            code = replace_attachment(file, pager);
        } while (code == ABI_OK ? LOAD(*file->session_status) < SESSION_DRAINING &&
                                      may_retry(&retries, file->channel->session)
                                : code == ABI_ERROR && memcmp(&presented, &file->shared->ownership,
                                                              sizeof presented) != 0);
    }
    if (code != ABI_OK && file->channel != NULL) {
        file->channel->has_reported_end = LOAD(*file->session_status) != SESSION_ACTIVE;
    }
    file->has_failed_reopen = code != ABI_OK;
    file->is_lost = code == ABI_ERROR;
    file->has_other_owner = code == ABI_BUSY;
    if (code == ABI_OK || code == ABI_BUSY) {
        // After a plain SQLITE_BUSY of a read lock in WAL mode, SQLite would ignore busy_timeout.
        return code == ABI_BUSY && file->wal != NULL ? ABI_BUSY_RECOVERY : code;
    }
    picket_failure_count++;
    picket_record_transaction_failure(file, ABI_IOERR);
    return picket_convert_failure(file, OP_START_TRANSACTION, ABI_IOERR_LOCK);
}

// Precedes each call that can start a transaction.
int picket_restore_session(picket_file *file) {
    uint32_t status = LOAD(*file->session_status);
    if (status == SESSION_ACTIVE || !picket_can_reopen(file)) {
        return ABI_OK;
    }
    // A goroutine can change its thread during a transaction.
    bool is_awaited = status == SESSION_DRAINING &&
                      (file->vfs->sqlite.txn_state(*file->connection, NULL) != ABI_TXN_NONE ||
                       picket_may_use_session(file->channel->session));
    return is_awaited ? ABI_OK : picket_reopen_file(file);
}
