// The sessions of this process with the agent, one for each configuration, and their channels.
#define _GNU_SOURCE
#include <linux/futex.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/param.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#include "agent.h"
#include "register.h"

enum { EXIT_TIMEOUT_MILLISECONDS = 10000, DRAIN_POLL_MILLISECONDS = 10 };

__typeof__(pthread_create) *picket_create_thread = pthread_create;
_Atomic int picket_heartbeat_thread_count;
bool (*picket_has_host_ended)(void);

static picket_session *sessions;
// The first is held while a thread waits for the agent. The second guards all sessions.
static pthread_mutex_t connect_mutex, mutex;

// Inherited files and stale pointers can still access the used channels. They find SESSION_CLOSED.
static void disconnect_session(picket_session *session) {
    session->is_connected = session->has_thread = false;
    char *cache = __atomic_exchange_n(&session->cache_memory, NULL, __ATOMIC_SEQ_CST);
    if (cache != NULL) {
        munmap(cache, session->reply.cache_size);
    }
    int socket = __atomic_exchange_n(&session->socket, -1, __ATOMIC_SEQ_CST);
    if (socket < 0) {
        return;
    }
    if (session->memory != NULL) {
        char *memory = (char *)session->memory;
        size_t size = roundup((char *)&session->memory->channels[session->channel_count] - memory,
                              getpagesize());
        mmap(memory, size, PROT_READ | PROT_WRITE,
             MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
        munmap(memory + size, roundup(sizeof *session->memory, getpagesize()) - size);
    }
    close(socket);
    close(session->notifier);
}

// A child must not write to its parent's memory, nor hide the parent's end by keeping the socket.
static void disconnect_child(void) {
    connect_mutex = mutex = (pthread_mutex_t)PTHREAD_MUTEX_INITIALIZER;
    picket_heartbeat_thread_count = 0;
    for (; sessions != NULL; sessions = sessions->next) {
        disconnect_session(sessions);
    }
    picket_close_claim_file();
}

__attribute__((constructor)) static void register_fork_handler(void) {
    pthread_atfork(NULL, NULL, disconnect_child);
}

// Reports whether the agent has closed the session or has ended, and waits for milliseconds at
// most.
bool picket_poll_closure(picket_session *session, int milliseconds) {
    if (poll(&(struct pollfd){session->socket, .events = POLLRDHUP}, 1, milliseconds) > 0) {
        STORE(session->memory->state.status, SESSION_CLOSED);
    }
    return LOAD(session->memory->state.status) == SESSION_CLOSED;
}

// As without an agent, another server finds the leases released after the exit. A signal handler
// can call exit while its thread holds the mutex. The agent then sees the end of the process.
__attribute__((destructor)) static void close_sessions(void) {
    if (pthread_mutex_trylock(&mutex) != 0) {
        return;
    }
    for (picket_session *session = sessions; session != NULL; session = session->next) {
        if (session->is_connected && LOAD(session->memory->state.status) > SESSION_REVOKED) {
            STORE(session->memory->state.status, SESSION_REVOKED);
            shutdown(session->socket, SHUT_WR);
            picket_poll_closure(session, EXIT_TIMEOUT_MILLISECONDS);
        }
    }
    pthread_mutex_unlock(&mutex);
}

static void collect_session_locked(picket_session *session) {
    if (session->is_connected && session->user_count == 0 && !session->has_thread &&
        (picket_poll_closure(session, 0) ||
         LOAD(session->memory->state.status) != SESSION_ACTIVE)) {
        disconnect_session(session);
    }
}

static void end_waits_locked(picket_session *session) {
    for (int index = 0; index < session->channel_count * REQUESTS_PER_CHANNEL; index++) {
        picket_channel_memory *channel = &session->memory->channels[index / REQUESTS_PER_CHANNEL];
        uint32_t *word = &channel->requests[index % REQUESTS_PER_CHANNEL].state;
        COMPARE_AND_SWAP(*word, &(uint32_t){AGENT_REQUEST_AWAITED}, AGENT_REQUEST_PENDING);
        syscall(SYS_futex, word, FUTEX_WAKE, 1); // The agent may have ended before its own wake-up.
    }
}

// The thread ends with the host's last connection or thread, so that the host can exit. It counts
// intervals instead of time, so that a pause of this process is not taken for the agent's.
static void *send_heartbeats(void *argument) {
    picket_session *session = argument;
    picket_session_state *state = &session->memory->state;
    uint32_t agent_count = 0, silent_milliseconds = 0;
    picket_heartbeat_thread_count++;
    for (bool is_needed = true; is_needed;) {
        __atomic_fetch_add(&state->worker_heartbeat_count, 1, __ATOMIC_RELAXED);
        if (LOAD(state->agent_heartbeat_count) != agent_count) {
            agent_count = LOAD(state->agent_heartbeat_count);
            silent_milliseconds = 0;
        } else if ((silent_milliseconds += HEARTBEAT_MILLISECONDS) > AGENT_TIMEOUT_SECONDS * 1000) {
            STORE(state->status, SESSION_CLOSED);
        }
        picket_present_renewal(session);
        bool is_closed = picket_poll_closure(session, HEARTBEAT_MILLISECONDS);
        pthread_mutex_lock(&mutex);
        if (is_closed) {
            end_waits_locked(session);
        }
        is_needed = session->has_thread =
            !is_closed && session->user_count > 0 &&
            (picket_has_host_ended == NULL || !picket_has_host_ended());
        collect_session_locked(session);
        pthread_mutex_unlock(&mutex);
    }
    picket_heartbeat_thread_count--;
    return NULL;
}

static bool start_heartbeats(picket_session *session) {
    sigset_t all_signals, host_mask;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &host_mask);
    pthread_t thread;
    int code = picket_create_thread(&thread, NULL, send_heartbeats, session);
    pthread_sigmask(SIG_SETMASK, &host_mask, NULL);
    return code == 0 && pthread_detach(thread) == 0;
}

