// Ends the transactions that a PHP request leaves open. php_request.c has the rule.
#ifndef PICKET_PHP_REQUEST_H
#define PICKET_PHP_REQUEST_H

#include "abi.h"

// Applies that rule to connection, which belongs to this thread, until its close.
void picket_watch_php_requests(sqlite3 *connection, const abi_function *slots)
    __attribute__((visibility("hidden")));

#endif
