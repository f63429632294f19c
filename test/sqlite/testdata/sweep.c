// Fails the first, second, ... call of a volume, write of a journal or temporary file, or
// allocation of SQLite during several scripts. After each, exactly the commits that SQLite has
// reported must be stored. The extension has the patches of sweep_test.go. Usage: sweep
// EXTENSION_PATH DATABASE SETTINGS full|io|file|memory STRIDE
#include <sqlite3.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

// Every row has the database's version, in two columns. The row length depends on it.
#define INCREMENT                                                                                  \
    "UPDATE item SET version = version + 1, text = printf('%*d', 800 + version % 3 * 1600, "       \
    "version + 1)"
#define DAMAGE "UPDATE item SET version = id, text = zeroblob(6000)"
#define VIOLATE "UPDATE item SET text = zeroblob(3600), version = nullif(id, 20)"
#define FILL_SCRATCH "REPLACE INTO scratch SELECT id, zeroblob(3000 + version % 2) FROM item"
#define VERSION_QUERY                                                                              \
    "SELECT iif(count(*) = 20 AND min(version) = max(version) AND min(version = 0 + text),"        \
    "min(version), -1) FROM item"

enum { JOURNAL_HEADER_SIZE = 28 };
enum { MAX_STEP_COUNT = 9, REOPEN_INTERVAL = 5, ROW_LENGTH_COUNT = 3, UNLIMITED = 1 << 30 };

// A step is SQL, or the name of a function of run_step.
static const char *const scripts[][MAX_STEP_COUNT] = {
    {INCREMENT},
    {"BEGIN", INCREMENT, VIOLATE, "cacheflush", INCREMENT, "COMMIT"},
    {"BEGIN", INCREMENT, "SAVEPOINT inner", DAMAGE, "ROLLBACK TO inner", INCREMENT, "COMMIT"},
    {"BEGIN", DAMAGE, "cacheflush", "ROLLBACK", INCREMENT},
    {INCREMENT, "PRAGMA wal_checkpoint", INCREMENT},
    {"PRAGMA page_size=1024", "VACUUM", "PRAGMA page_size=4096", "VACUUM"},
    {"backup"},
    {"BEGIN IMMEDIATE", INCREMENT, FILL_SCRATCH, "COMMIT"},
};

static const char *database_name, *settings, *failure_kind;
static sqlite3 *connection, *reader, *remote_reader, *backup_source;
static sqlite3_mem_methods allocator;
static sqlite3_io_methods journal_methods, failing_methods;
static int (*open_picket_file)(sqlite3_vfs *, const char *, sqlite3_file *, int, int *);
static bool fails_allocations, fails_files;
static int successes_left = UNLIMITED, failures_left, trial_count;
static char trial[100];

static void require(bool condition, const char *description) {
    if (!condition) {
        fprintf(stderr, "%s: expected %s (%s)\n", trial, description, sqlite3_errmsg(connection));
        exit(1);
    }
}

static bool is_failure_due(void) { return successes_left-- <= 0 && failures_left-- > 0; }

static void *allocate(int size) { return is_failure_due() ? NULL : allocator.xMalloc(size); }

static void *reallocate(void *memory, int size) {
    return is_failure_due() ? NULL : allocator.xRealloc(memory, size);
}

static int write_file(sqlite3_file *file, const void *data, int size, sqlite3_int64 offset) {
    // The zeroing of a journal's header needs no space.
    return size != JOURNAL_HEADER_SIZE && is_failure_due()
               ? SQLITE_FULL
               : journal_methods.xWrite(file, data, size, offset);
}

static int open_file(sqlite3_vfs *vfs, const char *name, sqlite3_file *file, int flags,
                     int *out_flags) {
    int code = open_picket_file(vfs, name, file, flags, out_flags);
    if (code == SQLITE_OK && (name == NULL || flags & SQLITE_OPEN_MAIN_JOURNAL)) {
        journal_methods = failing_methods = *file->pMethods;
        failing_methods.xWrite = write_file;
        file->pMethods = &failing_methods;
    }
    return code;
}

// Returns the first value of statement, or -2 after an error.
static int query_integer(sqlite3 *target, const char *statement) {
    sqlite3_stmt *query;
    sqlite3_prepare_v2(target, statement, -1, &query, NULL);
    int value = sqlite3_step(query) == SQLITE_ROW ? sqlite3_column_int(query, 0) : -2;
    sqlite3_finalize(query);
    return value;
}

