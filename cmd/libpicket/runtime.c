// The start of the Go runtime, its threads, and the end of the process.
#define _GNU_SOURCE
#include <errno.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stddef.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#include "register.h"
#include "runtime.h"

enum {
    // The runtime and its threads reserve about 1,400 MiB. It aborts the process if a mapping
    // fails.
    REQUIRED_ADDRESS_SPACE_MIB = 1500,
    // The runtime opens its cgroup's files, and then aborts without an epoll instance and an
    // eventfd.
    REQUIRED_DESCRIPTOR_COUNT = 6,
    // The runtime also aborts if it cannot create a thread. One connection needs about ten.
    REQUIRED_THREAD_COUNT = 16,
    // Goroutines have stacks of their own.
    THREAD_STACK_SIZE = 1 << 20,
    HOST_CHECK_INTERVAL_SECONDS = 1,
    START_RECORD_COUNT = 10000, // The runtime's limit on threads.
};

typedef void *thread_routine(void *argument);
typedef struct {
    _Alignas(max_align_t) char bytes[32];
} start_record;

static _Atomic bool is_started;
static _Atomic pid_t starter_process_id;
static thread_routine *initialize_runtime; // Of the runtime's first thread.
static thread_routine *enter_runtime;      // Of all others.
static start_record start_records[START_RECORD_COUNT];
static _Atomic int thread_count = 1; // Of the runtime and the starter. Only the starter raises it.

// One thread starts all threads of the runtime, because glibc reserves an arena of 64 MiB for each
// thread that calls pthread_create, malloc or free.
static struct {
    pthread_mutex_t mutex; // Admits one request.
    sem_t requested, answered;
    void *argument;
    int error;
} starter = {.mutex = PTHREAD_MUTEX_INITIALIZER};

int __real_pthread_create(pthread_t *, const pthread_attr_t *, thread_routine *, void *argument);
void *__real_malloc(size_t size);
void __real_free(void *memory);

// The runtime allocates a record in a thread that starts another, and frees it in the new one.
// Neither may get an arena.
void *__wrap_malloc(size_t size) {
    static size_t used_count;
    if (picket_is_runtime_thread && size <= sizeof(start_record)) {
        size_t index = __atomic_fetch_add(&used_count, 1, __ATOMIC_RELAXED);
        if (index < START_RECORD_COUNT) {
            return &start_records[index];
        }
    }
    return __real_malloc(size);
}

void __wrap_free(void *memory) {
    if ((uintptr_t)memory - (uintptr_t)start_records >= sizeof start_records) {
        __real_free(memory);
    }
}

// argument is NULL for the runtime's first thread.
static void *run_thread(void *argument) {
    picket_is_runtime_thread = true;
    picket_isolate_thread();
    void *result = argument == NULL ? initialize_runtime(NULL)
                                    : __atomic_load_n(&enter_runtime, __ATOMIC_RELAXED)(argument);
    thread_count--;
    return result;
}

static int create_thread(pthread_t *thread, thread_routine *routine, void *argument) {
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    pthread_attr_setstacksize(&attributes, THREAD_STACK_SIZE);
    int error = __real_pthread_create(thread, &attributes, routine, argument);
    if (error != 0) { // The stack also holds the host's thread-local variables.
        error = __real_pthread_create(thread, NULL, routine, argument);
    }
    pthread_attr_destroy(&attributes);
    return error;
}

static int start_thread(thread_routine *routine, void *argument) {
    pthread_t thread;
    int error = create_thread(&thread, routine, argument);
    return error != 0 ? error : pthread_detach(thread);
}

static void wait_for_semaphore(sem_t *semaphore) {
    while (sem_wait(semaphore) != 0) {
    }
}

// Reports whether main has called pthread_exit, and the host's other threads have ended. The main
// thread is then a zombie, without an executable. This opens no descriptor that the host may
// expect.
static bool has_host_ended(void) {
    struct stat tasks; // The link count is 2 plus the number of threads.
    return stat("/proc/self/task", &tasks) == 0 &&
           (int)tasks.st_nlink - 2 == 1 + picket_heartbeat_thread_count +
                                          (starter_process_id == getpid() ? thread_count : 0) &&
           readlink("/proc/self/exe", &(char){0}, 1) < 0 && errno == ENOENT;
}

static void *exit_process(void *argument) {
    sigset_t no_signals;
    sigemptyset(&no_signals);
    pthread_sigmask(SIG_SETMASK, &no_signals, NULL);
    exit(0);
}

