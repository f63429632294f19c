// Recognizes the statements that control a transaction.
#define _GNU_SOURCE
#include "statement_kind.h"

#include <stdbool.h>
#include <string.h>

static const char *skip_separators(const char *sql) {
    for (;;) {
        sql += strspn(sql, " \t\n\v\f\r;");
        if (strncmp(sql, "\xef\xbb\xbf", 3) == 0) { // A byte order mark.
            sql += 3;
        } else if (strncmp(sql, "--", 2) == 0) {
            sql = strchrnul(sql, '\n');
        } else if (strncmp(sql, "/*", 2) == 0) {
            const char *end = strstr(sql + 2, "*/");
            sql = end != NULL ? end + 2 : strchr(sql, '\0');
        } else {
            return sql;
        }
    }
}

// Returns the text after keyword, or NULL. keyword is in upper case. No locale applies.
static const char *skip_keyword(const char *sql, const char *keyword) {
    for (sql = skip_separators(sql); *keyword != '\0'; sql++, keyword++) {
        if (*sql != *keyword && *sql != *keyword - 'A' + 'a') {
            return NULL;
        }
    }
    return sql;
}

static bool names_savepoint(const char *clause) {
    const char *tail = skip_keyword(clause, "TRANSACTION");
    return skip_keyword(tail != NULL ? tail : clause, "TO") != NULL;
}

picket_statement_kind picket_classify_statement(const char *sql) {
    static const struct {
        const char *keyword;
        picket_statement_kind kind;
    } prefixes[] = {
        {"BEGIN", STATEMENT_BEGIN},         {"COMMIT", STATEMENT_COMMIT},
        {"END", STATEMENT_COMMIT},          {"ROLLBACK", STATEMENT_ROLLBACK},
        {"SAVEPOINT", STATEMENT_SAVEPOINT}, {"RELEASE", STATEMENT_RELEASE},
        {"VACUUM", STATEMENT_VACUUM},
    };
    for (size_t index = 0; sql != NULL && index < sizeof prefixes / sizeof *prefixes; index++) {
        const char *tail = skip_keyword(sql, prefixes[index].keyword);
        if (tail != NULL) {
            picket_statement_kind kind = prefixes[index].kind;
            return kind == STATEMENT_ROLLBACK && names_savepoint(tail) ? STATEMENT_ROLLBACK_TO
                                                                       : kind;
        }
    }
    return STATEMENT_OTHER;
}

// SQLite accepts a name or a value in any kind of quotes.
static const char *skip_word(const char *sql, const char *word) {
    static const char quotes[] = "'\"`[]";
    sql = skip_separators(sql);
    sql = skip_keyword(sql + strspn(sql, quotes), word);
    return sql == NULL ? NULL : skip_separators(sql + strspn(sql, quotes));
}

bool picket_is_unqualified_normal_mode(const char *sql) {
    const char *name = sql != NULL ? skip_keyword(sql, "PRAGMA") : NULL;
    const char *separator = name != NULL ? skip_word(name, "LOCKING_MODE") : NULL;
    size_t length = separator != NULL ? strspn(separator, "=(") : 0;
    const char *end = length > 0 ? skip_word(separator + length, "NORMAL") : NULL;
    return end != NULL && (*end == '\0' || *end == ')');
}
