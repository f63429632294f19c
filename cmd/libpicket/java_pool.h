// Ends the transactions that a borrower of HikariCP leaves open. java_pool.c has the rule.
#ifndef PICKET_JAVA_POOL_H
#define PICKET_JAVA_POOL_H

#include <stdbool.h>

#include "abi.h"
#include "jni_calls.h"

#pragma GCC visibility push(hidden)

// Follows each statement. It records the borrower that has begun the open transaction. The
// flag of picket_swap_thread_flag says that the statement is part of a batch.
void picket_record_borrower(const abi_function *slots, void *statement);

// Follows a failed call, whose statement may not have started.
void picket_record_borrower_work(sqlite3 *connection);

// Follows the end of a transaction, and the open of connection.
void picket_forget_borrower(sqlite3 *connection);

// Precedes a preparation. It rolls back the transaction of a borrower that has returned connection,
// and returns false with an exception if that fails.
bool picket_check_borrower(jni_interface environment, sqlite3 *connection,
                           const abi_function *slots);

#pragma GCC visibility pop

#endif
