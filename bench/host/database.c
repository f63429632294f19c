// One database's connection, transactions and expected content.
#include <inttypes.h>
#include <stdio.h>
#include <string.h>

#include "host.h"

enum { PAYLOAD_SIZE = 200, MAX_ATTEMPT_COUNT = 3 };

// It exceeds every key count, so multiplying by it permutes the keys.
static const int64_t permutation_prime = 2654435761;

// The finalizer of SplitMix64.
static uint64_t mix_bits(uint64_t value) {
    value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
    value = (value ^ value >> 27) * 0x94d049bb133111eb;
    return value ^ value >> 31;
}

static uint64_t draw_bits(database *d) { return mix_bits(d->random_state += 0x9e3779b97f4a7c15); }

// Returns a value in [0, 1).
double draw_fraction(database *d) { return (draw_bits(d) >> 11) * 0x1p-53; }

static int64_t draw_key(database *d) {
    if (settings.key_weights == NULL) {
        return draw_bits(d) % settings.key_count;
    }
    double weight = draw_fraction(d) * settings.key_weights[settings.key_count - 1];
    int64_t rank = 0;
    for (int count = settings.key_count; count > 1; count -= count / 2) {
        rank += settings.key_weights[rank + count / 2 - 1] < weight ? count / 2 : 0;
    }
    return rank * permutation_prime % settings.key_count;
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
    sqlite3_create_function(d->connection, "hash", 1, SQLITE_UTF8, NULL, hash_value, NULL, NULL);
    bool has_row = query_row(d, settings.totals_query, &statement);
    for (int column = 0; has_row && column < TOTAL_COUNT; column++) {
        result->values[column] = sqlite3_column_int64(statement, column);
    }
    sqlite3_finalize(statement);
    return has_row;
}

static void close_connection(database *d) {
    while (d->statement_count > 0) {
        sqlite3_finalize(d->statements[--d->statement_count]);
    }
    sqlite3_close(d->connection);
    d->connection = NULL;
}

static bool reopen_connection(database *d) {
    close_connection(d);
    int flags = SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_URI | SQLITE_OPEN_NOMUTEX;
    return check_code(d, "open", sqlite3_open_v2(d->uri, &d->connection, flags, NULL), SQLITE_OK) &&
           execute_script(d, settings.connection_script);
}

bool set_journal_mode(database *d) {
    char query[64];
    snprintf(query, sizeof query, "PRAGMA journal_mode = %s", settings.journal_mode);
    return !d->has_failed && expect_text(d, query, settings.journal_mode);
}

// The close keeps the checkpoint of the rows out of the measurement, and the query fills the
// caches. Thousands of databases that fill at once can overload the cluster, hence the attempts.
bool fill_database(database *d) {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
        if (reopen_connection(d) && execute_script(d, settings.fill_script) &&
            reopen_connection(d) && query_totals(d, &d->acknowledged)) {
            d->attempted = d->acknowledged;
            return true;
        }
    }
    return false;
}

static bool prepare_statements(database *d) {
    for (const char *text = settings.transaction_script; text[0] != '\0';) {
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

// A query must return one payload.
static bool execute_statement(database *d, sqlite3_stmt *statement) {
    const char *text = sqlite3_sql(statement);
    bool has_result =
        sqlite3_column_count(statement) == 0 ||
        (check_code(d, text, sqlite3_step(statement), SQLITE_ROW) &&
         check_code(d, "sqlite3_column_bytes", sqlite3_column_bytes(statement, 0), PAYLOAD_SIZE));
    bool is_done = has_result && check_code(d, text, sqlite3_step(statement), SQLITE_DONE);
    sqlite3_reset(statement);
    return is_done;
}

bool run_transaction(database *d) {
    if ((settings.reopens && !(reopen_connection(d) && set_journal_mode(d))) ||
        (d->statement_count == 0 && !prepare_statements(d)) ||
        !execute_script(d, settings.eviction_script)) {
        return false;
    }
    int64_t key = draw_key(d);
    if (sqlite3_column_count(d->statements[0]) == 0) {
        d->attempted.values[COMMIT_COUNT]++;
        d->attempted.values[KEY_SUM] += key;
    }
    for (int index = 0; index < d->statement_count; index++) {
        sqlite3_stmt *statement = d->statements[index];
        int parameter_count = sqlite3_bind_parameter_count(statement);
        if (parameter_count >= 1) {
            sqlite3_bind_int64(statement, 1, key);
        }
        if (parameter_count >= 2) {
            unsigned char payload[PAYLOAD_SIZE];
            for (int offset = 0; offset < PAYLOAD_SIZE; offset++) {
                payload[offset] = 'a' + draw_bits(d) % 26;
            }
            d->attempted.values[PAYLOAD_HASH_SUM] += hash_bytes(payload, PAYLOAD_SIZE);
            sqlite3_bind_text(statement, 2, (char *)payload, PAYLOAD_SIZE, SQLITE_TRANSIENT);
        }
        if (!execute_statement(d, statement)) {
            return false;
        }
    }
    d->acknowledged = d->attempted;
    return true;
}

bool verify_database(database *d) {
    // A small page cache would cost a node read for each index entry.
    const char *cache_script = "PRAGMA picket_drop_cache; PRAGMA cache_size = -131072";
    totals actual = {0};
    bool is_intact = false;
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && !is_intact; attempt++) {
        is_intact = reopen_connection(d) && execute_script(d, cache_script) &&
                    query_totals(d, &actual) && expect_text(d, "PRAGMA integrity_check", "ok");
    }
    close_connection(d);
    d->is_verified = is_intact && (memcmp(&actual, &d->acknowledged, sizeof actual) == 0 ||
                                   memcmp(&actual, &d->attempted, sizeof actual) == 0);
    for (int column = 0; is_intact && !d->is_verified && column < TOTAL_COUNT; column++) {
        fprintf(stderr, "%s: total %d is %" PRId64 ", expected %" PRId64 "\n", d->uri, column,
                actual.values[column], d->acknowledged.values[column]);
    }
    return d->is_verified;
}