// Lets success_count calls pass and fails the next failure_count. Returns whether the previous
// setting has failed a call.
static bool arm_failures(int success_count, int failure_count) {
    if (fails_allocations || fails_files) {
        bool has_failed = successes_left < 0;
        successes_left = success_count, failures_left = failure_count;
        return has_failed;
    }
    char name[50], *arguments[4] = {NULL, name};
    snprintf(name, sizeof name, "picket_fail %s %d %d", failure_kind, success_count, failure_count);
    sqlite3_file_control(connection, "main", SQLITE_FCNTL_PRAGMA, arguments);
    bool has_failed = strcmp(arguments[0], "true") == 0;
    sqlite3_free(arguments[0]);
    return has_failed;
}

static sqlite3 *open_database(int flags) {
    sqlite3 *result;
    sqlite3_open_v2(database_name, &result, flags | SQLITE_OPEN_URI, "picket");
    sqlite3_exec(result, "PRAGMA cache_size=5", NULL, NULL, NULL);
    return result;
}

// With attachments, BEGIN IMMEDIATE makes SQLite use a super-journal unless main is in WAL mode.
static void create_scratch_table(void) {
    char *statements = sqlite3_mprintf(
        strstr(settings, "with attachments") == NULL
            ? "CREATE TEMP TABLE scratch(id INTEGER PRIMARY KEY, value); PRAGMA temp.cache_size=5"
            : "ATTACH '' AS private; PRAGMA private.cache_size=5;"
              "CREATE TABLE private.scratch(id INTEGER PRIMARY KEY, value);"
              "ATTACH 'file:%q-wal?vfs=picket' AS wal; PRAGMA wal.journal_mode=WAL;"
              "ATTACH 'file:%q-other?vfs=picket' AS other; PRAGMA other.user_version=1",
        database_name, database_name);
    require(sqlite3_exec(connection, statements, NULL, NULL, NULL) == SQLITE_OK, "a scratch table");
    sqlite3_free(statements);
}

static void reopen_database(void) {
    sqlite3_close(connection);
    sqlite3_close(reader);
    connection = open_database(SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE);
    require(sqlite3_exec(connection, settings, NULL, NULL, NULL) == SQLITE_OK, "valid settings");
    create_scratch_table();
    reader = strstr(settings, "with a reader") ? open_database(SQLITE_OPEN_READWRITE) : NULL;
}

static int get_lsn(void) {
    char *arguments[4] = {NULL, "picket_status"};
    sqlite3_file_control(connection, "main", SQLITE_FCNTL_PRAGMA, arguments);
    const char *field = strstr(arguments[0], "\"lsn\":");
    require(field != NULL, "an LSN");
    int lsn = atoi(strchr(field, ':') + 1);
    sqlite3_free(arguments[0]);
    return lsn;
}

static int copy_database(sqlite3 *destination, sqlite3 *source) {
    sqlite3_backup *backup = sqlite3_backup_init(destination, "main", source, "main");
    if (backup == NULL) {
        return sqlite3_errcode(destination);
    }
    while (sqlite3_backup_step(backup, 10) == SQLITE_OK) {
    }
    return sqlite3_backup_finish(backup) & 0xff;
}

// The next version has another page size, unless WAL mode forbids that.
static void prepare_backup(void) {
    char statements[300];
    int page_size = query_integer(connection, "PRAGMA page_size");
    snprintf(statements, sizeof statements, "%s; PRAGMA page_size=%d; VACUUM", INCREMENT,
             strstr(settings, "WAL") ? page_size : 1024 + 4096 - page_size);
    sqlite3_close(backup_source);
    sqlite3_open("", &backup_source);
    require(copy_database(backup_source, connection) == SQLITE_OK &&
                sqlite3_exec(backup_source, statements, NULL, NULL, NULL) == SQLITE_OK,
            "a source for the backup");
}

static int run_step(const char *step) {
    if (strcmp(step, "cacheflush") == 0) {
        return sqlite3_db_cacheflush(connection) & 0xff;
    }
    return strcmp(step, "backup") == 0 ? copy_database(connection, backup_source)
                                       : sqlite3_exec(connection, step, NULL, NULL, NULL);
}

// Runs script as an application that continues for as long as its transaction lasts. It returns the
// number of increments whose commit has succeeded, and sets *has_commit if any has.
static int run_script(const char *const *script, bool *has_commit) {
    int committed_count = 0, pending_count = 0;
    for (const char *const *step = script; *step != NULL; step++) {
        bool is_increment = strcmp(*step, INCREMENT) == 0 || strcmp(*step, "backup") == 0;
        if (run_step(*step) == SQLITE_OK) {
            pending_count = strcmp(*step, "ROLLBACK") == 0 ? 0 : pending_count + is_increment;
            if (sqlite3_get_autocommit(connection)) {
                *has_commit |= strcmp(*step, "ROLLBACK") != 0;
                committed_count += pending_count;
                pending_count = 0;
            }
        } else if (sqlite3_get_autocommit(connection) || strstr(*step, "SAVEPOINT") ||
                   strstr(*step, "ROLLBACK")) {
            break;
        }
    }
    return committed_count;
}

