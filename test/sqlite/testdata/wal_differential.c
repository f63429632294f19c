// Runs the same random calls on connections to a local file and to Picket, in WAL mode, and
// compares all that a program can observe. Usage: wal_differential EXTENSION_PATH LOCAL_PATH
// PICKET_URI SEED STEP_COUNT
#include <stdbool.h>
#include <string.h>

#include "connection.h"

// With more connections, the readers of a local file share read marks, and so block checkpoints
// sooner.
enum { CONNECTION_COUNT = 4, TEXT_CAPACITY = 300 };

typedef struct {
    sqlite3 *handle;
    sqlite3_stmt *cursor;
    int hook_frame_count;
    unsigned row_hash;
} connection;

// Each is SQL with up to two random numbers, or the name of a call of run_step.
static const char *const steps[] = {
    "BEGIN",
    "BEGIN IMMEDIATE",
    "COMMIT",
    "COMMIT",
    "COMMIT",
    "COMMIT",
    "ROLLBACK",
    "ROLLBACK",
    "SAVEPOINT inner",
    "ROLLBACK TO inner",
    "RELEASE inner",
    "REPLACE INTO item VALUES (%d, zeroblob(%d * 50))",
    "REPLACE INTO item SELECT (id + %d) %% 200, printf('%%*d', %d * 9, id) FROM item",
    "UPDATE item SET value = substr(value, 2) || %d %% 10 WHERE id < %d",
    "DELETE FROM item WHERE id > %d",
    "VACUUM",
    "SELECT id, hex(value) FROM item",
    "SELECT hex(value) FROM item WHERE id = %d",
    "PRAGMA integrity_check",
    "PRAGMA page_count",
    "PRAGMA data_version",
    "PRAGMA cache_size = %d",
    "PRAGMA cache_size = 3; PRAGMA shrink_memory",
    "PRAGMA wal_checkpoint(PASSIVE)",
    "PRAGMA wal_checkpoint(FULL)",
    "PRAGMA wal_checkpoint(RESTART)",
    "PRAGMA wal_checkpoint(TRUNCATE)",
    "step",
    "reset",
    "reset",
    "serialize",
    "close",
};

static int hash_row(void *user_data, int column_count, char **values, char **names) {
    connection *target = user_data;
    for (int column = 0; column < column_count; column++) {
        for (const char *text = values[column]; text != NULL && *text != '\0'; text++) {
            target->row_hash = target->row_hash * 31 + *text + column;
        }
    }
    return SQLITE_OK;
}

static int record_commit(void *user_data, sqlite3 *handle, const char *schema, int frame_count) {
    ((connection *)user_data)->hook_frame_count = frame_count;
    return SQLITE_OK;
}

static int step_cursor(connection *target) {
    if (target->cursor == NULL) {
        sqlite3_prepare_v2(target->handle, "SELECT id || hex(value) FROM item", -1, &target->cursor,
                           NULL);
    }
    int code = sqlite3_step(target->cursor);
    hash_row(target, 1, (char *[]){(char *)sqlite3_column_text(target->cursor, 0)}, NULL);
    return code;
}

static int read_serialized_copy(connection *target) {
    sqlite3_int64 size;
    unsigned char *image = sqlite3_serialize(target->handle, "main", &size, 0);
    expect_equal("sqlite3_serialize has a result", image != NULL, true);
    // On Picket that call can empty the page cache, which changes the later spills.
    sqlite3_db_release_memory(target->handle);
    image[18] = image[19] = 1; // An image cannot be in WAL mode.
    sqlite3 *copy = open_database(":memory:", NULL);
    sqlite3_deserialize(copy, "main", image, size, size, SQLITE_DESERIALIZE_FREEONCLOSE);
    int code = sqlite3_exec(copy, "PRAGMA integrity_check; SELECT id, hex(value) FROM item",
                            hash_row, target, NULL);
    sqlite3_close(copy);
    return code;
}

static int run_step(connection *target, const char *step) {
    if (strcmp(step, "step") == 0) {
        return step_cursor(target);
    }
    if (strcmp(step, "reset") == 0 || strcmp(step, "close") == 0) {
        return sqlite3_reset(target->cursor);
    }
    return strcmp(step, "serialize") == 0
               ? read_serialized_copy(target)
               : sqlite3_exec(target->handle, step, hash_row, target, NULL);
}

// The result rises with each commit of target, and whenever SQLite discards its page cache.
static unsigned get_pager_version(connection *target) {
    unsigned version;
    sqlite3_file_control(target->handle, "main", SQLITE_FCNTL_DATA_VERSION, &version);
    return version;
}

static int observe_step(connection *target, const char *name, const char *step, char *observation) {
    if (target->handle == NULL) {
        target->handle = open_database(name, NULL);
        sqlite3_extended_result_codes(target->handle, true);
        sqlite3_wal_hook(target->handle, record_commit, target);
        expect_result(target->handle, "PRAGMA synchronous = OFF; SELECT * FROM sqlite_schema",
                      SQLITE_OK);
    }
    target->row_hash = target->hook_frame_count = 0;
    unsigned initial_version = get_pager_version(target);
    int code = run_step(target, step);
    snprintf(observation, TEXT_CAPACITY, "code %d, rows %x, %d frames, %u pager versions", code,
             target->row_hash, target->hook_frame_count,
             get_pager_version(target) - initial_version);
    if (strcmp(step, "close") == 0) {
        sqlite3_finalize(target->cursor);
        expect_equal("sqlite3_close", sqlite3_close(target->handle), SQLITE_OK);
        *target = (connection){0};
    }
    return code;
}

int main(int argument_count, char **arguments) {
    load_extension(arguments[1]);
    int seed = atoi(arguments[4]), stale_count = 0, commit_count = 0, max_frame_count = 0;
    srandom(seed + 1);
    char step[TEXT_CAPACITY], expected[TEXT_CAPACITY], actual[TEXT_CAPACITY];
    snprintf(step, sizeof step,
             "PRAGMA page_size = %d; PRAGMA auto_vacuum = %d; PRAGMA journal_mode = WAL; CREATE "
             "TABLE item(id INTEGER PRIMARY KEY, value)",
             (int[]){4096, 512, 4096, 65536}[seed % 4], seed / 4 % 2);
    static connection local[CONNECTION_COUNT], picket[CONNECTION_COUNT];
    for (int step_index = 0, index = 0; step_index < atoi(arguments[5]); step_index++) {
        stale_count +=
            observe_step(&local[index], arguments[2], step, expected) == SQLITE_BUSY_SNAPSHOT;
        observe_step(&picket[index], arguments[3], step, actual);
        if (strcmp(actual, expected) != 0) {
            fprintf(stderr, "step %d, %s on connection %d: got %s, expected %s\n", step_index, step,
                    index, actual, expected);
            return 1;
        }
        commit_count += local[index].hook_frame_count > 0;
        if (local[index].hook_frame_count > max_frame_count) {
            max_frame_count = local[index].hook_frame_count;
        }
        index = random() % 3 == 0 ? random() % CONNECTION_COUNT : index;
        do { // Periods without checkpoints let the WAL index grow by several regions.
            const char *format = steps[random() % (sizeof steps / sizeof *steps)];
            int first_number = random() % 200;
            snprintf(step, sizeof step, format, first_number, (int)(random() % 200));
        } while (step_index / 2000 % 2 == 1 && strstr(step, "checkpoint") != NULL);
    }
    printf("%d commits, %d stale snapshots, at most %d frames\n", commit_count, stale_count,
           max_frame_count);
    return commit_count == 0 || stale_count == 0;
}
