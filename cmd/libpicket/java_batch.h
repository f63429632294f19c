// Ends the transaction of a failed batch in sqlite-jdbc. java_batch.c has the rule.
#ifndef PICKET_JAVA_BATCH_H
#define PICKET_JAVA_BATCH_H

#include "abi.h"

// Has an effect only within a native method of sqlite-jdbc, whose SQLite has slots.
void picket_wrap_java_batches(const abi_function *slots) __attribute__((visibility("hidden")));

#endif
