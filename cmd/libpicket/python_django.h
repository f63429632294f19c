// Ends the transactions that a Django request leaves open. python_django.c has the rule.
#ifndef PICKET_PYTHON_DJANGO_H
#define PICKET_PYTHON_DJANGO_H

#include <stdbool.h>

// Precedes sql, which is NULL for a script, and records the request if sql can begin a transaction
// on connection. It needs the GIL, and returns false with an exception.
bool picket_record_django_owner(void *connection, const char *sql)
    __attribute__((visibility("hidden")));

#endif