// Returns the version, which must be the same in SQLite's cache and in the volume.
static int check_database(void) {
    int cached_version = query_integer(connection, VERSION_QUERY);
    sqlite3_db_release_memory(connection);
    require(
        query_integer(connection, "SELECT integrity_check = 'ok' FROM pragma_integrity_check") == 1,
        "integrity");
    require(query_integer(connection, VERSION_QUERY) == cached_version, "a current cache");
    require(query_integer(remote_reader, VERSION_QUERY) == cached_version, "the same for mode=ro");
    return cached_version;
}

// Returns whether a call failed.
static bool run_trial(const char *const *script, int success_count, int failure_count) {
    if (strcmp(script[0], "backup") == 0) {
        prepare_backup();
    }
    int previous_version = query_integer(connection, VERSION_QUERY), previous_lsn = get_lsn();
    if (reader != NULL) {
        sqlite3_exec(reader, "BEGIN; SELECT * FROM sqlite_schema", NULL, NULL, NULL);
    }
    arm_failures(success_count, failure_count);
    bool has_commit = false;
    int version = previous_version + run_script(script, &has_commit);
    bool has_failed = arm_failures(UNLIMITED, 0);
    sqlite3_exec(connection, "ROLLBACK", NULL, NULL, NULL);
    if (reader != NULL) {
        require(query_integer(reader, VERSION_QUERY) == previous_version, "the reader's snapshot");
        sqlite3_exec(reader, "ROLLBACK", NULL, NULL, NULL);
    }
    int actual_version = check_database();
    require(actual_version == version, "exactly the committed transactions");
    require(has_commit || get_lsn() == previous_lsn, "no commit that another has undone");
    if (++trial_count % REOPEN_INTERVAL == 0) {
        reopen_database();
        require(check_database() == actual_version, "the same version after a reopen");
    }
    return has_failed;
}

// The number of calls depends on the row length, so the sweep ends after a success with each. It
// returns the last number of calls after which one failed.
static int sweep_script(int index, int failure_count, int first_count, int stride) {
    int last_count = 0;
    for (int success_count = first_count, clean_count = 0; clean_count < ROW_LENGTH_COUNT;
         success_count += stride) {
        snprintf(trial, sizeof trial, "script %d, %d failures after %d calls", index, failure_count,
                 success_count);
        clean_count = run_trial(scripts[index], success_count, failure_count) ? 0 : clean_count + 1;
        last_count = clean_count == 0 ? success_count : last_count;
        // Without a journal file, some scripts write to no file.
        require(success_count > 0 || clean_count == 0 ||
                    (fails_files && !strstr(scripts[index][0], "IMMEDIATE")),
                "an injected failure");
    }
    return last_count;
}

int main(int argument_count, char **arguments) {
    database_name = arguments[2], settings = arguments[3], failure_kind = arguments[4];
    fails_allocations = strcmp(failure_kind, "memory") == 0;
    fails_files = strcmp(failure_kind, "file") == 0;
    int stride = atoi(arguments[5]);
    sqlite3_config(SQLITE_CONFIG_GETMALLOC, &allocator);
    sqlite3_mem_methods failing_allocator = allocator;
    failing_allocator.xMalloc = allocate;
    failing_allocator.xRealloc = reallocate;
    sqlite3_config(SQLITE_CONFIG_MALLOC, fails_allocations ? &failing_allocator : &allocator);
    sqlite3_config(SQLITE_CONFIG_LOOKASIDE, 0, 0);
    sqlite3_open(":memory:", &connection);
    sqlite3_enable_load_extension(connection, 1);
    require(sqlite3_load_extension(connection, arguments[1], NULL, NULL) == SQLITE_OK, "a load");
    if (fails_files) {
        sqlite3_vfs *vfs = sqlite3_vfs_find("picket");
        open_picket_file = vfs->xOpen;
        vfs->xOpen = open_file;
    }
    reopen_database();
    require(run_step("CREATE TABLE item(id INTEGER PRIMARY KEY, version NOT NULL, text);"
                     "WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series "
                     "LIMIT 20) INSERT INTO item SELECT i, 0, '0' FROM series") == SQLITE_OK,
            "a table");
    remote_reader = open_database(SQLITE_OPEN_READONLY);
    for (size_t index = 0; index < sizeof scripts / sizeof *scripts; index++) {
        int last_count = sweep_script(index, 1, 0, stride);
        // The last calls of a transaction surround its commit point, so none of them is skipped.
        if (stride > 1 && strstr(scripts[index][0], "BEGIN")) {
            sweep_script(index, 1, last_count > stride / 2 ? last_count - stride / 2 : 0, 1);
        }
        sweep_script(index, UNLIMITED, 0, stride);
    }
    printf("%d trials\n", trial_count);
    return 0;
}
