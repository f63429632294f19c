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

## The design

[The design page](../docs/design/agent.md) describes the result, and [another page](reopen.md) the reopening of connections.

| Question | Choice | Rejected |
|---|---|---|
| A worker's end | The socket closes, and a fork handler closes the child's copy. Heartbeats cover a raw `clone` | A pidfd, which needs a common PID namespace |
| A stopped worker | A heartbeat thread, which ends with the last connection | The state in `/proc`, for the same reason |
| Freeing shared memory | A memory file for each session and database, which the kernel frees | One arena. A stopped worker could write to reused memory |
| The cache's priorities | An array of their own, the only writable part | Reports of uses, which a reader without misses would never send |
| The lock table | Shared, and checked against each connection's claims | A word for each connection, which each lock would have to scan. So garbage can still fail another worker's concurrent transaction |
| Journals and temporary files that spill | The worker's own Go runtime, started at the first spill | The agent. Its restart would lose temporary tables |
| `"share"` in `client.json` | C scans for that key, and the agent validates the file | Asking Go, which would give every worker a runtime |
| The default directory | `/dev/shm` | `XDG_RUNTIME_DIR` differs between cron and a login, and `/tmp` under `PrivateTmp` |

## Measurements

All are from two cores of a 32-core VM, which also ran the five nodes, at a load average of 15 to 60. They are rough. Runs alternate, and the data is on tmpfs.

| `fleet run` | In process | With `--agent` |
|---|---|---|
| `server --rate 0`, when each futex wait had a timeout | 11,782 and 12,432 commits/s | 10,573 and 10,101 |
| The same after the heartbeat thread took over that timeout, which was 1.3% of the profile | 10,514, 13,388 and 16,610 | 10,279, 12,494 and 17,584 |
| `lone` | 3,110, 3,880 and 4,016 | 2,198, 2,548 and 3,608 |
| `cold` | 2,249, 2,447 and 2,201 reads/s | 1,220, 1,149 and 1,155 |
| The same once both sides spin for a lone chain of misses | | 1,558, 1,718 and 1,590 |
| `lone --workload read --rows 400000`, where only the private cache has huge pages | 364,000, 278,000 and 373,000 reads/s | 289,000, 314,000 and 389,000 |

Without the parameter, `server --rate 0` gave 12,441, 9,722 and 16,097 commits/s before the change, and 10,605, 11,214 and 14,679 after it.

`bench/agent/requests.py` has four processes that connect for each request. This is one run of 3 s on the machine's disk:

| Mode | A local file with `synchronous=FULL` | `share=host` | An open and a close |
|---|---|---|---|
| DELETE | 297 commits/s, p99 238 ms | 536, p99 18 ms | 0.20 ms |
| WAL | 302, p99 138 ms | 607, p99 14 ms | 0.18 ms |

In `TestFaultsAtRandomInstants -fault-factor 30`, another process had the write lock a median of 8 ms and at most 64 ms after each of 900 kills. 180 restarts of the agent by `SIGTERM` failed no transaction.

## Wrong guesses

A model found the first two by running all of `test/sqlite` with an agent for each process, and the others in long runs of the fault test.

- **That the payload of a failed read is unused.** A rollback in WAL mode reloads pages in place. The glue copied the channel's previous page there, and R*Tree reported `SQLITE_CORRUPT`.
- **That a host closes its connections.** After `pthread_exit` of `main`, the heartbeat thread kept the process alive.
- **That an unlock may fail once the session has ended.** SQLite then assumes a hot journal, and waited up to 18 s for an exclusive lock.
- **That the calls after a commit may fail too.** A worker that was stopped during a stored WAL commit was told to repeat it.

## What remains

- Group commit, and the shared cache of `mode=ro`, on [the versioned store](private-wal-index.md#one-versioned-store).
- The agent's queue and `handoff.c` are two small implementations of one idea, with indexes and with pointers. The agent neither spins for a lone writer nor uses `Session.StartRead`.
- The retention of 1 s after a close is the main difference that `test/sqlite` shows with `"share": "host"`: a restore, a deletion or another owner's default open directly after the close is refused. Seven such tests were repeated without the retention, and passed. A default open could wait at least that long before it fails on a live owner.
- `awaitPendingOpen` recognises its own lease by the process ID. An agent can hold it for another configuration, and a short `lock_timeout` then waits behind a longer one.
- `ATTACH` does not inherit `share`, as it does not inherit `config`. The glue selects the agent in `xOpen`, before SQLite names the connection. Inheritance would defer every open to `SQLITE_FCNTL_PDB`, whose result SQLite ignores.
