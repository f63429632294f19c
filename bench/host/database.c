// One database's connection, transactions and expected content.
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "host.h"

enum { MAX_ATTEMPT_COUNT = 3 };

// It exceeds every key count, so multiplying by it permutes the keys.
static const int64_t permutation_prime = 2654435761;

// The finalizer of SplitMix64.
static uint64_t mix_bits(uint64_t value) {
    value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
    value = (value ^ value >> 27) * 0x94d049bb133111eb;
    return value ^ value >> 31;
}

static uint64_t draw_bits(uint64_t *random_state) {
    return mix_bits(*random_state += 0x9e3779b97f4a7c15);
}

// Returns a value in [0, 1).
double draw_fraction(uint64_t *random_state) { return (draw_bits(random_state) >> 11) * 0x1p-53; }

static int64_t draw_key(database *d, const double *key_weights) {
    if (key_weights == NULL) {
        return draw_bits(&d->random_state) % d->key_count;
    }
    double weight = draw_fraction(&d->random_state) * key_weights[d->key_count - 1];
    int64_t rank = 0;
    for (int count = d->key_count; count > 1; count -= count / 2) {
        rank += key_weights[rank + count / 2 - 1] < weight ? count / 2 : 0;
    }
    return rank * permutation_prime % d->key_count;
}

// The result has 31 bits, because SQLite's sum fails on overflow.
static int64_t hash_bytes(const unsigned char *bytes, int size) {
    uint64_t hash = size;
    for (int offset = 0; offset < size; offset += 8) {
        uint64_t word = 0;
        memcpy(&word, bytes + offset, size - offset < 8 ? size - offset : 8);
        hash = mix_bits(hash ^ word);
    }
    return hash >> 33;
}

static void hash_value(sqlite3_context *context, int argument_count, sqlite3_value **arguments) {
    const unsigned char *text = sqlite3_value_text(arguments[0]);
    sqlite3_result_int64(context, hash_bytes(text, sqlite3_value_bytes(arguments[0])));
}

static void register_hash_function(database *d) {
    sqlite3_create_function(d->connection, "hash", 1, SQLITE_UTF8, NULL, hash_value, NULL, NULL);
}

static bool check_code(database *d, const char *operation, int code, int expected) {
    if (code != expected) {
        fprintf(stderr, "%s: %.60s returned %d, expected %d: %s\n", d->uri, operation, code,
                expected, sqlite3_errmsg(d->connection));
    }
    return code == expected;
}

static bool execute_script(database *d, const char *script) {
    return script[0] == '\0' ||
           check_code(d, script, sqlite3_exec(d->connection, script, NULL, NULL, NULL), SQLITE_OK);
}

// The caller finalizes *statement, also after a failure.
static bool query_row(database *d, const char *query, sqlite3_stmt **statement) {
    return check_code(d, query, sqlite3_prepare_v2(d->connection, query, -1, statement, NULL),
                      SQLITE_OK) &&
           check_code(d, query, sqlite3_step(*statement), SQLITE_ROW);
}

static bool expect_text(database *d, const char *query, const char *expected) {
    sqlite3_stmt *statement;
    const char *text =
        query_row(d, query, &statement) ? (const char *)sqlite3_column_text(statement, 0) : NULL;
    bool is_equal = sqlite3_stricmp(text, expected) == 0;
    if (text != NULL && !is_equal) {
        fprintf(stderr, "%s: %s returned '%s', expected '%s'\n", d->uri, query, text, expected);
    }
    sqlite3_finalize(statement);
    return is_equal;
}

static bool query_totals(database *d, totals *result) {
    sqlite3_stmt *statement;
    register_hash_function(d);
    bool has_row = query_row(d, d->totals_query, &statement);
    for (int column = 0; has_row && column < TOTAL_COUNT; column++) {
        result->values[column] = sqlite3_column_int64(statement, column);
    }
    sqlite3_finalize(statement);
    return has_row;
}

bool close_database(database *d, const task *t) {
    while (d->statement_count > 0) {
        sqlite3_finalize(d->statements[--d->statement_count]);
    }
    sqlite3_close(d->connection);
    d->connection = NULL;
    d->is_usable = false;
    return true;
}

static bool reopen_connection(database *d) {
    close_database(d, NULL);
    int flags = SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_URI | SQLITE_OPEN_NOMUTEX;
    return check_code(d, "open", sqlite3_open_v2(d->uri, &d->connection, flags, NULL), SQLITE_OK) &&
           execute_script(d, d->connection_script);
}

