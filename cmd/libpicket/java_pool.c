// No transaction that SQL has begun passes to the next borrower of a HikariCP pool. The pool knows
// only those of setAutoCommit, and that borrower's writes would join any other.
//
// A return to the pool calls no native method. But each borrower has its own proxy of the
// connection, which is then closed, and the next one must prepare its statements anew.
//
// A program can also borrow its only connection for each statement. So the rule applies only if the
// borrower has run more than the BEGIN or SAVEPOINT.
#define _GNU_SOURCE
#include "java_pool.h"

#include <pthread.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <sys/queue.h>

#include "connection.h"
#include "connector.h"
#include "java.h"
#include "statement_kind.h"

// Only the user of a connection reads or removes its record.
typedef struct open_transaction {
    sqlite3 *connection;
    void *proxy; // A global reference. It is NULL unless the rule applies.
    bool has_work, has_searched_stack;
    LIST_ENTRY(open_transaction) link;
} open_transaction;

static LIST_HEAD(, open_transaction) transactions;
static _Atomic int transaction_count;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

static open_transaction *find_transaction(sqlite3 *connection) {
    if (transaction_count == 0) {
        return NULL;
    }
    pthread_mutex_lock(&mutex);
    open_transaction *transaction = LIST_FIRST(&transactions);
    while (transaction != NULL && transaction->connection != connection) {
        transaction = LIST_NEXT(transaction, link);
    }
    pthread_mutex_unlock(&mutex);
    return transaction;
}

static void release_proxy(open_transaction *transaction) {
    jni_interface environment = get_environment();
    if (environment != NULL && transaction->proxy != NULL) {
        CALL_JNI(void, DELETE_GLOBAL_REF_INDEX, void *)(environment, transaction->proxy);
    }
    transaction->proxy = NULL;
}

void picket_record_borrower_work(sqlite3 *connection) {
    open_transaction *transaction = find_transaction(connection);
    if (transaction != NULL) {
        transaction->has_work = true;
    }
}

void picket_forget_borrower(sqlite3 *connection) {
    open_transaction *transaction = find_transaction(connection);
    if (transaction == NULL) {
        return;
    }
    pthread_mutex_lock(&mutex);
    LIST_REMOVE(transaction, link);
    transaction_count--;
    pthread_mutex_unlock(&mutex);
    release_proxy(transaction);
    free(transaction);
}

// Returns the connection of the pool's statement that has called sqlite-jdbc, or NULL.
static void *find_proxy(jni_interface environment) {
    void *statement_class = find_class(environment, "java/sql/Statement");
    void *frames = get_frames(environment);
    for (int depth = 0; depth < get_length(environment, frames) && depth < MAX_JAVA_FRAME_COUNT;
         depth++) {
        void *frame = get_element(environment, frames, depth);
        if (is_frame_of(environment, frame, "com.zaxxer.hikari.pool.")) {
            void *locals = call_getter(environment, frame, "getLocals", "()[Ljava/lang/Object;");
            void *object = get_length(environment, locals) > 0 // It is NULL if it is dead.
                               ? get_element(environment, locals, 0)
                               : NULL;
            if (is_instance(environment, object, statement_class)) {
                return call_getter(environment, object, "getConnection", "()Ljava/sql/Connection;");
            }
        } else if (!is_frame_of(environment, frame, "org.sqlite.")) {
            break;
        }
    }
    return NULL;
}

static void *create_proxy_reference(void) {
    jni_interface environment = get_environment();
    if (environment == NULL || has_exception(environment)) {
        return NULL;
    }
    void *reference = NULL;
    if (CALL_JNI(int, PUSH_LOCAL_FRAME_INDEX, int)(environment, LOCAL_REFERENCE_CAPACITY) == 0) {
        void *proxy = find_proxy(environment);
        reference = proxy != NULL
                        ? CALL_JNI(void *, NEW_GLOBAL_REF_INDEX, void *)(environment, proxy)
                        : NULL;
        CALL_JNI(void *, POP_LOCAL_FRAME_INDEX, void *)(environment, NULL);
    }
    clear_exception(environment);
    return reference;
}

// Returns NULL without memory.
static open_transaction *add_transaction(sqlite3 *connection) {
    open_transaction *transaction = malloc(sizeof *transaction);
    if (transaction != NULL) {
        *transaction = (open_transaction){.connection = connection};
        pthread_mutex_lock(&mutex);
        LIST_INSERT_HEAD(&transactions, transaction, link);
        transaction_count++;
        pthread_mutex_unlock(&mutex);
    }
    return transaction;
}

// A search of the stack is slow, so the connector's own transactions get none. They begin with one
// of these texts, outside sqlite3_exec. If the program has used such a text in autocommit mode,
// the connector's own "begin;" follows it, and fails.
static bool shows_program_transaction(const char *sql, bool is_first_statement) {
    if (!is_first_statement) {
        return strcmp(sql, "begin;") == 0;
    }
    bool is_in_batch = picket_swap_thread_flag(false);
    picket_swap_thread_flag(is_in_batch);
    return is_in_batch || (strcmp(sql, "begin;") != 0 && strcmp(sql, "begin immediate;") != 0 &&
                           strcmp(sql, "begin exclusive;") != 0);
}

void picket_record_borrower(const abi_function *slots, void *statement) {
    abi_routines sqlite = {ABI_ROUTINES(LOAD_FIELD)};
    sqlite3 *connection = picket_get_connection(slots, statement);
    const char *sql = sqlite.sql(statement);
    if (sqlite.get_autocommit(connection)) {
        picket_forget_borrower(connection);
        return;
    }
    open_transaction *transaction = find_transaction(connection);
    bool is_first_statement = transaction == NULL;
    if (is_first_statement && picket_has_database(connection, slots)) {
        transaction = add_transaction(connection);
    }
    if (transaction == NULL || sql == NULL) {
        return;
    }
    picket_statement_kind kind = picket_classify_statement(sql);
    transaction->has_work |= kind != STATEMENT_BEGIN && kind != STATEMENT_SAVEPOINT;
    if (!transaction->has_searched_stack && shows_program_transaction(sql, is_first_statement)) {
        transaction->has_searched_stack = true;
        transaction->proxy = picket_has_java_transaction() ? NULL : create_proxy_reference();
    }
}

bool picket_check_borrower(jni_interface environment, sqlite3 *connection,
                           const abi_function *slots) {
    open_transaction *transaction = find_transaction(connection);
    if (transaction == NULL ||
        !call_predicate(environment, transaction->proxy, "isClosed", "()Z", NULL)) {
        return !has_exception(environment);
    }
    if (!transaction->has_work) {
        release_proxy(transaction);
    } else if (picket_end_abandoned_transaction(connection, slots)) {
        picket_forget_borrower(connection);
    } else {
        throw_sql_exception(environment, "the rollback of an earlier borrower's transaction "
                                         "has failed, expected a new connection");
    }
    return !has_exception(environment);
}
