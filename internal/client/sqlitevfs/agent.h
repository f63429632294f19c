// The transport to the agent. engineabi/agent.go describes its packets and its shared memory.
// A parameter called error has TEXT_CAPACITY bytes, and receives the cause of a failure.
#ifndef PICKET_AGENT_H
#define PICKET_AGENT_H

#include "glue.h"

#pragma GCC visibility push(hidden)

// One connection's part of a session. Neither is ever freed, so a stale pointer stays harmless.
struct picket_channel {
    struct picket_session *session;
    picket_channel_memory *memory;
    char *database_memory; // NULL before the open, and MAP_FAILED after a failure.
    bool is_used, is_waiting;
    uintptr_t thread; // That of the last start of a transaction. See picket_mark_transaction.
    bool has_wal;
    const picket_database_record
        *claim;            // NULL unless it has opened that for writing with takeover=1.
    bool has_reported_end; // Of the session. A rollback must not replace that cause.
};

typedef struct picket_session {
    struct picket_session *next;
    const char *config_path;
    int socket, notifier;
    picket_session_memory *memory;
    char *cache_memory;
    picket_session_reply reply;
    int64_t clock_offset; // At least the agent's CLOCK_BOOTTIME minus that of this process.
    int user_count;       // The used channels, and the waits for locks.
    int channel_count;    // Those that have ever been used.
    bool is_connected, has_thread;
    char credential_paths[TEXT_CAPACITY]; // Three, each with a final NUL.
    uint64_t credential_version;          // Of the files that the agent has received last.
    picket_channel channels[MAX_CHANNEL_COUNT];
} picket_session;

// agent_start.c
int picket_receive_packet(int socket, void *data, int capacity, int *descriptors, int count);
int picket_connect_agent(picket_session *session, int64_t deadline, char *error);
void picket_close_claim_file(void);
void picket_present_renewal(picket_session *session);

// agent_session.c
picket_channel *picket_open_channel(const char *config_path, int *code, char *error);
void picket_mark_transaction(picket_channel *channel, bool has_wal);
bool picket_may_use_session(picket_session *session);
bool picket_map_database(picket_channel *channel, picket_shared_memory *memory);
bool picket_has_claim_in_other_session(const picket_channel *channel);
void picket_close_channel(picket_channel *channel);
bool picket_set_waiting(picket_channel *channel, bool is_waiting);
bool picket_poll_closure(picket_session *session, int milliseconds);

// agent_call.c
void picket_start_agent_request(picket_channel *channel, picket_request *request);
void picket_finish_agent_request(picket_channel *channel, picket_request *request);

#pragma GCC visibility pop

#endif