static picket_channel *allocate_channel_locked(picket_session *session, char *error) {
    int index = 0;
    while (index < session->channel_count &&
           (session->channels[index].is_used || session->channels[index].is_waiting)) {
        index++;
    }
    if (index == MAX_CHANNEL_COUNT) {
        sprintf(error, "the process has %d connections with share=host, which is the limit", index);
        return NULL;
    }
    if (!session->has_thread && !(session->has_thread = start_heartbeats(session))) {
        sprintf(error, "cannot create a thread: raise RLIMIT_NPROC (ulimit -u)");
        return NULL;
    }
    session->user_count++;
    session->channel_count = MAX(session->channel_count, index + 1);
    session->channels[index] =
        (picket_channel){session, &session->memory->channels[index], .is_used = true};
    return &session->channels[index];
}

// Precedes each transaction.
void picket_mark_transaction(picket_channel *channel, bool has_wal) {
    __atomic_store_n(&channel->thread, (uintptr_t)pthread_self(), __ATOMIC_RELAXED);
    __atomic_store_n(&channel->has_wal, has_wal, __ATOMIC_RELAXED);
}

typedef enum { USE_REFUSED, USE_ALLOWED, USE_UNDECIDED } session_use;

// A draining agent waits for the running transactions, so nothing that they may wait for can wait
// for the next agent. See DrainPhase in engineabi/agent.go.
static session_use check_use_locked(picket_session *session) {
    picket_session_state *state = &session->memory->state;
    uint32_t status = LOAD(state->status);
    bool has_transaction = false;
    for (int index = 0; status == SESSION_DRAINING && index < session->channel_count; index++) {
        picket_channel *channel = &session->channels[index];
        picket_claims *claims = &channel->memory->file.claims;
        if (channel->is_used && (LOAD(channel->has_wal) ? LOAD(claims->commit_number) != 0
                                                        : LOAD(claims->level) != ABI_LOCK_NONE)) {
            if (LOAD(channel->thread) == (uintptr_t)pthread_self()) {
                return USE_ALLOWED;
            }
            has_transaction = true;
        }
    }
    uint32_t phase = has_transaction ? LOAD(state->drain_phase) : DRAIN_NONE;
    if (phase == DRAIN_ADMITTING) {
        STORE(state->has_admitted_thread, 1);
    }
    return status == SESSION_ACTIVE || phase == DRAIN_ADMITTING ? USE_ALLOWED
           : phase == DRAIN_STARTING                            ? USE_UNDECIDED
                                                                : USE_REFUSED;
}

// Releases the mutex while it waits. The deadline matters only if the agent is stopped.
static bool may_use_session_locked(picket_session *session, int64_t deadline) {
    session_use use;
    while ((use = session->is_connected ? check_use_locked(session) : USE_REFUSED) ==
               USE_UNDECIDED &&
           picket_read_boot_time() < deadline) {
        pthread_mutex_unlock(&mutex);
        poll(NULL, 0, DRAIN_POLL_MILLISECONDS);
        pthread_mutex_lock(&mutex);
    }
    return use == USE_ALLOWED;
}

static int64_t get_drain_deadline(void) {
    return picket_read_boot_time() + DRAIN_TIMEOUT_SECONDS * INT64_C(1000000000);
}

bool picket_may_use_session(picket_session *session) {
    pthread_mutex_lock(&mutex);
    bool may_use = may_use_session_locked(session, get_drain_deadline());
    pthread_mutex_unlock(&mutex);
    return may_use;
}

static picket_session *find_session_locked(const char *config_path, int64_t deadline) {
    picket_session *session = sessions;
    for (; session != NULL; session = session->next) {
        collect_session_locked(session);
        if (session->is_connected && session->config_path == config_path &&
            may_use_session_locked(session, deadline)) {
            break;
        }
    }
    return session;
}

