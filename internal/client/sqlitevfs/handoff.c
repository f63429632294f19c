// The transport to an engine in this process: a direct call from a Go host, and otherwise a
// hand-off to handoff.go, so that no thread of the host ever runs Go code. A hand-off is
// async-signal-safe.
#include <linux/futex.h>
#include <sched.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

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

picket_request_queue picket_requests;
picket_request_queue *picket_current_queue = &picket_requests;

const char *(*picket_ensure_runtime)(void);

void picketServeRequest(picket_request *request); // In request.go.

void picket_enable_handoff(void) {
    picket_reserve_standard_descriptors();
    picket_requests.is_enabled = true;
}

int64_t picket_read_boot_time(void) {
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
    if (!is_polled && (next == 0 || request->message.operation == OP_CLOSE_DATABASES)) {
        for (int index = 0; index < DISPATCHER_COUNT; index++) {
            if (COMPARE_AND_SWAP(queue->is_sleeping[index], &(uint32_t){1}, 0)) {
                syscall(SYS_futex, &queue->is_sleeping[index], FUTEX_WAKE_PRIVATE, 1);
                break;
            }
        }
    }
}

static void wait_for_completion(picket_request *request, int64_t spin_end_time) {
    while (LOAD(request->state) == REQUEST_PENDING && picket_read_boot_time() < spin_end_time) {
        sched_yield();
    }
    COMPARE_AND_SWAP(request->state, &(uint32_t){REQUEST_PENDING}, REQUEST_AWAITED);
    while (LOAD(request->state) == REQUEST_AWAITED) {
        syscall(SYS_futex, &request->state, FUTEX_WAIT_PRIVATE, REQUEST_AWAITED, NULL);
    }
}

static void hand_off_request(picket_request *request, const picket_call *call) {
    int64_t start_time = picket_read_boot_time();
    bool is_gap_short = start_time - history.completion_time < MAX_GAP_NANOSECONDS;
    uint64_t operation_bit = UINT64_C(1) << request->message.operation;
    bool was_slow = history.slow_operations & operation_bit;
    request->is_chained = call->has_successor || (is_gap_short && history.was_gap_short);
    bool spins = request->is_chained && !was_slow && !call->passes_lock &&
                 LOAD(picket_current_queue->busy_count) == 0;
    submit_request(request);
    wait_for_completion(request, spins ? start_time + MAX_SPIN_NANOSECONDS : 0);
    history.completion_time = picket_read_boot_time();
    history.was_gap_short = is_gap_short;
    history.slow_operations &= ~operation_bit;
    if (history.completion_time - start_time > MAX_SPIN_NANOSECONDS) {
        history.slow_operations |= operation_bit;
    }
}

// Returns NULL or the reason for a failure. A forked child uses the runtime of a copy, which fork.c
// has started.
const char *picket_prepare_handoff(void) {
    return picket_are_calls_direct() || picket_current_queue != &picket_requests
               ? NULL
               : picket_ensure_runtime();
}

void picket_run_request(picket_request *request, const picket_call *call) {
    request->state = REQUEST_PENDING;
    if (picket_are_calls_direct()) {
        picketServeRequest(request);
    } else if (request->message.operation == OP_WAIT_FOR_LOCK) {
        submit_request(request);
        wait_for_completion(request, 0);
    } else {
        hand_off_request(request, call);
    }
}

// Starts a request that runs beside its thread until picket_finish_request. It is zero except for
// its message and payload.
void picket_start_request(picket_request *request) {
    if (picket_are_calls_direct()) {
        picketServeRequest(request);
        request->state = REQUEST_COMPLETE;
    } else {
        submit_request(request);
    }
}

void picket_finish_request(picket_request *request) { wait_for_completion(request, 0); }
