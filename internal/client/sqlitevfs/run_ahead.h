// The state of run_ahead.c for one connection. Its zero value is ready.
#ifndef PICKET_RUN_AHEAD_H
#define PICKET_RUN_AHEAD_H

#include <stdbool.h>
#include <stdint.h>

#include "abi.h"

enum { SHAPE_SLOT_COUNT = 64 };

typedef struct {
    // The statements that searches have visited, minus those that misses have paid for.
    int search_debt;
    // These identify the execution that has missed last. statement may be finalized, so only
    // compare it.
    const sqlite3_stmt *statement;
    uint32_t text_hash;
    int run_count, step_count, miss_count;
    // The number of further transactions that may need a pass before their lock.
    int contended_count;
    uint32_t writer_grant_count;
    bool has_run_before_lock; // Until the end of the write lock, so that a retry needs no pass.
    struct {
        uint16_t tag, skip_count : 15, is_oversized : 1;
    } shapes[SHAPE_SLOT_COUNT];
} picket_run_ahead;

#endif
