// Keeps the Go runtime out of the host's signal handling; see journal/host-signals.md.
//
// The runtime gets only its own faults, and its threads block the host's signals. They also block
// SIGURG, so goroutines are preempted only at function calls.
#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "runtime.h"

__thread bool picket_is_runtime_thread;

// The signal with which glibc applies setuid to every thread. A host can neither handle nor block
// it, and glibc has installed its handler once a second thread exists.
enum { SETXID_SIGNAL = 33 };

typedef void signal_handler(int number, siginfo_t *information, void *context);

// The argument of the rt_sigaction system call.
typedef struct {
    signal_handler *handler;
    unsigned long flags;
#if !defined(__riscv) && !defined(__loongarch__)
    void (*restorer)(void);
#endif
    uint64_t mask;
} kernel_action;

static signal_handler *libc_setxid_handler;
static signal_handler *runtime_fault_handler;
static struct sigaction host_fault_action;

int __real_sigaction(int number, const struct sigaction *action, struct sigaction *previous);

// The runtime would replace five of the host's handlers, and add SA_ONSTACK to all others.
int __wrap_sigaction(int number, const struct sigaction *action, struct sigaction *previous) {
    if (number == SIGSEGV && action != NULL && runtime_fault_handler == NULL) {
        runtime_fault_handler = action->sa_sigaction;
    }
    if (previous != NULL) {
        *previous = (struct sigaction){.sa_handler = SIG_DFL};
    }
    return 0;
}

// A nil dereference in Go becomes a panic, and so an I/O error. Any other SIGSEGV is the host's.
static void handle_fault(int number, siginfo_t *information, void *context) {
    const struct sigaction *host = &host_fault_action;
    bool is_fault = information->si_code > 0;
    if (is_fault && picket_is_runtime_thread) {
        runtime_fault_handler(number, information, context);
    } else if (host->sa_handler == SIG_DFL || host->sa_handler == SIG_IGN ||
               (host->sa_flags & SA_RESETHAND)) {
        __real_sigaction(number, host, NULL);
        if (!is_fault) { // A faulting instruction repeats by itself.
            syscall(SYS_rt_tgsigqueueinfo, getpid(), syscall(SYS_gettid), number, information);
        }
    } else if (host->sa_flags & SA_SIGINFO) {
        host->sa_sigaction(number, information, context);
    } else {
        host->sa_handler(number);
    }
}

void picket_install_fault_handler(void) {
    __real_sigaction(SIGSEGV, NULL, &host_fault_action);
    struct sigaction action = host_fault_action;
    action.sa_sigaction = handle_fault;
    action.sa_flags = (action.sa_flags & ~SA_RESETHAND) | SA_SIGINFO | SA_ONSTACK;
    __real_sigaction(SIGSEGV, &action, NULL);
}

static uint64_t get_signal_bit(int number) { return UINT64_C(1) << (number - 1); }

// The kernel installs the mask of context when the handler returns. glibc sends with SI_TKILL.
static void handle_setxid_signal(int number, siginfo_t *information, void *context) {
    if (information->si_code != SI_QUEUE || !picket_is_runtime_thread) {
        libc_setxid_handler(number, information, context);
        return;
    }
    uint64_t mask = ~(get_signal_bit(SIGSEGV) | get_signal_bit(SETXID_SIGNAL));
    memcpy(&((ucontext_t *)context)->uc_sigmask, &mask, sizeof mask);
}

static void chain_setxid_handler(void) {
    kernel_action action;
    syscall(SYS_rt_sigaction, SETXID_SIGNAL, NULL, &action, sizeof action.mask);
    libc_setxid_handler = action.handler;
    action.handler = handle_setxid_signal;
    action.flags |= SA_ONSTACK;
    action.mask = UINT64_MAX;
    syscall(SYS_rt_sigaction, SETXID_SIGNAL, &action, NULL, sizeof action.mask);
}

// Precedes the first Go code of a thread, which has all signals blocked.
//
// The runtime is about to unblock SIGCHLD, SIGPROF, SIGURG, SIGRTMIN and others with a direct
// system call. A signal that is pending for the thread is delivered before that call returns, and
// before any signal for the process. Its handler blocks them again.
void picket_isolate_thread(void) {
    static pthread_once_t once = PTHREAD_ONCE_INIT;
    pthread_once(&once, chain_setxid_handler);
    uint64_t mask = UINT64_MAX;
    syscall(SYS_rt_sigprocmask, SIG_SETMASK, &mask, NULL, sizeof mask);
    siginfo_t information = {.si_signo = SETXID_SIGNAL, .si_code = SI_QUEUE};
    syscall(SYS_rt_tgsigqueueinfo, getpid(), syscall(SYS_gettid), SETXID_SIGNAL, &information);
}
