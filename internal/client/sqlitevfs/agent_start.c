// Connects a session to the agent, and runs `picket agent --detach` if none is listening.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/param.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

#include "agent.h"
#include "register.h"

enum { MAX_ATTEMPT_COUNT = 5, CREDENTIAL_COUNT = 3 };
enum { MIN_ANSWER_MILLISECONDS = 5000 };
typedef enum { ATTEMPT_FAILED, ATTEMPT_SUCCEEDED, AGENT_ABSENT, AGENT_SILENT } attempt_result;

#define FAIL(...) (snprintf(error, TEXT_CAPACITY, __VA_ARGS__), ATTEMPT_FAILED)

const char *picket_library_path;

// The agents keep this process's claims in a file, and those last as long as its lock. See
// agent/claim_files.go. Only one thread at a time connects a session.
static int claim_file = -1;
static struct stat claim_file_status;

// The host may have closed the descriptor, and may have reused its number.
static bool has_claim_file(void) {
    struct stat held;
    return fstat(claim_file, &held) == 0 && held.st_dev == claim_file_status.st_dev &&
           held.st_ino == claim_file_status.st_ino;
}

void picket_close_claim_file(void) {
    if (has_claim_file() || claim_file_status.st_ino == 0) {
        close(claim_file);
    }
    claim_file = -1;
}

// An agent locks and deletes a file that has no lock, so it can precede this process.
static bool create_claim_file(const char *socket_path) {
    if (has_claim_file() && claim_file_status.st_uid != geteuid()) {
        picket_close_claim_file();
    }
    while (!has_claim_file()) {
        char path[sizeof(struct sockaddr_un) + sizeof "/claims-XXXXXX"];
        sprintf(path, "%.*s/claims-XXXXXX", (int)(strrchr(socket_path, '/') - socket_path),
                socket_path);
        claim_file_status.st_ino = 0;
        bool has_name = (claim_file = mkostemp(path, O_CLOEXEC)) >= 0;
        struct statvfs space; // An allocation would raise SIGXFSZ under RLIMIT_FSIZE.
        if (has_name && fstatvfs(claim_file, &space) == 0 && space.f_blocks > 0 &&
            space.f_bavail == 0) {
            has_name = false;
            close(claim_file); // The agent deletes it.
        }
        // This process's mount of the directory can be read-only.
        if (!has_name && (errno == ENOENT || (claim_file = memfd_create(path, MFD_CLOEXEC)) < 0)) {
            return false;
        }
        fchmod(claim_file, S_IRUSR | S_IWUSR); // The agent checks the mode.
        bool is_locked = flock(claim_file, LOCK_EX | LOCK_NB) == 0;
        bool has_failed = !is_locked && errno != EWOULDBLOCK;
        if (!is_locked || fstat(claim_file, &claim_file_status) != 0 ||
            (has_name && claim_file_status.st_nlink == 0)) {
            picket_close_claim_file();
        }
        if (has_failed) {
            return false;
        }
    }
    return true;
}

// count is at most CREDENTIAL_COUNT. Returns the result of sendmsg.
static int send_packet(int socket, struct iovec *parts, int part_count, const int *descriptors,
                       int count) {
    _Alignas(struct cmsghdr) char control[CMSG_SPACE(CREDENTIAL_COUNT * sizeof(int))] = {0};
    struct msghdr message = {.msg_iov = parts,
                             .msg_iovlen = part_count,
                             .msg_control = control,
                             .msg_controllen = CMSG_SPACE(count * sizeof(int))};
    struct cmsghdr *header = CMSG_FIRSTHDR(&message);
    *header = (struct cmsghdr){.cmsg_len = CMSG_LEN(count * sizeof(int)),
                               .cmsg_level = SOL_SOCKET,
                               .cmsg_type = SCM_RIGHTS};
    memcpy(CMSG_DATA(header), descriptors, count * sizeof(int));
    return sendmsg(socket, &message, MSG_NOSIGNAL);
}

