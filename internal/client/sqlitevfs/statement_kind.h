#ifndef PICKET_STATEMENT_KIND_H
#define PICKET_STATEMENT_KIND_H

#include <stdbool.h>

typedef enum {
    STATEMENT_OTHER,
    STATEMENT_EMPTY,  // It has only spaces, comments and semicolons.
    STATEMENT_SELECT, // It starts with that keyword.
    STATEMENT_BEGIN,
    STATEMENT_COMMIT,
    STATEMENT_ROLLBACK,
    STATEMENT_SAVEPOINT,
    STATEMENT_RELEASE,
    STATEMENT_ROLLBACK_TO,
    STATEMENT_VACUUM, // It runs in a transaction of its own.
} picket_statement_kind;

// Classifies the first statement of sql, which may be NULL. It is exact for a valid statement.
picket_statement_kind picket_classify_statement(const char *sql)
    __attribute__((visibility("hidden")));

// Reports whether the valid statement sql is PRAGMA locking_mode=NORMAL, without a schema.
bool picket_is_unqualified_normal_mode(const char *sql) __attribute__((visibility("hidden")));

#endif
