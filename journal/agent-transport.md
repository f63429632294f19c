# The agent's transport

## Problem

The processes of one server are to share an owner, the agent. The engine was divided from SQLite's callbacks for that, and each connection got a [private WAL index](private-wal-index.md).
Only a second transport can show that the interface between them suffices.

## The prototype

Commit `c762cc1c` adds one in about 500 lines, and the next commit removes it. `picket agent SOCKET` links the engine, and a host with `PICKET_AGENT_SOCKET` starts no Go runtime.
Each thread sends its messages, payloads and write queue through a Unix socket. One memory file has the shared state and the block cache, whose tables hold offsets. The agent watches a pidfd for each worker.
It is not fit for use: workers can write all of that memory, nothing is validated or freed, and it handles neither a stopped worker nor its own crash.

All figures are from five nodes on tmpfs, at a load average of 20 to 50, so the times are rough.

| Check | Result |
|---|---|
| `wal_differential.c` through the agent, 16 seeds | No difference from a local file |
| Its `bench/agent/kill_workers.py`: four forked writers, and 500 kills in each journal mode | 11,964 commits. None was lost or partial, and `integrity_check` passed after each kill |
| From a kill until another process has the write lock, behind the three other writers | Medians of 9 and 11 ms; at most 96 ms |
| An open and a close of a database that the agent holds, from Python | 0.22 and 0.54 ms |
| `fleet run server --databases 32 --rate 0`, in process and through the agent, alternating | 40,500, 22,200 and 19,400 commits/s against 15,400, 16,000 and 14,800; all databases verified |

It found one fault in the interface: the engine replaced the page of a rewritten frame inside the write queue, which is lost with a copy, and 2 of 16 seeds read wrong rows. The glue does that now.
A socket for each thread reached at most 0.77 of the rate in process, and the target is 0.9. So requests need a queue in shared memory, with one notification for many, as in `handoff.c`.

## Remaining steps

The first four are independent of each other.

1. **Shared memory.** Take the prototype's block cache. Gather a volume's namespace, size and lease deadline in its `DatabaseState`, and free that after the last worker has unmapped it.
   Workers map both read-only, so the cache's priorities, the hit count and the `LockTable` need writable pages of their own. Measure the loss of huge pages.
2. **The transport.** Choose it for each file in `call.c`, `cache.c` and `lock_table.c`, and for a journal's spill file by its database. State each operation's direction of payload in `engineabi`. Send the worker's absolute `config` path with the open.
   The last error and `OpCloseDatabases` must become those of a `Session`. The Go driver calls `engine.Acquire` directly, and needs messages for that.
3. **Validation.** The engine trusts a message and a `FileState`, and a panic or `errCallOrder` fails the whole database. It must work on a checked copy, keep the holder and the generation itself, and fail only that session.
   All workers of a database write its `LockTable`, so the engine must check it against their `Claims` and repair it. A commit in a rollback mode needs the check that `checkWriter` makes in WAL mode.
4. **The process.** Start on demand, a private directory, peer credentials, a version check and the exit when idle.
5. **Workers that end or stop.** The prototype's `abort.go` releases a killed worker's locks. It waits for all of that worker's calls, so it should cancel their waits for locks. Revoking a stopped worker needs heartbeats, and a token that the glue checks with the generation.
6. **The agent's crash and upgrade**, and `reacquire=1`. Commit numbers restart with each ownership, so a connection must forget its snapshot when it attaches again.
7. **Group commit**, and the shared cache of `mode=ro`, on [the versioned store](private-wal-index.md#one-versioned-store).