// Returns the size of the packet, or -1. It stores the descriptors only if there are count of them.
int picket_receive_packet(int socket, void *data, int capacity, int *descriptors, int count) {
    _Alignas(struct cmsghdr) char control[CMSG_SPACE(SESSION_DESCRIPTOR_COUNT * sizeof(int))];
    struct msghdr message = {.msg_iov = &(struct iovec){data, capacity},
                             .msg_iovlen = 1,
                             .msg_control = control,
                             .msg_controllen = sizeof control};
    int size = TEMP_FAILURE_RETRY(recvmsg(socket, &message, MSG_CMSG_CLOEXEC));
    struct cmsghdr *header = size > 0 ? CMSG_FIRSTHDR(&message) : NULL;
    int received_count = header != NULL ? (header->cmsg_len - CMSG_LEN(0)) / sizeof(int) : 0;
    for (int index = 0; index < received_count; index++) {
        if (received_count == count) {
            descriptors[index] = ((int *)CMSG_DATA(header))[index];
        } else {
            close(((int *)CMSG_DATA(header))[index]);
        }
    }
    if (size > 0 && (message.msg_flags & MSG_CTRUNC)) {
        errno = EMFILE;
        return -1;
    }
    return size;
}

// Tries the library's directory, the bin beside that, and PATH. Returns an errno.
static int spawn_program(pid_t *process_id, int output) {
    static char *const arguments[] = {"picket", "agent", "--detach", NULL};
    static const char *const relative_paths[] = {"picket", "../bin/picket"};
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_adddup2(&actions, output, STDERR_FILENO);
    posix_spawnattr_t attributes; // Its signal mask is empty.
    posix_spawnattr_init(&attributes);
    posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK);
    int code = ENOENT;
    const char *library = picket_library_path;
    for (int index = 0; library != NULL && index < 2 && code != 0; index++) {
        char *path;
        if (asprintf(&path, "%.*s/%s", (int)(strrchr(library, '/') - library), library,
                     relative_paths[index]) >= 0) {
            code = posix_spawn(process_id, path, &actions, &attributes, arguments, environ);
            free(path);
        }
    }
    if (code != 0) {
        code = posix_spawnp(process_id, "picket", &actions, &attributes, arguments, environ);
    }
    posix_spawn_file_actions_destroy(&actions);
    return code;
}

// Reports whether the output in error has the program's error, and then leaves only that. The
// dynamic loader and the runtime can print warnings too.
static bool extract_failure(char *error) {
    static const char prefix[] = "picket: "; // The caller adds its own.
    char *line = strstr(error, prefix);
    while (line != NULL && line != error && line[-1] != '\n') {
        line = strstr(line + 1, prefix);
    }
    if (line != NULL) {
        memmove(error, line + strlen(prefix), strlen(line) - strlen(prefix) + 1);
    }
    return line != NULL;
}

static bool start_agent(char *error) {
    int output[2];
    if (pipe2(output, O_CLOEXEC | O_NONBLOCK) != 0) {
        return FAIL("start the agent: %m");
    }
    pid_t process_id;
    bool has_failed = (errno = spawn_program(&process_id, output[1])) != 0;
    if (has_failed) {
        (void)FAIL("share=host needs the program picket beside the extension or in PATH: %m");
    } else {
        int status = 0; // The host may take it.
        TEMP_FAILURE_RETRY(waitpid(process_id, &status, 0));
        int size = read(output[0], error, TEXT_CAPACITY);
        error[size > 0 ? size - 1 : 0] = '\0';
        has_failed = extract_failure(error) || (status != 0 && size > 0);
    }
    close(output[0]);
    close(output[1]);
    return !has_failed;
}

static attempt_result map_session(picket_session *session, const int *descriptors, char *error) {
    size_t cache_size = session->reply.cache_size;
    session->notifier = descriptors[1];
    char *cache = mmap(NULL, cache_size, PROT_READ, MAP_SHARED, descriptors[2], 0);
    void *memory =
        mmap(NULL, sizeof *session->memory, PROT_READ | PROT_WRITE, MAP_SHARED, descriptors[0], 0);
    session->cache_memory = cache != MAP_FAILED ? cache : NULL;
    session->memory = memory != MAP_FAILED ? memory : NULL;
    close(descriptors[0]);
    close(descriptors[2]);
    if (cache == MAP_FAILED || memory == MAP_FAILED) {
        return FAIL("cannot map %zu MiB of the agent's memory: raise RLIMIT_AS (ulimit -v)",
                    (cache_size + sizeof *session->memory) >> 20);
    }
    madvise(cache, cache_size, MADV_DONTDUMP); // A core dump would commit every page.
    madvise(memory, sizeof *session->memory, MADV_DONTDUMP);
    size_t offset =
        ((picket_cache_index *)(cache + session->reply.cache_index_offset))->priority_offset;
    return mprotect(cache + offset, cache_size - offset, PROT_READ | PROT_WRITE) == 0
               ? ATTEMPT_SUCCEEDED
               : FAIL("map the agent's cache: %m");
}

