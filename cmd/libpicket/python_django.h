// Ends the transactions that a Django request leaves open. python_django.c has the rule.
#ifndef PICKET_PYTHON_DJANGO_H
#define PICKET_PYTHON_DJANGO_H

// Precedes sql, which is NULL for a script. It needs the GIL, and sets no exception.
void picket_watch_django_requests(const char *sql) __attribute__((visibility("hidden")));

#endif