static bool apply_journal_mode(database *d) {
    char query[64];
    snprintf(query, sizeof query, "PRAGMA journal_mode = %s", d->journal_mode);
    return d->journal_mode[0] == '\0' || expect_text(d, query, d->journal_mode);
}

bool change_journal_mode(database *d, const task *t) {
    snprintf(d->journal_mode, sizeof d->journal_mode, "%s", t->text);
    return !d->is_usable || apply_journal_mode(d);
}

// Returns the number after label in the current row of statement, or -1.
static double find_number(sqlite3_stmt *statement, const char *label) {
    const char *field = strstr((const char *)sqlite3_column_text(statement, 0), label);
    return field == NULL ? -1 : atof(field + strlen(label));
}

static int64_t read_status_field(database *d, const char *label) {
    sqlite3_stmt *statement;
    bool has_row = query_row(d, "PRAGMA picket_status", &statement);
    int64_t value = has_row ? find_number(statement, label) : -1;
    sqlite3_finalize(statement);
    return value;
}

// The busy databases of a process share the group of their logs.
void observe_process(database *d) {
    ledger *l = d->ledger;
    d->is_observation_requested = false;
    l->log_group = read_status_field(d, "\"log_group\":");
    sqlite3_stmt *statement;
    // A release without metrics returns no row.
    if (sqlite3_prepare_v2(d->connection, "PRAGMA picket_metrics", -1, &statement, NULL) ==
            SQLITE_OK &&
        sqlite3_step(statement) == SQLITE_ROW) {
        l->commit_count = find_number(statement, "\npicket_client_commits_total ");
        l->commit_wait_time =
            1e9 * find_number(statement, "\npicket_client_commit_wait_seconds_total ");
        l->miss_count = find_number(statement, "\npicket_client_read_duration_seconds_count ");
        l->miss_wait_time =
            1e9 * find_number(statement, "\npicket_client_read_wait_seconds_total ");
    }
    sqlite3_finalize(statement);
}

// The count of a pool includes the other connections' commits, so this looks for the failed one
// itself.
static bool resolve_pool_commit(database *d) {
    ledger *l = d->ledger;
    sqlite3_stmt *statement;
    int code = sqlite3_prepare_v2(d->connection, d->commit_query, -1, &statement, NULL);
    if (code == SQLITE_OK) {
        sqlite3_bind_text(statement, 1, d->payload, PAYLOAD_SIZE, SQLITE_STATIC);
        sqlite3_bind_int64(statement, 2, l->inherited_count);
        code = sqlite3_step(statement);
    }
    bool has_row = check_code(d, d->commit_query, code, SQLITE_ROW);
    if (has_row && sqlite3_column_int64(statement, 0) > 0) {
        l->acknowledged = l->attempted;
    } else if (has_row) {
        l->attempted = l->acknowledged;
    }
    sqlite3_finalize(statement);
    return has_row;
}

// The first call notes what earlier owners have left. A later one finds the outcome of a commit
// that has failed.
static bool update_commit_count(database *d) {
    if (d->is_job) {
        return d->is_usable = true;
    }
    sqlite3_stmt *statement;
    bool has_row = query_row(d, d->count_query, &statement);
    ledger *l = d->ledger;
    int64_t count = has_row ? sqlite3_column_int64(statement, 0) - l->inherited_count : 0;
    sqlite3_finalize(statement);
    if (!has_row) {
        return false;
    }
    if (l->open_time == 0) {
        l->inherited_count = count;
        l->open_time = read_time();
    } else if (d->pool != NULL) {
        return d->is_usable = resolve_pool_commit(d);
    } else if (count == l->attempted.values[COMMIT_COUNT]) {
        l->acknowledged = l->attempted;
    } else if (count == l->acknowledged.values[COMMIT_COUNT]) {
        l->attempted = l->acknowledged;
    } else {
        fprintf(stderr, "%s: found %" PRId64 " commits since the open, expected %" PRId64 "\n",
                d->uri, count, l->acknowledged.values[COMMIT_COUNT]);
        l->has_mismatch = true;
    }
    return d->is_usable = !l->has_mismatch;
}

// After an error it keeps the connection unless that has failed for good, as a pool does.
bool open_database(database *d, const task *t) {
    if (d->is_usable) {
        return true;
    }
    if (d->ledger->open_time != 0 && d->connection != NULL) {
        if ((sqlite3_get_autocommit(d->connection) || execute_script(d, "ROLLBACK")) &&
            expect_text(d, "PRAGMA picket_check_connection", "ok")) {
            return update_commit_count(d);
        }
        d->ledger->reopen_count++;
    }
    if (!reopen_connection(d) || !apply_journal_mode(d) || !update_commit_count(d)) {
        close_database(d, t);
        return false;
    }
    d->ledger->backlog_size = read_status_field(d, "\"backlog_bytes\":");
    return true;
}

