// Sends calls into Go: directly from a Go host, and otherwise by a hand-off to handoff.go, so that
// no thread of the host ever runs Go code. A hand-off is async-signal-safe.
#include <linux/futex.h>
#include <sched.h>
#include <string.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#include "_cgo_export.h"
#include "failure.h"
#include "glue.h"
#include "register.h"

enum { MAX_SPIN_NANOSECONDS = 1000000 };

// The recent hand-offs of a thread. Each wake-up would add tens of microseconds to every request
// of a chain, so both sides spin while the process has no other requests.
// It is small, because each generation of forks takes the library's static TLS from the 1,664 bytes
// that glibc spares for dlopen.
static __thread struct {
    int64_t completion_time;
    uint64_t slow_operations; // One bit for each.
    bool was_gap_short;
} history;

_Static_assert(OPERATION_COUNT <= 64, "slow_operations needs a bit for each operation");

picket_request_queue picket_requests = {.descriptor = -1};
picket_request_queue *picket_current_queue = &picket_requests;

const char *(*picket_ensure_runtime)(void);

_Atomic unsigned long picket_failure_count;

bool picket_enable_handoff(void) {
    if (picket_requests.descriptor < 0) {
        picket_reserve_standard_descriptors();
        picket_requests.descriptor = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
    }
    return picket_requests.descriptor >= 0;
}

static int64_t read_boot_time(void) {
    struct timespec time;
    clock_gettime(CLOCK_BOOTTIME, &time);
    return time.tv_sec * INT64_C(1000000000) + time.tv_nsec;
}

bool picket_are_calls_direct(void) { return picket_ensure_runtime == NULL; }

static void submit_request(picket_request *request) {
    picket_request_queue *queue = picket_current_queue;
    uintptr_t next = __atomic_load_n(&queue->newest_request, __ATOMIC_RELAXED);
    do {
        request->next = (picket_request *)next;
    } while (!COMPARE_AND_SWAP(queue->newest_request, &next, (uintptr_t)request));
    bool is_polled = LOAD(queue->is_polled);
    // The first request notifies for all, but a handler that calls exit may have interrupted it.
    if (!is_polled && (next == 0 || request->call.operation == OP_CLOSE_DATABASES)) {
        // Unlike write, this is no cancellation point.
        syscall(SYS_write, queue->descriptor, &(uint64_t){1}, sizeof(uint64_t));
    }
}

static void wait_for_completion(picket_request *request, int64_t spin_end_time) {
    while (LOAD(request->state) == REQUEST_PENDING && read_boot_time() < spin_end_time) {
        sched_yield();
    }
    COMPARE_AND_SWAP(request->state, &(uint32_t){REQUEST_PENDING}, REQUEST_AWAITED);
    while (LOAD(request->state) == REQUEST_AWAITED) {
        syscall(SYS_futex, &request->state, FUTEX_WAIT_PRIVATE, REQUEST_AWAITED, NULL);
    }
}

static void hand_off_request(picket_request *request) {
    int64_t start_time = read_boot_time();
    bool is_gap_short = start_time - history.completion_time < MAX_GAP_NANOSECONDS;
    uint64_t operation_bit = UINT64_C(1) << request->call.operation;
    bool was_slow = history.slow_operations & operation_bit;
    request->is_chained = request->call.has_successor || (is_gap_short && history.was_gap_short);
    bool spins = request->is_chained && !was_slow && LOAD(picket_current_queue->busy_count) == 0;
    submit_request(request);
    wait_for_completion(request, spins ? start_time + MAX_SPIN_NANOSECONDS : 0);
    history.completion_time = read_boot_time();
    history.was_gap_short = is_gap_short;
    history.slow_operations &= ~operation_bit;
    if (history.completion_time - start_time > MAX_SPIN_NANOSECONDS) {
        history.slow_operations |= operation_bit;
    }
}

// A forked child uses the runtime of a copy, which fork.c has started.
static bool ensure_runtime(picket_vfs *vfs) {
    if (picket_are_calls_direct() || picket_current_queue != &picket_requests) {
        return true;
    }
    const char *failure = picket_ensure_runtime();
    if (failure != NULL) {
        picket_set_thread_error(failure, strlen(failure) + 1);
        if (vfs != NULL) {
            picket_log(vfs, ABI_IOERR, failure);
        }
    }
    return failure == NULL;
}

static bool is_needed_for_read(const picket_call *call) {
    switch (call->operation) {
    case OP_READ:
    case OP_READ_WAL:
    case OP_COUNT_FRAMES:
    case OP_GET_SIZE:
    case OP_CHECK_LEASE:
    case OP_CHECK_HANDOVER:
    case OP_INVALIDATE_CACHE:
    case OP_OPEN_WAL:
    case OP_MAP_INDEX:
        return true;
    case OP_LOCK_INDEX:
        return (call->argument & (ABI_SHM_UNLOCK | ABI_SHM_EXCLUSIVE)) == 0;
    default:
        return false;
    }
}

// Only the shell uses picket_failure_count. It has one thread, and so one checkpoint at a time.
static void count_failed_read(const picket_call *call, int code) {
    static _Atomic bool is_in_checkpoint;
    if (call->operation == OP_SET_BACKFILLING) {
        is_in_checkpoint = call->argument != 0;
    } else if ((code & 0xff) == ABI_IOERR && code != ABI_IOERR_SHORT_READ &&
               is_needed_for_read(call) && !is_in_checkpoint) {
        picket_failure_count++;
    }
}

int picket_call_go(picket_vfs *vfs, const picket_call *call) {
    if (picket_is_forked(vfs) || !ensure_runtime(vfs)) {
        return ABI_IOERR;
    }
    picket_request request; // An initializer would clear the log.
    request.call = *call;
    request.state = REQUEST_PENDING;
    request.log_size = 0;
    if (picket_are_calls_direct()) {
        picketServeRequest(&request);
    } else {
        hand_off_request(&request);
    }
    count_failed_read(call, request.code);
    if (vfs != NULL && request.log_size > 0) {
        picket_set_thread_error(request.log, request.log_size);
    }
    const char *end = request.log + request.log_size;
    for (const char *text = request.log; vfs != NULL && text < end; text += strlen(text) + 1) {
        picket_log(vfs, request.log_code, text);
    }
    return request.code;
}

// Starts a call that runs beside its thread until picket_finish_call. request is zero except for
// call.
void picket_start_call(picket_request *request) {
    if (picket_are_calls_direct()) {
        picketServeRequest(request);
        request->state = REQUEST_COMPLETE;
    } else {
        submit_request(request);
    }
}

void picket_finish_call(picket_request *request) { wait_for_completion(request, 0); }

// Reports whether the glue may answer a call from the state in shared.h.
bool picket_may_bypass_go(const picket_file *file) {
    return !picket_is_inherited(file->vfs) && !file->state->needs_go &&
           picket_is_current(file->state);
}

// Is picket_may_bypass_go for a call that needs the lease.
bool picket_has_lease(const picket_file *file) {
    return picket_may_bypass_go(file) &&
           read_boot_time() < LOAD(*file->state->database->volume.lease_deadline);
}