// Releases the mutex meanwhile. The session joins the list first, for disconnect_child.
static picket_session *connect_session_locked(const char *config_path, int64_t deadline, int *code,
                                              char *error) {
    picket_session *session = sessions;
    if (session == NULL || session->is_connected || session->channel_count > 0) {
        if ((session = calloc(1, sizeof *session)) == NULL) {
            sprintf(error, "out of memory");
            return NULL;
        }
        session->next = sessions;
    }
    session->config_path = config_path;
    session->socket = session->notifier = -1;
    session->memory = NULL;
    STORE(sessions, session);
    pthread_mutex_unlock(&mutex);
    int connect_code = picket_connect_agent(session, deadline, error);
    pthread_mutex_lock(&mutex);
    if (!(session->is_connected = connect_code == ABI_OK)) {
        *code = connect_code;
        disconnect_session(session);
    }
    return session->is_connected ? session : NULL;
}

// config_path is a result of picket_find_shared_config. A failure returns NULL, and sets *code.
picket_channel *picket_open_channel(const char *config_path, int *code, char *error) {
    *code = ABI_CANTOPEN;
    // The wait for other threads' attempts counts toward this one's timeout.
    int64_t deadline = picket_read_boot_time() + AGENT_TIMEOUT_SECONDS * INT64_C(1000000000);
    struct timespec wall_deadline;
    clock_gettime(CLOCK_REALTIME, &wall_deadline);
    wall_deadline.tv_sec += AGENT_TIMEOUT_SECONDS;
    // A running transaction must not wait behind a thread that connects to the next agent.
    pthread_mutex_lock(&mutex);
    picket_session *session = find_session_locked(config_path, get_drain_deadline());
    picket_channel *channel = session != NULL ? allocate_channel_locked(session, error) : NULL;
    pthread_mutex_unlock(&mutex);
    if (session != NULL) {
        return channel;
    }
    if (pthread_mutex_timedlock(&connect_mutex, &wall_deadline) != 0) {
        sprintf(error, "no answer from the agent within %d s", AGENT_TIMEOUT_SECONDS);
        *code = ABI_IOERR;
        return NULL;
    }
    pthread_mutex_lock(&mutex);
    session = find_session_locked(config_path, 0);
    session =
        session != NULL ? session : connect_session_locked(config_path, deadline, code, error);
    channel = session != NULL ? allocate_channel_locked(session, error) : NULL;
    pthread_mutex_unlock(&mutex);
    pthread_mutex_unlock(&connect_mutex);
    return channel;
}

// Follows a successful OP_OPEN, so the socket has its packet, perhaps after those of other threads.
bool picket_map_database(picket_channel *channel, picket_shared_memory *memory) {
    picket_session *session = channel->session;
    pthread_mutex_lock(&mutex);
    while (channel->database_memory == NULL) {
        uint32_t index = channel - session->channels;
        int descriptor = -1;
        picket_receive_packet(session->socket, &index, sizeof index, &descriptor, 1);
        session->channels[index].database_memory =
            mmap(NULL, DATABASE_MEMORY_SIZE, PROT_READ, MAP_SHARED, descriptor, 0);
        close(descriptor);
    }
    pthread_mutex_unlock(&mutex);
    if (channel->database_memory == MAP_FAILED) {
        return false;
    }
    *memory =
        (picket_shared_memory){&channel->memory->file, (void *)channel->database_memory,
                               (void *)(channel->database_memory + LOCK_TABLE_OFFSET),
                               (void *)(session->cache_memory + session->reply.cache_index_offset)};
    return mprotect(memory->locks, DATABASE_MEMORY_SIZE - LOCK_TABLE_OFFSET,
                    PROT_READ | PROT_WRITE) == 0;
}

// Reports whether a connection that channel's agent may never have seen uses the same claim.
bool picket_has_claim_in_other_session(const picket_channel *channel) {
    if (channel == NULL || channel->claim == NULL) {
        return false;
    }
    bool has_claim = false;
    pthread_mutex_lock(&mutex);
    for (picket_session *session = sessions; session != NULL; session = session->next) {
        for (int index = 0; session != channel->session && index < session->channel_count;
             index++) {
            picket_channel *other = &session->channels[index];
            has_claim |= other->is_used && LOAD(other->claim) == channel->claim;
        }
    }
    pthread_mutex_unlock(&mutex);
    return has_claim;
}

void picket_close_channel(picket_channel *channel) {
    if (channel->database_memory != NULL && channel->database_memory != MAP_FAILED) {
        munmap(channel->database_memory, DATABASE_MEMORY_SIZE);
    }
    pthread_mutex_lock(&mutex);
    channel->is_used = false;
    channel->session->user_count--;
    collect_session_locked(channel->session);
    pthread_mutex_unlock(&mutex);
}

// Encloses OP_WAIT_FOR_LOCK, whose connection another thread may close. Returns false if the
// channel cannot take that request.
bool picket_set_waiting(picket_channel *channel, bool is_waiting) {
    pthread_mutex_lock(&mutex);
    bool is_changed = !is_waiting || (channel->session->has_thread && !channel->is_waiting);
    if (is_changed) {
        channel->is_waiting = is_waiting;
        channel->session->user_count += is_waiting ? 1 : -1;
    }
    pthread_mutex_unlock(&mutex);
    return is_changed;
}
