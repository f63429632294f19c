// Tells the engine which statement is executing, so that it can run ahead; see package runahead.
// Nothing here changes the connection, and a wrong statement only costs time.
#include <stdlib.h>
#include <string.h>
#include <sys/param.h>

#include "glue.h"

// SQLite can only list all statements. So each occasion for a search pays for a constant number of
// visits, and more if the engine finds the statement worth its passes. A search needs no debt.
enum { OCCASION_VISIT_COUNT = 16, USEFUL_VISIT_COUNT = 1024, MAX_SAVED_VISIT_COUNT = 1 << 16 };
enum { CONTENDED_TRANSACTION_COUNT = 1024 };
enum { MAX_TEXT_SIZE = MAX_PAGE_SIZE }; // The payload of a call to the agent.
// sqlite3_expanded_sql formats each byte of a bound value, even beyond MAX_TEXT_SIZE. A statement's
// memory includes those that SQLite has copied, so a larger statement is never expanded.
enum { MAX_STATEMENT_MEMORY_SIZE = 1 << 20 };
// A skip count that also applies to long executions, which would repeat the expansion.
enum { OVERSIZED_SKIP_COUNT = MAX_SKIP_COUNT + 1 };

static void pay_for_visits(picket_run_ahead *state, int visit_count) {
    state->search_debt = MAX(state->search_debt - visit_count, -MAX_SAVED_VISIT_COUNT);
}

// An open cursor has a row, and so has an executing query from its second row on, unless SQLite is
// older than 3.41. The statements of FTS5 and R*Tree have their schema in single quotes.
static sqlite3_stmt *find_executing_statement(picket_file *file) {
    const abi_routines *sqlite = &file->vfs->sqlite;
    pay_for_visits(&file->run_ahead, OCCASION_VISIT_COUNT);
    if (file->run_ahead.search_debt > 0) {
        return NULL;
    }
    sqlite3_stmt *newest_cursor = NULL;
    for (sqlite3_stmt *statement = NULL;
         (statement = sqlite->next_stmt(*file->connection, statement)) != NULL;) {
        file->run_ahead.search_debt++;
        const char *sql = sqlite->stmt_busy(statement) ? sqlite->sql(statement) : NULL;
        if (sql == NULL || strnlen(sql, MAX_TEXT_SIZE) == MAX_TEXT_SIZE ||
            strstr(sql, "'main'.") != NULL) {
            continue;
        }
        if (sqlite->data_count(statement) == 0) {
            return statement;
        }
        newest_cursor = newest_cursor != NULL ? newest_cursor : statement;
    }
    return newest_cursor;
}

typedef struct {
    uint32_t text, shape; // The shape omits digits and strings.
} statement_hashes;

static statement_hashes compute_hashes(const char *sql) {
    statement_hashes hashes = {0};
    for (bool is_in_string = false; *sql != '\0'; sql++) {
        is_in_string ^= *sql == '\'';
        hashes.text = hashes.text * 33 + *sql;
        if (!is_in_string && (*sql < '0' || *sql > '9') && *sql != '-') {
            hashes.shape = hashes.shape * 33 + *sql;
        }
    }
    hashes.shape *= 0x9e3779b1;
    return hashes;
}

// Returns the engine's skip count, or OVERSIZED_SKIP_COUNT. offset is 0 before the lock.
static int send_statement(picket_file *file, sqlite3_stmt *statement, uint32_t shape,
                          int64_t offset) {
    const abi_routines *sqlite = &file->vfs->sqlite;
    const char *sql = sqlite->sql(statement);
    bool has_parameters = sqlite->bind_parameter_count(statement) > 0;
    if (has_parameters &&
        sqlite->stmt_status(statement, ABI_STMTSTATUS_MEMUSED, false) > MAX_STATEMENT_MEMORY_SIZE) {
        return OVERSIZED_SKIP_COUNT;
    }
    char *expanded = has_parameters ? sqlite->expanded_sql(statement) : NULL;
    // During a nested statement, the result is sql as a comment.
    bool has_values =
        expanded != NULL && (strncmp(expanded, "-- ", 3) != 0 || strncmp(expanded, sql, 6) == 0);
    size_t sql_size = strlen(sql) + 1, size = sql_size + (has_values ? strlen(expanded) : 0);
    char *payload = size <= MAX_TEXT_SIZE ? malloc(size) : NULL;
    abi_int64 skip_count = payload != NULL ? MAX_SKIP_COUNT : OVERSIZED_SKIP_COUNT;
    if (payload != NULL) {
        memcpy(payload, sql, sql_size);
        memcpy(payload + sql_size, has_values ? expanded : "", size - sql_size);
        int has_foreign_keys = false;
        sqlite->db_config(*file->connection, ABI_DBCONFIG_ENABLE_FKEY, -1, &has_foreign_keys);
        int argument = file->run_ahead.miss_count * RUN_AHEAD_MISS_UNIT |
                       (sqlite->stmt_readonly(statement) ? 0 : RUN_AHEAD_IS_WRITE) |
                       (has_foreign_keys ? RUN_AHEAD_HAS_FOREIGN_KEYS : 0);
        // The call that follows meets the cause of a failure too.
        (void)CALL_ENGINE(file->vfs, OP_RUN_AHEAD, .handle = file->handle, .channel = file->channel,
                          .cause = file->channel != NULL ? &file->last_cause : NULL,
                          .argument = argument, .payload = payload, .size = size, .offset = offset,
                          .frame.page_number = shape, .result = &skip_count,
                          .has_successor = offset != 0);
    }
    free(payload);
    sqlite->free(expanded);
    return skip_count;
}

