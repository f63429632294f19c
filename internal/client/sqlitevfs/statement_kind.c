// Recognizes the statements that control a transaction, by the rules of SQLite's tokenize.c and
// parse.y.
#define _GNU_SOURCE
#include "statement_kind.h"

#include <stdbool.h>
#include <string.h>

typedef struct {
    const char *start, *end; // They are equal at the end of the text.
} token;

static const char *skip_spaces(const char *sql) {
    for (;;) {
        sql += strspn(sql, " \t\n\v\f\r");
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

// No locale applies.
static char convert_to_upper(char byte) {
    return byte >= 'a' && byte <= 'z' ? byte - 'a' + 'A' : byte;
}

static bool is_identifier_byte(unsigned char byte) {
    return (convert_to_upper(byte) >= 'A' && convert_to_upper(byte) <= 'Z') ||
           (byte >= '0' && byte <= '9') || byte == '_' || byte == '$' || byte >= 0x80;
}

static bool is_quote(char byte) { return byte != '\0' && strchr("'\"`[", byte) != NULL; }

// Returns the first word, quoted name or other byte of sql.
static token read_token(const char *sql) {
    const char *start = skip_spaces(sql), *end = start;
    if (is_quote(*start)) {
        do { // Except in brackets, a doubled quote continues the name.
            end = strchrnul(end + 1, *start == '[' ? ']' : *start);
            end += *end != '\0';
        } while (*start != '[' && *end == *start);
    } else {
        while (is_identifier_byte(*end)) {
            end++;
        }
        end += end == start && *end != '\0';
    }
    return (token){start, end};
}

// SQLite skips empty statements.
static token read_first_token(const char *sql) {
    token first = read_token(sql);
    while (*first.start == ';') {
        first = read_token(first.end);
    }
    return first;
}

// keyword is in upper case.
static bool is_keyword(token word, const char *keyword) {
    while (word.start < word.end && convert_to_upper(*word.start) == *keyword) {
        word.start++;
        keyword++;
    }
    return word.start == word.end && *keyword == '\0';
}

// The clause of a ROLLBACK is [TRANSACTION [name]] [TO [SAVEPOINT] name]. TO is a reserved word.
static bool names_savepoint(const char *clause) {
    token word = read_token(clause);
    if (is_keyword(word, "TRANSACTION")) {
        word = read_token(word.end);
        if (*word.start != ';' && !is_keyword(word, "TO")) {
            word = read_token(word.end);
        }
    }
    return is_keyword(word, "TO");
}

picket_statement_kind picket_classify_statement(const char *sql) {
    static const struct {
        const char *keyword;
        picket_statement_kind kind;
    } prefixes[] = {
        {"SELECT", STATEMENT_SELECT},
        {"BEGIN", STATEMENT_BEGIN},
        {"COMMIT", STATEMENT_COMMIT},
        {"END", STATEMENT_COMMIT},
        {"ROLLBACK", STATEMENT_ROLLBACK},
        {"SAVEPOINT", STATEMENT_SAVEPOINT},
        {"RELEASE", STATEMENT_RELEASE},
        {"VACUUM", STATEMENT_VACUUM},
        {"", STATEMENT_EMPTY},
    };
    if (sql == NULL) {
        return STATEMENT_OTHER;
    }
    token first = read_first_token(sql);
    for (size_t index = 0; index < sizeof prefixes / sizeof *prefixes; index++) {
        if (is_keyword(first, prefixes[index].keyword)) {
            picket_statement_kind kind = prefixes[index].kind;
            return kind == STATEMENT_ROLLBACK && names_savepoint(first.end) ? STATEMENT_ROLLBACK_TO
                                                                            : kind;
        }
    }
    return STATEMENT_OTHER;
}

// SQLite accepts a name or a value in any kind of quotes.
static bool is_name(token word, const char *name) {
    return is_keyword(is_quote(*word.start) ? (token){word.start + 1, word.end - 1} : word, name);
}

bool picket_is_unqualified_normal_mode(const char *sql) {
    token first = read_first_token(sql != NULL ? sql : "");
    if (!is_keyword(first, "PRAGMA")) {
        return false;
    }
    token name = read_token(first.end), separator = read_token(name.end);
    return is_name(name, "LOCKING_MODE") && (*separator.start == '=' || *separator.start == '(') &&
           is_name(read_token(separator.end + (*separator.end == '=')), "NORMAL"); // Or "==".
}
