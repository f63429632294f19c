// Turns a call of the glue into a request for a transport, and reports that request's errors.
#include <stdlib.h>
#include <string.h>

#include "agent.h"
#include "failure.h"
#include "register.h"

_Atomic unsigned long picket_failure_count;
void (*_Atomic picket_notify_read_failure)(void);

// The process's most recent error, if that concerns the agent. A thread owns what it swaps out.
static char *agent_error;

static char *swap_agent_error(char *text) {
    return __atomic_exchange_n(&agent_error, text, __ATOMIC_SEQ_CST);
}

static bool is_needed_for_read(const picket_call *call) {
    switch (call->operation) {
    case OP_READ:
    case OP_READ_WAL:
    case OP_COUNT_FRAMES:
    case OP_GET_SIZE:
    case OP_START_TRANSACTION:
    case OP_CHECK_HANDOVER:
    case OP_INVALIDATE_CACHE:
    case OP_OPEN_WAL:
        return true;
    default:
        return false;
    }
}

static void report_error(picket_vfs *vfs, int code, const char *parts, int size) {
    picket_set_thread_error(parts, size);
    free(swap_agent_error(NULL));
    for (const char *text = parts; vfs != NULL && text < parts + size; text += strlen(text) + 1) {
        picket_log(vfs, code, text);
    }
}

// Each part ends in a NUL, which size includes.
void picket_report_agent_error(picket_vfs *vfs, int code, const char *parts, int size) {
    report_error(vfs, code, parts, size);
    const char *text = picket_get_thread_error();
    if (text != NULL && picket_are_calls_direct()) {
        (void)CALL_ENGINE(NULL, OP_SET_LAST_ERROR, .payload = text, .size = strlen(text));
    } else if (text != NULL) {
        free(swap_agent_error(strdup(text)));
    }
}

int picket_call_engine(picket_vfs *vfs, const picket_call *call) {
    if (picket_is_forked(vfs) || (call->channel == NULL && picket_lacks_runtime(vfs))) {
        return ABI_IOERR;
    }
    const char *failure = call->channel != NULL ? NULL : picket_prepare_handoff();
    if (failure != NULL) {
        report_error(vfs, ABI_IOERR, failure, strlen(failure) + 1);
        return ABI_IOERR;
    }
    picket_request request; // An initializer would clear the log.
    request.message = (picket_message){call->operation, call->handle, call->argument, call->size,
                                       call->offset,    call->frame,  .result = 0};
    request.payload = call->payload;
    request.queue = call->queue;
    request.queue_capacity = call->queue_capacity;
    request.log_size = 0;
    if (call->channel != NULL) {
        picket_start_agent_request(call->channel, &request);
        picket_finish_agent_request(call->channel, &request);
    } else {
        picket_run_request(&request, call);
    }
    if (request.code == ABI_OK && call->result != NULL) {
        *call->result = request.message.result;
    }
    if (request.code == ABI_OK && call->memory != NULL) {
        *call->memory = request.memory;
    }
    if (vfs != NULL && request.log_size > 0) {
        (call->channel != NULL ? picket_report_agent_error
                               : report_error)(vfs, request.code, request.log, request.log_size);
        if (call->cause != NULL && picket_get_thread_error() != NULL) {
            free(*call->cause);
            *call->cause = strdup(picket_get_thread_error());
        }
    }
    if ((request.code & 0xff) == ABI_IOERR && request.code != ABI_IOERR_SHORT_READ &&
        is_needed_for_read(call)) {
        picket_failure_count++;
        if (picket_notify_read_failure != NULL) {
            picket_notify_read_failure();
        }
    }
    return request.code;
}

void picket_close_databases(void) { CALL_ENGINE(NULL, OP_CLOSE_DATABASES); }

char *picket_copy_last_error(void) {
    // A goroutine has no thread of its own.
    const char *own = picket_are_calls_direct() ? NULL : picket_get_thread_error();
    if (own != NULL) {
        return strdup(own);
    }
    char *shared = swap_agent_error(NULL);
    if (shared != NULL) {
        char *copy = strdup(shared);
        if (!COMPARE_AND_SWAP(agent_error, &(char *){NULL}, shared)) {
            free(shared);
        }
        return copy;
    }
    if (picket_has_unstarted_runtime()) {
        return strdup("");
    }
    char text[TEXT_CAPACITY];
    int code = CALL_ENGINE(NULL, OP_COPY_LAST_ERROR, .payload = text, .size = sizeof text);
    if (code != ABI_OK && !picket_is_inherited(NULL)) { // The runtime has failed to start.
        own = picket_get_thread_error();
        return strdup(own != NULL ? own : "");
    }
    return strdup(code == ABI_OK ? text : picket_fork_message);
}

// Reports whether the glue may answer a call from shared memory.
bool picket_may_bypass_engine(const picket_file *file) {
    return !picket_is_inherited(file->vfs) && !file->state->needs_engine && picket_is_current(file);
}

// Is picket_may_bypass_engine for a call that needs the lease.
bool picket_has_lease(const picket_file *file) {
    int64_t clock_offset = file->channel != NULL ? file->channel->session->clock_offset : 0;
    return picket_may_bypass_engine(file) &&
           picket_read_boot_time() + clock_offset < LOAD(file->shared->volume.lease_deadline);
}
