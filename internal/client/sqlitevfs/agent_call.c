// Carries a request to the agent through the memory of a channel.
#include <linux/futex.h>
#include <sched.h>
#include <stdio.h>
#include <string.h>
#include <sys/param.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "agent.h"

enum { MAX_READ_SPIN_NANOSECONDS = 500000 };

static int get_request_index(int operation) {
    return operation == OP_REPORT_SCAN     ? SCAN_REQUEST_INDEX
           : operation == OP_WAIT_FOR_LOCK ? WAIT_REQUEST_INDEX
                                           : CALL_REQUEST_INDEX;
}

static bool is_read(int operation) { return operation == OP_READ || operation == OP_READ_WAL; }

static bool may_store_commit(const picket_message *message) {
    return message->operation == OP_COMMIT || message->operation == OP_CONFIRM_COMMIT ||
           message->operation == OP_CONFIRM_WAL_COMMIT || message->frame.commit_page_count != 0 ||
           (message->operation == OP_UNLOCK_INDEX && message->argument == WRITE_SLOT);
}

static const char unknown_outcome_cause[] = "the session with the agent has ended during a call: "
                                            "if that was a commit, its outcome is unknown";

// The cause of a failed commit lasts until the next transaction.
static void fail_request(picket_channel *channel, picket_request *request, const char *cause) {
    picket_file_state *file = &channel->memory->file;
    int code = channel->session->memory->state.error_codes[request->message.operation];
    request->code = (code & 0xff) == ABI_IOERR ? code : ABI_IOERR;
    request->log_size = channel->has_reported_end || file->has_failed_commit
                            ? 0
                            : sprintf(request->log, "%s", cause) + 1;
    request->state = REQUEST_COMPLETE;
    if (get_request_index(request->message.operation) == CALL_REQUEST_INDEX) {
        file->needs_engine = true;
        file->has_failed_commit |=
            cause == unknown_outcome_cause && may_store_commit(&request->message);
        channel->has_reported_end = LOAD(channel->session->memory->state.status) < SESSION_DRAINING;
    }
}

void picket_start_agent_request(picket_channel *channel, picket_request *request) {
    picket_session *session = channel->session;
    picket_session_state *state = &session->memory->state;
    int operation = request->message.operation, index = get_request_index(operation);
    size_t size = request->message.payload_size;
    if (size > sizeof channel->memory->payload) {
        return fail_request(channel, request,
                            "share=host limits a read, a write or a URI to 64 KiB");
    }
    if (LOAD(state->status) < SESSION_DRAINING) {
        // The release of the write lock has tried to store a commit that is to be confirmed.
        return fail_request(
            channel, request,
            operation == OP_CONFIRM_WAL_COMMIT
                ? unknown_outcome_cause
                : "the session with the agent has ended, because either process has "
                  "stopped: repeat the transaction");
    }
    if (size > 0 && !is_read(operation)) {
        memcpy(index == SCAN_REQUEST_INDEX ? channel->memory->scan_payload
                                           : channel->memory->payload,
               request->payload, size);
    }
    picket_agent_request *shared = &channel->memory->requests[index];
    shared->message = request->message;
    shared->state = AGENT_REQUEST_PENDING;
    request->state = REQUEST_PENDING;
    if ((request->is_chained =
             LOAD(shared->is_polled) && COMPARE_AND_SWAP(shared->is_polled, &(uint32_t){1}, 0))) {
        return;
    }
    uint32_t number = 1 + (channel - session->channels) * REQUESTS_PER_CHANNEL + index, next = 0;
    do {
        shared->next = next;
    } while (!COMPARE_AND_SWAP(state->newest_request, &next, number));
    if (next == 0) { // The first request notifies for all.
        syscall(SYS_write, session->notifier, &(uint64_t){1}, sizeof(uint64_t));
    }
}

// The heartbeat thread closes the session before it ends all waits, so one side sees the other.
static bool wait_for_agent(picket_session *session, uint32_t *word) {
    COMPARE_AND_SWAP(*word, &(uint32_t){AGENT_REQUEST_PENDING}, AGENT_REQUEST_AWAITED);
    while (LOAD(*word) == AGENT_REQUEST_AWAITED &&
           LOAD(session->memory->state.status) != SESSION_CLOSED) {
        syscall(SYS_futex, word, FUTEX_WAIT, AGENT_REQUEST_AWAITED, NULL);
    }
    bool is_complete = LOAD(*word) == AGENT_REQUEST_COMPLETE;
    if (!is_complete) { // The word may have been overwritten too.
        STORE(session->memory->state.status, SESSION_CLOSED);
    }
    return is_complete;
}

void picket_finish_agent_request(picket_channel *channel, picket_request *request) {
    int operation = request->message.operation;
    picket_agent_request *shared = &channel->memory->requests[get_request_index(operation)];
    if (request->state == REQUEST_COMPLETE) {
        return;
    }
    if (request->is_chained && operation == OP_READ) {
        int64_t end_time = picket_read_boot_time() + MAX_READ_SPIN_NANOSECONDS;
        while (LOAD(shared->state) == AGENT_REQUEST_PENDING && picket_read_boot_time() < end_time) {
            sched_yield();
        }
    }
    if (!wait_for_agent(channel->session, &shared->state)) {
        return fail_request(channel, request, unknown_outcome_cause);
    }
    request->code = shared->code;
    request->message.result = shared->message.result;
    request->log_size = MIN((uint32_t)shared->log_size, TEXT_CAPACITY);
    memcpy(request->log, channel->memory->log, request->log_size);
    // After a failed read, SQLite can still use the previous content of its page.
    bool has_output = request->code == ABI_OK ||
                      request->code == (is_read(operation) ? ABI_IOERR_SHORT_READ : ABI_ERROR);
    if (has_output && (is_read(operation) || operation == OP_RUN_PRAGMA)) {
        memcpy((void *)request->payload, channel->memory->payload, request->message.payload_size);
    }
}
