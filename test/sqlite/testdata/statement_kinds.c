// Compares the classifier of the VFS with SQLite's parser, on random statements, and prints how
// many valid ones each kind has had. The authorizer tells what SQLite has parsed. Usage:
// statement_kinds
#include "../../../internal/client/sqlitevfs/statement_kind.c"

#include <sqlite3.h>
#include <stdio.h>
#include <stdlib.h>

enum { TEXT_COUNT = 200000, TEXT_CAPACITY = 1024, KIND_COUNT = STATEMENT_VACUUM + 1 };

#define CHOOSE(array) array[random() % (sizeof(array) / sizeof *(array))]

// A word that ends with ? is optional, and # stands for a name.
static const char *const rules[] = {
    "BEGIN IMMEDIATE? TRANSACTION? #?",
    "COMMIT TRANSACTION? #?",
    "END TRANSACTION? #?",
    "ROLLBACK TRANSACTION? #? TO? SAVEPOINT? #?",
    "ROLLBACK TRANSACTION # ;? TO #",
    "SAVEPOINT #",
    "RELEASE SAVEPOINT? #",
    "VACUUM main?",
    "SELECT 1 AS #",
    "WITH # AS (VALUES(1)) DELETE FROM item",
    "CREATE TRIGGER # AFTER DELETE ON item BEGIN DELETE FROM item ; END",
    "PRAGMA main.? # =? =? #?",
    "PRAGMA main.? locking_mode = =? #",
    "PRAGMA # ( # )",
    ";?",
};
static const char *const names[] = {
    "a",
    "today",
    "to_",
    "to$",
    "to1",
    "to\xc3\xa9",
    "TO",
    "\"to\"",
    "'to'",
    "[to]",
    "`to`",
    "\"a\"\" TO b\"",
    "'a'' TO b'",
    "`a`` TO b`",
    "[a\" TO b]",
    "\"/*\"",
    "'--'",
    "';'",
    "\"\"",
    "savepoint",
    "rollback",
    "begin",
    "end",
    "left",
    "indexed",
    "transactions",
    "normal",
    "'normal'",
    "[normal]",
    "normally",
    "\"normal \"",
    "exclusive",
    "locking_mode",
    "\"locking_mode\"",
    "locking_modes",
};
static const char *const spaces[] = {
    " ",    " ",    " ",    " ",         " ",        "",          "\n",
    "\t\v", "\f\r", "/**/", "/*/ TO */", "/* ; **/", "-- TO a\n", " \xef\xbb\xbf",
};
static const char *const prefixes[] = {
    "", "", "", "", ";", "; ;", "\xef\xbb\xbf", "EXPLAIN ", "EXPLAIN QUERY PLAN "};
static const char *const suffixes[] = {"",        "",       ";", "; TO a", ";ROLLBACK TO a",
                                       "-- TO a", "/* TO a"};

static void generate_text(char *text) {
    char rule[TEXT_CAPACITY];
    strcat(strcpy(text, CHOOSE(prefixes)), CHOOSE(spaces));
    for (char *word = strtok(strcpy(rule, CHOOSE(rules)), " "); word; word = strtok(NULL, " ")) {
        if (strchr(word, '?') == NULL || random() % 2 == 0) {
            word[strcspn(word, "?")] = '\0';
            strcat(strcat(text, word[0] == '#' ? CHOOSE(names) : word), CHOOSE(spaces));
        }
    }
    for (char *byte = strcat(text, CHOOSE(suffixes)); *byte != '\0'; byte++) {
        *byte ^= (*byte | 0x20) >= 'a' && (*byte | 0x20) <= 'z' && random() % 2 == 0 ? 0x20 : 0;
    }
}

typedef struct {
    int action_count;
    picket_statement_kind kind;
    bool is_normal_mode;
} parse_result;

static int record_action(void *argument, int action, const char *first, const char *second,
                         const char *schema, const char *trigger) {
    parse_result *result = argument;
    if (result->action_count++ > 0) {
        return SQLITE_OK;
    }
    if (action == SQLITE_TRANSACTION) {
        result->kind = first[0] == 'B'   ? STATEMENT_BEGIN
                       : first[0] == 'C' ? STATEMENT_COMMIT
                                         : STATEMENT_ROLLBACK;
    } else if (action == SQLITE_SAVEPOINT) {
        result->kind = first[0] == 'B'   ? STATEMENT_SAVEPOINT
                       : first[1] == 'E' ? STATEMENT_RELEASE
                                         : STATEMENT_ROLLBACK_TO;
    } else if (action == SQLITE_SELECT) {
        result->kind = STATEMENT_SELECT;
    } else if (action == SQLITE_PRAGMA) {
        result->is_normal_mode = schema == NULL && sqlite3_stricmp(first, "locking_mode") == 0 &&
                                 second != NULL && sqlite3_stricmp(second, "normal") == 0;
    }
    return SQLITE_OK;
}

int main(void) {
    sqlite3 *connection;
    sqlite3_open(":memory:", &connection);
    sqlite3_exec(connection, "CREATE TABLE item(value)", NULL, NULL, NULL);
    parse_result expected;
    sqlite3_set_authorizer(connection, record_action, &expected);
    int counts[KIND_COUNT + 1] = {0}; // The last is for the normal mode.
    for (int index = 0; index < TEXT_COUNT; index++) {
        char text[TEXT_CAPACITY];
        generate_text(text);
        expected = (parse_result){0};
        sqlite3_stmt *statement;
        if (sqlite3_prepare_v2(connection, text, -1, &statement, NULL) != SQLITE_OK) {
            continue;
        }
        if (statement == NULL || sqlite3_stmt_isexplain(statement)) {
            expected =
                (parse_result){.kind = statement == NULL ? STATEMENT_EMPTY : STATEMENT_OTHER};
        } else if (expected.action_count == 0) { // Only this statement has no action.
            expected.kind = STATEMENT_VACUUM;
        }
        if (picket_classify_statement(text) != expected.kind ||
            picket_is_unqualified_normal_mode(text) != expected.is_normal_mode) {
            fprintf(stderr, "<%s> has kind %d, expected %d and normal mode %d\n", text,
                    picket_classify_statement(text), expected.kind, expected.is_normal_mode);
            return 1;
        }
        counts[expected.kind]++;
        counts[KIND_COUNT] += expected.is_normal_mode;
        sqlite3_finalize(statement);
    }
    for (int index = 0; index <= KIND_COUNT; index++) {
        printf("%d\n", counts[index]);
    }
    return 0;
}