// Receives into error the answer to a packet whose sendmsg has returned size. Returns the answer's
// size, 0 if the agent has closed the socket, or -1. No signal extends the wait beyond deadline.
static int receive_answer(int socket, int size, int64_t deadline, int *descriptors, char *error) {
    for (bool is_waiting = size > 0; is_waiting;) {
        int64_t remaining_milliseconds = (deadline - picket_read_boot_time()) / 1000000;
        poll(&(struct pollfd){socket, .events = POLLIN}, 1, MAX(remaining_milliseconds, 0));
        size = picket_receive_packet(socket, error, TEXT_CAPACITY - 1, descriptors,
                                     SESSION_DESCRIPTOR_COUNT);
        is_waiting = size < 0 && errno == EAGAIN && remaining_milliseconds > 0;
    }
    error[MAX(size, 0)] = '\0';
    errno = errno == EAGAIN ? ETIMEDOUT : errno;
    return size < 0 && (errno == ECONNRESET || errno == EPIPE) ? 0 : size;
}

// Returns a value that changes when one of the files at the session's credential_paths does.
static uint64_t compute_credential_version(const picket_session *session) {
    uint64_t version = 0;
    const char *path = session->credential_paths;
    for (int index = 0; index < CREDENTIAL_COUNT; index++, path += strlen(path) + 1) {
        struct stat file = {0};
        stat(path, &file);
        uint64_t fields[] = {file.st_dev, file.st_ino, file.st_size, file.st_ctim.tv_sec,
                             file.st_ctim.tv_nsec};
        for (size_t field = 0; field < sizeof fields / sizeof *fields; field++) {
            version = version * 1000000007 + fields[field];
        }
    }
    return version;
}

// Proves that this process can read its key. Returns the result of sendmsg, or -1 and the path of a
// file that cannot be opened.
static int send_credentials(picket_session *session, const char **failed_path) {
    uint64_t version = compute_credential_version(session);
    int files[CREDENTIAL_COUNT], count = 0, size = -1;
    const char *path = session->credential_paths;
    for (; count < CREDENTIAL_COUNT; count++, path += strlen(path) + 1) {
        if ((files[count] = open(path, O_RDONLY | O_CLOEXEC | O_NONBLOCK)) < 0) {
            *failed_path = path;
            break;
        }
    }
    if (count == CREDENTIAL_COUNT &&
        (size = send_packet(session->socket, &(struct iovec){"", 1}, 1, files, count)) > 0) {
        session->credential_version = version;
    }
    int code = errno;
    while (count > 0) {
        close(files[--count]);
    }
    errno = code;
    return size;
}

// Only the heartbeat thread calls it, so the next heartbeat repeats a failure.
void picket_present_renewal(picket_session *session) {
    if (session->memory->state.presents_renewals &&
        compute_credential_version(session) != session->credential_version) {
        send_credentials(session, &(const char *){NULL});
    }
}

// error has the agent's list of paths, and the result is that of receive_answer. A file that cannot
// be opened counts as an error text of the agent.
static int present_credentials(picket_session *session, int64_t deadline, int *descriptors,
                               char *error) {
    memcpy(session->credential_paths, error + 1, TEXT_CAPACITY - 1);
    const char *failed_path = NULL;
    int size = send_credentials(session, &failed_path);
    if (failed_path != NULL) {
        (void)FAIL("load the credentials: open %.511s: %m", failed_path);
        return 1;
    }
    return receive_answer(session->socket, size, deadline, descriptors, error);
}