// Calls the engine unless it has asked to skip this shape. Reports whether it asks for the next
// occasion too.
static bool offer_statement(picket_file *file, sqlite3_stmt *statement, uint32_t shape,
                            int64_t offset, bool is_forced) {
    __auto_type slot = &file->run_ahead.shapes[(shape >> 24) % SHAPE_SLOT_COUNT];
    // A shape with passes needs no slot, and leaves it to one that is skipped.
    bool has_slot = slot->tag == (uint16_t)shape;
    if (has_slot && slot->skip_count > 0 && (!is_forced || slot->is_oversized)) {
        slot->skip_count--;
        return false;
    }
    int skip_count = send_statement(file, statement, shape, offset);
    if (has_slot || skip_count > 0) {
        slot->tag = shape;
        slot->skip_count = skip_count;
        slot->is_oversized = skip_count == OVERSIZED_SKIP_COUNT;
    }
    pay_for_visits(&file->run_ahead, skip_count == 0 ? USEFUL_VISIT_COUNT : 0);
    return skip_count == 0;
}

// Passes before the lock are worth their cost only while writers wait for each other.
static void check_contention(picket_file *file) {
    uint32_t grant_count = LOAD(file->shared->queue.writer_grant_count);
    if (grant_count != file->run_ahead.writer_grant_count) {
        file->run_ahead.writer_grant_count = grant_count;
        file->run_ahead.contended_count = CONTENDED_TRANSACTION_COUNT;
    }
}

// A trigger raises the count of runs, and the count of steps rises only when sqlite3_step returns.
static void count_miss(picket_file *file, sqlite3_stmt *statement, uint32_t text_hash) {
    picket_run_ahead *state = &file->run_ahead;
    int run_count = file->vfs->sqlite.stmt_status(statement, ABI_STMTSTATUS_RUN, false);
    int step_count = file->vfs->sqlite.stmt_status(statement, ABI_STMTSTATUS_VM_STEP, false);
    bool is_same = statement == state->statement && text_hash == state->text_hash &&
                   (run_count == state->run_count || step_count == state->step_count);
    state->miss_count = is_same ? state->miss_count % (INT32_MAX / RUN_AHEAD_MISS_UNIT) + 1 : 1;
    state->statement = statement;
    state->text_hash = text_hash;
    state->run_count = run_count;
    state->step_count = step_count;
}

static bool may_run_ahead(const picket_file *file) {
    const abi_routines *sqlite = &file->vfs->sqlite;
    return file->state->uses_run_ahead && file->connection != NULL && sqlite->expanded_sql != NULL;
}

// Precedes the engine's read of a page that the cache lacks.
void picket_run_ahead_of_miss(picket_file *file, int64_t offset) {
    if (offset < BLOCK_SIZE || !may_run_ahead(file)) {
        return;
    }
    if (file->wal != NULL ? file->wal->held_slots >> WRITE_SLOT & 1
                          : file->requested_level > ABI_LOCK_SHARED) {
        check_contention(file);
    }
    sqlite3_stmt *statement = find_executing_statement(file);
    if (statement != NULL) {
        statement_hashes hashes = compute_hashes(file->vfs->sqlite.sql(statement));
        count_miss(file, statement, hashes.text);
        int miss_count = file->run_ahead.miss_count;
        (void)offer_statement(file, statement, hashes.shape, offset,
                              miss_count >= LONG_EXECUTION_MISS_COUNT && powerof2(miss_count));
    }
}

// Precedes the first lock of a transaction, and its snapshot.
void picket_run_ahead_of_lock(picket_file *file) {
    picket_run_ahead *state = &file->run_ahead;
    state->miss_count = 0;
    if (state->contended_count == 0 || state->has_run_before_lock || !picket_has_lease(file)) {
        return;
    }
    state->contended_count--;
    sqlite3_stmt *statement = find_executing_statement(file);
    if (statement != NULL && !file->vfs->sqlite.stmt_readonly(statement)) {
        state->has_run_before_lock = true;
        // These passes have a history of their own, because they pay for a single miss too.
        uint32_t shape = ~compute_hashes(file->vfs->sqlite.sql(statement)).shape;
        if (offer_statement(file, statement, shape, 0, false)) {
            check_contention(file);
        }
    }
}
