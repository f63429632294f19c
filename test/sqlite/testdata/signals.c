// Checks that signals behave as they do without Picket, while the process commits.
// Usage: signals EXTENSION_PATH SCENARIO DURATION_SECONDS
#define _GNU_SOURCE
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <spawn.h>
#include <sqlite3.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { WRITER_COUNT = 4, HANDLER_STACK_SIZE = 64 << 10, TIMER_NANOSECONDS = 2000000 };

#define EXPECT(condition)                                                                          \
    if (!(condition)) {                                                                            \
        dprintf(STDOUT_FILENO, "line %d: expected %s\n", __LINE__, #condition);                    \
        _exit(1);                                                                                  \
    }

#define FOR_EACH_SIGNAL(number)                                                                    \
    for (int numbers[] = {SIGALRM, SIGCHLD, SIGPIPE, SIGPROF, SIGURG, SIGRTMIN, SIGRTMAX, 0},      \
             index = 0, number;                                                                    \
         (number = numbers[index]) != 0; index++)

static const char *extension_path, *scenario;
static time_t deadline;
static __thread bool is_host_thread;
static atomic_int delivery_counts[NSIG];
static sigjmp_buf fault_return;

static void load_extension(void) {
    sqlite3 *loader;
    EXPECT(sqlite3_open(":memory:", &loader) == SQLITE_OK);
    sqlite3_enable_load_extension(loader, true);
    EXPECT(sqlite3_load_extension(loader, extension_path, NULL, NULL) == SQLITE_OK);
    sqlite3_close(loader);
}

static sqlite3 *open_database(long index) {
    char *name = sqlite3_mprintf("file:%s%ld?vfs=picket", scenario, index);
    int flags = SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_URI;
    sqlite3 *connection;
    EXPECT(sqlite3_open_v2(name, &connection, flags, NULL) == SQLITE_OK);
    sqlite3_free(name);
    const char *mode = index % 2 ? "PRAGMA journal_mode=WAL" : "PRAGMA journal_mode=DELETE";
    EXPECT(sqlite3_exec(connection, mode, 0, 0, 0) == SQLITE_OK);
    EXPECT(sqlite3_exec(connection, "CREATE TABLE item(value)", 0, 0, 0) == SQLITE_OK);
    return connection;
}

static void commit_row(sqlite3 *connection) {
    const char *sql = "REPLACE INTO item(rowid, value) VALUES (random() % 50, randomblob(50000))";
    EXPECT(sqlite3_exec(connection, sql, 0, 0, 0) == SQLITE_OK);
}

static void count_delivery(int number) {
    volatile char buffer[HANDLER_STACK_SIZE];
    for (size_t offset = 0; offset < sizeof buffer; offset += 64) {
        buffer[offset] = number;
    }
    EXPECT(is_host_thread);
    delivery_counts[number]++;
}

static sigset_t change_mask(int operation) {
    sigset_t set;
    sigemptyset(&set);
    FOR_EACH_SIGNAL(number) { sigaddset(&set, number); }
    pthread_sigmask(operation, &set, NULL);
    return set;
}

static char *describe_signal_state(void) {
    sqlite3_str *text = sqlite3_str_new(NULL);
    stack_t stack;
    sigaltstack(NULL, &stack);
    sqlite3_str_appendf(text, "%p %d", stack.ss_sp, stack.ss_flags);
    sigset_t mask;
    pthread_sigmask(SIG_BLOCK, NULL, &mask);
    for (int number = 1; number < NSIG; number++) {
        struct sigaction action = {0};
        if (number != SIGSEGV) {
            sigaction(number, NULL, &action);
        }
        sqlite3_str_appendf(text, ", %p %x %d", action.sa_handler, action.sa_flags,
                            sigismember(&mask, number));
    }
    return sqlite3_str_finish(text);
}

static void compare_state(void) {
    signal(SIGPIPE, SIG_IGN);
    signal(SIGUSR1, count_delivery);
    signal(SIGFPE, count_delivery);
    change_mask(SIG_BLOCK);
    char *expected = describe_signal_state();
    load_extension();
    commit_row(open_database(0));
    EXPECT(strcmp(describe_signal_state(), expected) == 0);
}

static void read_signalfd(void) {
    load_extension();
    sqlite3 *connection = open_database(0);
    sigset_t set = change_mask(SIG_BLOCK);
    int descriptor = signalfd(-1, &set, SFD_NONBLOCK);
    for (int round = 0; round < 10; round++) {
        FOR_EACH_SIGNAL(number) {
            if (number == SIGCHLD) {
                pid_t child;
                EXPECT(!posix_spawnp(&child, "true", NULL, NULL, (char *[]){"true", NULL}, NULL));
                EXPECT(waitpid(child, NULL, 0) == child);
            } else {
                kill(getpid(), number);
            }
            commit_row(connection);
            struct signalfd_siginfo information;
            EXPECT(read(descriptor, &information, sizeof information) > 0);
            EXPECT((int)information.ssi_signo == number);
        }
    }
}

static void *commit_until_deadline(void *connection) {
    is_host_thread = true;
    change_mask(SIG_UNBLOCK);
    while (time(NULL) <= deadline) {
        commit_row(connection);
    }
    change_mask(SIG_BLOCK);
    return NULL;
}

// The handlers have neither SA_ONSTACK nor SA_RESTART, and run in threads that use SQLite.
static void install_late_handlers(void) {
    load_extension();
    sqlite3 *connections[WRITER_COUNT];
    time_t start_time = time(NULL);
    for (long index = 0; index < WRITER_COUNT; index++) {
        connections[index] = open_database(index);
    }
    deadline += time(NULL) - start_time;
    change_mask(SIG_BLOCK);
    FOR_EACH_SIGNAL(number) {
        sigaction(number, &(struct sigaction){.sa_handler = count_delivery}, NULL);
        timer_t timer;
        struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = number};
        struct timespec period = {.tv_nsec = TIMER_NANOSECONDS};
        EXPECT(timer_create(CLOCK_MONOTONIC, &event, &timer) == 0);
        EXPECT(timer_settime(timer, 0, &(struct itimerspec){period, period}, NULL) == 0);
    }
    pthread_t threads[WRITER_COUNT];
    for (int index = 0; index < WRITER_COUNT; index++) {
        EXPECT(!pthread_create(&threads[index], NULL, commit_until_deadline, connections[index]));
    }
    for (int index = 0; index < WRITER_COUNT; index++) {
        pthread_join(threads[index], NULL);
    }
    FOR_EACH_SIGNAL(number) { EXPECT(delivery_counts[number] > 0); }
}

