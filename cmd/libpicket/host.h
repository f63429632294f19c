// Calls into the host's runtime, which the extension does not link. It needs _GNU_SOURCE.
#ifndef PICKET_HOST_H
#define PICKET_HOST_H

#include <dlfcn.h>
#include <stddef.h>

#define COUNT(array) (sizeof(array) / sizeof *(array))

// name must be a constant, because each use caches the address.
#define FIND_HOST_SYMBOL(name)                                                                     \
    ({                                                                                             \
        static void *_Atomic cached_address;                                                       \
        cached_address != NULL ? cached_address : (cached_address = dlsym(RTLD_DEFAULT, name));    \
    })
#define CALL_HOST(result, name, parameters) ((result(*) parameters)FIND_HOST_SYMBOL(name))

#endif
