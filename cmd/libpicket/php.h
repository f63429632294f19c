// Errors that PHP's PDO drops. php.c describes them.
#ifndef PICKET_PHP_H
#define PICKET_PHP_H

#include <stdbool.h>

#include "abi.h"

#pragma GCC visibility push(hidden)

// Reports whether the host is PHP 8 or later, with PDO.
bool picket_is_php_host(void);

// Makes PDO throw the errors of connection that it drops. The caller is within a function of PHP.
void picket_watch_php_connection(sqlite3 *connection, const abi_function *slots);

#pragma GCC visibility pop

#endif
