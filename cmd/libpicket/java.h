// Failed commits that sqlite-jdbc drops. java.c describes them.
#ifndef PICKET_JAVA_H
#define PICKET_JAVA_H

#include <stdbool.h>

#pragma GCC visibility push(hidden)

bool picket_is_java_host(void);

// The rollback hook. Its argument is its connection.
void picket_handle_java_rollback(void *connection);

#pragma GCC visibility pop

#endif
