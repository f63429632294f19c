// The isolation of the Go runtime from the host process.
//
// The runtime reaches sigaction, pthread_create, mmap, malloc and free through the C library. The
// linker option --wrap in main.go redirects this library's calls of such a function to __wrap_NAME,
// and leaves the host's calls alone.
#ifndef PICKET_RUNTIME_H
#define PICKET_RUNTIME_H

#include <stdbool.h>

#pragma GCC visibility push(hidden)

// runtime.c
// Starts the Go runtime unless it has started. Returns NULL, or the reason for a failure.
const char *picket_start_runtime(void);
// Returns NULL, or the reason why picket_start_runtime would find too little address space.
const char *picket_check_address_space(void);

// fork.c
void picket_prepare_for_fork(void);

// signals.c
extern __thread bool picket_is_runtime_thread __attribute__((tls_model("initial-exec")));
void picket_isolate_thread(void);
void picket_install_fault_handler(void);

#pragma GCC visibility pop

#endif