// POSIX makes the end of the last thread an exit(0), which the runtime's threads would prevent.
// That call gets a thread of its own, because the exit handlers may need the starter.
static void *run_starter(void *argument) {
    starter_process_id = getpid();
    for (bool is_exiting = false;;) {
        struct timespec deadline;
        clock_gettime(CLOCK_MONOTONIC, &deadline);
        deadline.tv_sec += HOST_CHECK_INTERVAL_SECONDS;
        if (sem_clockwait(&starter.requested, CLOCK_MONOTONIC, &deadline) == 0) {
            starter.error = start_thread(run_thread, starter.argument);
            thread_count += starter.error == 0;
            sem_post(&starter.answered);
        } else if (!is_exiting && has_host_ended()) {
            is_exiting = __real_pthread_create(&(pthread_t){0}, NULL, exit_process, NULL) == 0;
        }
    }
    return NULL;
}

static void *run_probe_thread(void *end_request) {
    wait_for_semaphore(end_request);
    return NULL;
}

static bool has_free_threads(void) {
    pthread_t threads[REQUIRED_THREAD_COUNT];
    sem_t end_request;
    sem_init(&end_request, false, 0);
    int count = 0;
    while (count < REQUIRED_THREAD_COUNT &&
           create_thread(&threads[count], run_probe_thread, &end_request) == 0) {
        count++;
    }
    for (int index = 0; index < count; index++) {
        sem_post(&end_request);
    }
    for (int index = 0; index < count; index++) {
        pthread_join(threads[index], NULL);
    }
    sem_destroy(&end_request);
    return count == REQUIRED_THREAD_COUNT;
}

// The runtime's threads inherit the starter's signal mask.
static bool create_starter(void) {
    sem_init(&starter.requested, false, 0);
    sem_init(&starter.answered, false, 0);
    sigset_t all_signals, host_mask;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &host_mask);
    bool is_created = has_free_threads() && start_thread(run_starter, NULL) == 0;
    pthread_sigmask(SIG_SETMASK, &host_mask, NULL);
    return is_created;
}

static int request_thread(void *argument) {
    pthread_mutex_lock(&starter.mutex);
    starter.argument = argument;
    sem_post(&starter.requested);
    wait_for_semaphore(&starter.answered);
    int error = starter.error;
    pthread_mutex_unlock(&starter.mutex);
    return error;
}

// The first call comes from the runtime's constructor, which could not report a failure.
int __wrap_pthread_create(pthread_t *thread, const pthread_attr_t *attributes,
                          thread_routine *routine, void *argument) {
    if (initialize_runtime == NULL) {
        initialize_runtime = routine;
        return 0;
    }
    __atomic_store_n(&enter_runtime, routine, __ATOMIC_RELAXED);
    return request_thread(argument);
}

const char *picket_check_address_space(void) {
    if (is_started) {
        return NULL;
    }
    size_t size = (size_t)REQUIRED_ADDRESS_SPACE_MIB << 20;
    void *probe = mmap(NULL, size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (probe == MAP_FAILED) {
        return "less than 1500 MiB of address space is free: raise RLIMIT_AS (ulimit -v)";
    }
    munmap(probe, size);
    return NULL;
}

static bool has_free_descriptors(void) {
    int descriptors[REQUIRED_DESCRIPTOR_COUNT], count = 0;
    while (count < REQUIRED_DESCRIPTOR_COUNT &&
           (descriptors[count] = eventfd(0, EFD_CLOEXEC)) >= 0) {
        count++;
    }
    for (int index = 0; index < count; index++) {
        close(descriptors[index]);
    }
    return count == REQUIRED_DESCRIPTOR_COUNT;
}

static const char *start_first_thread(void) {
    const char *failure = picket_check_address_space();
    if (failure != NULL) {
        return failure;
    }
    picket_enable_handoff();
    if (!has_free_descriptors()) {
        return "too few file descriptors are free: raise RLIMIT_NOFILE (ulimit -n)";
    }
    static bool has_starter;
    has_starter = has_starter || create_starter();
    if (!has_starter || request_thread(NULL) != 0) {
        return "cannot create 16 threads: raise RLIMIT_NPROC (ulimit -u) or TasksMax";
    }
    picket_install_fault_handler();
    return NULL;
}

const char *picket_start_runtime(void) {
    static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    if (is_started) {
        return NULL;
    }
    pthread_mutex_lock(&mutex);
    const char *failure = is_started ? NULL : start_first_thread();
    is_started = failure == NULL;
    pthread_mutex_unlock(&mutex);
    return failure;
}

// The runtime starts at its first call, because a daemon may close all descriptors after the load.
__attribute__((constructor)) static void defer_start(void) {
    picket_ensure_runtime = picket_start_runtime;
    picket_create_thread = __real_pthread_create;
    picket_has_host_ended = has_host_ended;
}

// A destructor runs after the host's atexit handlers, which may still use a database. A
// signal handler can call exit during the start, whose mutex its thread then holds.
__attribute__((destructor)) static void close_databases(void) {
    if (is_started && __atomic_load_n(&enter_runtime, __ATOMIC_RELAXED) != NULL) {
        picket_close_databases();
    }
}
