// Failed commits that Ruby's sqlite3 drops. ruby.c describes them.
#ifndef PICKET_RUBY_H
#define PICKET_RUBY_H

#include <stdbool.h>

#pragma GCC visibility push(hidden)

bool picket_is_ruby_host(void);

// Has no effect unless this thread runs Ruby, and that has loaded the connector.
void picket_wrap_ruby_methods(void);

// The rollback hook. Its argument is its connection.
void picket_handle_ruby_rollback(void *connection);

#pragma GCC visibility pop

#endif