static attempt_result request_session(picket_session *session, const struct sockaddr_un *address,
                                      int64_t deadline, char *error) {
    struct stat config;
    if (stat(session->config_path, &config) != 0) {
        return FAIL("load %s: %m", session->config_path);
    }
    struct ucred peer;
    int descriptor = session->socket =
        socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0);
    if (descriptor < 0 ||
        connect(descriptor, (const struct sockaddr *)address, sizeof *address) != 0 ||
        getsockopt(descriptor, SOL_SOCKET, SO_PEERCRED, &peer, &(socklen_t){sizeof peer}) != 0 ||
        (peer.uid == geteuid() && !create_claim_file(address->sun_path))) {
        return errno == ENOENT || errno == ECONNREFUSED || errno == EAGAIN
                   ? AGENT_ABSENT
                   : FAIL("connect to the agent at %s: %m", address->sun_path);
    }
    if (peer.uid != geteuid()) {
        return FAIL("the agent at %s has user ID %u, expected %u", address->sun_path, peer.uid,
                    geteuid());
    }
    picket_session_request request = {AGENT_VERSION, config.st_dev, config.st_ino};
    struct iovec parts[] = {{&request, sizeof request},
                            {(char *)session->config_path, strlen(session->config_path)}};
    int descriptors[SESSION_DESCRIPTOR_COUNT] = {-1};
    int size = send_packet(descriptor, parts, 2, &claim_file, REQUEST_DESCRIPTOR_COUNT);
    size = receive_answer(descriptor, size, deadline, descriptors, error);
    int64_t send_time = picket_read_boot_time();
    if (size > 0 && error[0] == '\0') {
        size = present_credentials(session, deadline, descriptors, error);
    }
    if (size <= 0) {
        attempt_result result = errno == ETIMEDOUT ? AGENT_SILENT : ATTEMPT_FAILED;
        (void)FAIL("no answer from the agent at %s: %m", address->sun_path);
        return size == 0 ? AGENT_ABSENT : result;
    }
    memcpy(&session->reply, error, sizeof session->reply);
    session->clock_offset = session->reply.boot_time - send_time;
    return descriptors[0] < 0 ? ATTEMPT_FAILED : map_session(session, descriptors, error);
}

// After a failure too, the caller frees the descriptors and the mappings of session. An agent that
// is unavailable gives SQLITE_IOERR, and an invalid setting SQLITE_CANTOPEN.
int picket_connect_agent(picket_session *session, int64_t deadline, char *error) {
    struct sockaddr_un address = {.sun_family = AF_UNIX};
    const char *directory = getenv("PICKET_AGENT_DIRECTORY");
    const size_t max_size = sizeof address.sun_path - sizeof "/agent.socket";
    if (directory == NULL || directory[0] == '\0') {
        sprintf(address.sun_path, "/dev/shm/picket-%u/agent.socket", geteuid());
    } else if (directory[0] == '/' && strlen(directory) <= max_size) {
        sprintf(address.sun_path, "%s/agent.socket", directory);
    } else {
        (void)FAIL(
            "PICKET_AGENT_DIRECTORY is \"%.200s\", expected an absolute path of at most %zu bytes",
            directory, max_size);
        return ABI_CANTOPEN;
    }
    for (int attempt = 1;; attempt++) {
        attempt_result result = request_session(session, &address, deadline, error);
        if (result != AGENT_ABSENT) {
            return result == ATTEMPT_SUCCEEDED ? ABI_OK
                   : result == AGENT_SILENT    ? ABI_IOERR
                                               : ABI_CANTOPEN;
        }
        close(__atomic_exchange_n(&session->socket, -1, __ATOMIC_SEQ_CST));
        if (attempt == MAX_ATTEMPT_COUNT) {
            (void)FAIL("the agent exits at once: see the agent.log beside %s", address.sun_path);
            return ABI_IOERR;
        }
        if (!start_agent(error)) { // Its wait for an agent that accepts nothing outlasts deadline.
            return picket_read_boot_time() >= deadline ? ABI_IOERR : ABI_CANTOPEN;
        }
        // The start has its own timeout, and may have waited for the exit of the previous agent.
        deadline =
            MAX(deadline, picket_read_boot_time() + MIN_ANSWER_MILLISECONDS * INT64_C(1000000));
    }
}