static void log_to_broken_pipe(void) {
    int descriptors[2];
    EXPECT(pipe(descriptors) == 0 && dup2(descriptors[1], STDERR_FILENO) == STDERR_FILENO);
    close(descriptors[0]);
    signal(SIGPIPE, SIG_IGN);
    load_extension();
    sqlite3 *connection = open_database(0);
    sqlite3_exec(connection, "PRAGMA picket_write_stderr", 0, 0, 0);
    commit_row(connection);
}

// glibc applies setuid to each thread with a signal, and waits for all of them.
static void set_user(void) {
    load_extension();
    sqlite3 *connection = open_database(0);
    EXPECT(setuid(getuid()) == 0);
    commit_row(connection);
}

static void leave_fault(int number) {
    sigset_t mask;
    pthread_sigmask(SIG_BLOCK, NULL, &mask);
    EXPECT(sigismember(&mask, SIGSEGV) && !sigismember(&mask, SIGTERM));
    siglongjmp(fault_return, 1);
}

static void cause_fault(void) {
    *(volatile char *)mmap(NULL, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) = 0;
}

static void handle_faults(void) {
    signal(SIGSEGV, leave_fault);
    load_extension();
    sqlite3 *connection = open_database(0);
    if (sigsetjmp(fault_return, true) == 0) {
        cause_fault();
        EXPECT(false);
    }
    if (sigsetjmp(fault_return, true) == 0) {
        raise(SIGSEGV);
        EXPECT(false);
    }
    commit_row(connection);
    EXPECT(sqlite3_exec(connection, "PRAGMA picket_dereference_nil", 0, 0, 0) != SQLITE_OK);
    EXPECT(sqlite3_exec(connection, "SELECT * FROM item", 0, 0, 0) == SQLITE_IOERR);
}

static void die_from_fault(void) {
    pid_t child = fork();
    if (child == 0) {
        setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});
        load_extension();
        sqlite3 *connection = open_database(0);
        commit_row(connection);
        sqlite3_close(connection);
        cause_fault();
    }
    int status;
    EXPECT(waitpid(child, &status, 0) == child);
    EXPECT(WIFSIGNALED(status) && WTERMSIG(status) == SIGSEGV);
}

#define RUN_IF_SELECTED(function)                                                                  \
    if (strcmp(scenario, #function) == 0) {                                                        \
        function();                                                                                \
        return 0;                                                                                  \
    }

int main(int argument_count, char **arguments) {
    extension_path = arguments[1];
    scenario = arguments[2];
    deadline = time(NULL) + atoi(arguments[3]);
    RUN_IF_SELECTED(compare_state)
    RUN_IF_SELECTED(read_signalfd)
    RUN_IF_SELECTED(install_late_handlers)
    RUN_IF_SELECTED(log_to_broken_pipe)
    RUN_IF_SELECTED(set_user)
    RUN_IF_SELECTED(handle_faults)
    RUN_IF_SELECTED(die_from_fault)
    return 2;
}