bool execute_text(database *d, const task *t) {
    return open_database(d, t) && execute_script(d, t->text);
}

// The close keeps the checkpoint of the rows out of the measurement, and the query fills the
// caches. Thousands of databases that fill at once can overload the cluster, hence the attempts.
bool fill_database(database *d, const task *t) {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
        if (reopen_connection(d) && execute_script(d, d->fill_script) && reopen_connection(d) &&
            query_totals(d, &d->ledger->initial) && update_commit_count(d)) {
            return true;
        }
    }
    return false;
}

static bool prepare_statements(database *d) {
    if (d->is_job) {
        register_hash_function(d);
    }
    for (const char *text = d->transaction_script; text[0] != '\0';) {
        int code = d->statement_count == MAX_STATEMENT_COUNT
                       ? SQLITE_TOOBIG
                       : sqlite3_prepare_v2(d->connection, text, -1,
                                            &d->statements[d->statement_count++], &text);
        if (!check_code(d, "prepare", code, SQLITE_OK)) {
            return false;
        }
    }
    return true;
}

static bool check_row(database *d, sqlite3_stmt *statement) {
    if (!d->is_job) {
        int size = sqlite3_column_bytes(statement, 0);
        return check_code(d, "sqlite3_column_bytes", size, PAYLOAD_SIZE);
    }
    const char *result = (const char *)sqlite3_column_text(statement, 0);
    bool is_ok = sqlite3_stricmp(result, "ok") == 0;
    if (!is_ok) {
        fprintf(stderr, "%s: a job returned '%s', expected 'ok'\n", d->uri, result);
    }
    return is_ok;
}

// A query must return one row.
static bool execute_statement(database *d, sqlite3_stmt *statement) {
    const char *text = sqlite3_sql(statement);
    bool has_result =
        sqlite3_column_count(statement) == 0 ||
        (check_code(d, text, sqlite3_step(statement), SQLITE_ROW) && check_row(d, statement));
    bool is_done = has_result && check_code(d, text, sqlite3_step(statement), SQLITE_DONE);
    sqlite3_reset(statement);
    return is_done;
}

bool run_transaction(database *d, const task *t) {
    if ((d->reopens && !(d->is_usable = reopen_connection(d) && apply_journal_mode(d))) ||
        (d->statement_count == 0 && !prepare_statements(d)) ||
        !execute_script(d, d->eviction_script)) {
        return false;
    }
    int64_t key = draw_key(d, t->key_weights);
    d->payload[0] = '\0'; // No stored row has it.
    if (!d->is_job && sqlite3_column_count(d->statements[0]) == 0) {
        d->ledger->attempted.values[COMMIT_COUNT]++;
        d->ledger->attempted.values[KEY_SUM] += key;
    }
    for (int index = 0; index < d->statement_count; index++) {
        sqlite3_stmt *statement = d->statements[index];
        int parameter_count = sqlite3_bind_parameter_count(statement);
        if (parameter_count >= 1) {
            sqlite3_bind_int64(statement, 1, key);
        }
        if (parameter_count >= 2) {
            for (int offset = 0; offset < PAYLOAD_SIZE; offset++) {
                d->payload[offset] = 'a' + draw_bits(&d->random_state) % 26;
            }
            d->ledger->attempted.values[PAYLOAD_HASH_SUM] +=
                hash_bytes((unsigned char *)d->payload, PAYLOAD_SIZE);
            sqlite3_bind_text(statement, 2, d->payload, PAYLOAD_SIZE, SQLITE_TRANSIENT);
        }
        if (!execute_statement(d, statement)) {
            return false;
        }
    }
    d->ledger->acknowledged = d->ledger->attempted;
    return true;
}

bool scan_database(database *d, const task *t) {
    // A small page cache would cost a node read for each index entry.
    const char *cache_script = "PRAGMA picket_drop_cache; PRAGMA cache_size = -131072";
    d->ledger->is_scanned = false;
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && !d->ledger->is_scanned; attempt++) {
        d->ledger->is_scanned = reopen_connection(d) && execute_script(d, cache_script) &&
                                query_totals(d, &d->ledger->content) &&
                                expect_text(d, "PRAGMA integrity_check", "ok");
    }
    close_database(d, t);
    return d->ledger->is_scanned;
}
