// Calls into the host's runtime, which the extension does not link. It needs _GNU_SOURCE.
#ifndef PICKET_HOST_H
#define PICKET_HOST_H

#include <dlfcn.h>
#include <stddef.h>

#define COUNT(array) (sizeof(array) / sizeof *(array))
#define CALL_HOST(result, name, parameters) ((result(*) parameters)dlsym(RTLD_DEFAULT, name))

#endif
