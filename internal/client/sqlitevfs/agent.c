// A prototype of the transport to an agent. $PICKET_AGENT_SOCKET selects it for the whole process.
#include <errno.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include "glue.h"

typedef struct {
    picket_message message;
    int32_t queue_size, input_size;
} request_header;

typedef struct {
    int64_t result;
    int32_t code, log_size;
    uint64_t memory_offsets[sizeof(picket_shared_memory) / sizeof(void *)];
} reply_header;

static const size_t arena_size = (size_t)64 << 30;
const char *picket_agent_socket_path;
static char *arena;
static __thread int thread_socket = -1;

static void forget_socket(void) { thread_socket = -1; }

__attribute__((constructor)) static void read_environment(void) {
    picket_agent_socket_path = getenv("PICKET_AGENT_SOCKET");
    pthread_atfork(NULL, NULL, forget_socket);
}

static bool connect_thread(void) {
    struct sockaddr_un address = {.sun_family = AF_UNIX};
    strncpy(address.sun_path, picket_agent_socket_path, sizeof address.sun_path - 1);
    int descriptor = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), memory_descriptor;
    _Alignas(struct cmsghdr) char control[CMSG_SPACE(sizeof(int))];
    struct msghdr greeting = {.msg_iov = &(struct iovec){&(char){0}, 1},
                              .msg_iovlen = 1,
                              .msg_control = control,
                              .msg_controllen = sizeof control};
    if (connect(descriptor, (struct sockaddr *)&address, sizeof address) != 0 ||
        recvmsg(descriptor, &greeting, MSG_CMSG_CLOEXEC) != 1 || CMSG_FIRSTHDR(&greeting) == NULL) {
        close(descriptor);
        return false;
    }
    memcpy(&memory_descriptor, CMSG_DATA(CMSG_FIRSTHDR(&greeting)), sizeof(int));
    char *memory = mmap(NULL, arena_size, PROT_READ | PROT_WRITE, MAP_SHARED, memory_descriptor, 0);
    close(memory_descriptor);
    if (memory == MAP_FAILED) {
        close(descriptor);
        return false;
    }
    if (!COMPARE_AND_SWAP(arena, &(char *){NULL}, memory)) {
        munmap(memory, arena_size);
    }
    thread_socket = descriptor;
    return true;
}

static bool transfer_parts(bool sends, struct iovec *parts, size_t part_count) {
    for (size_t size = 0;;) {
        for (; part_count > 0 && size >= parts->iov_len; parts++, part_count--) {
            size -= parts->iov_len;
        }
        if (part_count == 0) {
            return true;
        }
        *parts = (struct iovec){(char *)parts->iov_base + size, parts->iov_len - size};
        struct msghdr message = {.msg_iov = parts, .msg_iovlen = part_count};
        ssize_t result = sends ? sendmsg(thread_socket, &message, MSG_NOSIGNAL)
                               : recvmsg(thread_socket, &message, 0);
        if (result == 0 || (result < 0 && errno != EINTR)) {
            return false;
        }
        size = result < 0 ? 0 : result;
    }
}

void picket_call_agent(picket_request *request, int queue_size) {
    int operation = request->message.operation, payload_size = request->message.payload_size;
    bool has_output = operation == OP_READ || operation == OP_READ_WAL ||
                      operation == OP_READ_SPILL || operation == OP_COPY_LAST_ERROR;
    request_header header = {request->message, queue_size, has_output ? 0 : payload_size};
    if (operation == OP_RUN_PRAGMA) {
        header.input_size = strlen(request->payload) + 1;
    }
    reply_header reply;
    void *payload = (void *)request->payload;
    request->code = ABI_IOERR;
    if ((thread_socket < 0 && !connect_thread()) ||
        !transfer_parts(true,
                        (struct iovec[]){{&header, sizeof header},
                                         {request->queue, queue_size},
                                         {payload, header.input_size}},
                        3) ||
        !transfer_parts(
            false,
            (struct iovec[]){{&reply, sizeof reply},
                             {payload, header.input_size < payload_size ? payload_size : 0}},
            2) ||
        !transfer_parts(false, &(struct iovec){request->log, reply.log_size}, 1)) {
        return;
    }
    request->code = reply.code;
    request->log_size = reply.log_size;
    request->message.result = reply.result;
    for (size_t index = 0; index < sizeof reply.memory_offsets / sizeof(uint64_t); index++) {
        reply.memory_offsets[index] += (uintptr_t)arena;
    }
    memcpy(&request->memory, reply.memory_offsets, sizeof request->memory);
}
