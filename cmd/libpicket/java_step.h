#ifndef PICKET_JAVA_STEP_H
#define PICKET_JAVA_STEP_H

#include "abi.h"

// Has an effect only within a native method of sqlite-jdbc, whose SQLite has slots.
void picket_wrap_java_step(const abi_function *slots) __attribute__((visibility("hidden")));

#endif
