# The fault check on real processes

## Problem

The simulation runs the protocol without SQLite, sockets, etcd or a real disk. The promises are about what an application sees, so
they also need a check from outside, by a model that did not write the product, that scales to ten million commits.

## Design

**Where to record.** A writer that records itself loses its last events to SIGKILL, or needs a write before every operation. The
recorder instead sends statements to a child process over a pipe, and takes the times. An operation then looks longer than it was, which
never causes a false violation.

**How to check.** A search for a linearization, as in Porcupine, has to branch on every commit of unknown outcome. I did not try it.
Each transaction instead writes a unique ID, and the recorder notes the ID it was built on. The last read then fixes the whole
sequence, and every check is a lookup. A head row alone would miss a stale page elsewhere, so each transaction also adds a known amount
to `sum(id * value)`, and each read validates every payload and runs `integrity_check`.

**Clocks.** P1, the digests and the main test of P2 use none. Recorders take the wall clock once and the monotonic clock afterwards, so
clock changes during a run do not reach the history.

**One bad disk at a time.** Damage that nothing has read would still be there at the next wipe, which makes two bad disks. The damage fault
therefore ends by replacing the disk. Separate tests prove the repair: they delete the other two replicas' stripes afterwards, and read
everything from the repaired one.

## A corruption that the other tests missed

In one of the first six runs on VMs, about 40 s in, a database failed `integrity_check` for good with "Rowid 184 out of order". A node had just
restarted with two holes in its shard log. It had lowered the version of four shards of that database, but all the bad pages were in a fifth,
for which it logged no loss.

Recovery detects lost runs by counting them. A replica that was dropped and created again numbered its runs from 1 again. If a hole took
the tombstone and the new replica's first runs, the old replica's runs had the right numbers and the count matched. Their blocks were stale,
with valid checksums. SQLite then wrote on top of them, so one bad disk damaged all three copies.

The node's groups had been moved away and back seconds before, which fits, but drops are not logged, so that step is inferred. A unit test with
that sequence returns a stale block, and passes since serials start at the end of the log. The existing test flipped single bits, which never
takes three consecutive entries. My first version of the new test passed without the fix too, because its hole was too small.

## An open that failed on a healthy database

One of 64 runs (6.6 million commits) had an open return `SQLITE_CANTOPEN` with "commit log is not a chain: LSN 965 follows LSN 957". The contender
had its epoch when its links were cut. Two later owners committed meanwhile, and later opens found the log intact. It must have read the members' logs
at different times, so that their union had a gap. No data was at risk, but P4 allows only `SQLITE_BUSY` and `SQLITE_IOERR`, and the message claimed data loss.
Such a gap needs an entry of a higher epoch, so the open now retries when it sees one. A unit test covers the rule; nothing reproduces the timing.

## The check after the changes for speed and scale

By a model that wrote none of the product before this check. It compared the documented promises with the tests.

| Promise | Recorded histories | Otherwise |
|---|---|---|
| P1 to P3, in every journal mode and at every `synchronous` level | Yes | |
| P4 and P6 | Yes, except unreachable stripes and the count of flushed copies | The simulation |
| P5 | Yes, for up to 40 databases | `bench/fleet` for 4,000 |
| Power loss of all machines needs no operator; clocks may jump; monitors may all stop | Yes | |
| A process may have any number of connections and threads; `SQLITE_BUSY` between them commits nothing | **Added** | `test/sqlite` |
| Databases share a process's cache, memory budget and connections | **Added** | |
| The default lease, whose renewals have their own lane, and the default stripe size | **Added** | |
| `picket_drop_cache`, `picket_check_connection` | **Added** | |
| Large commits, a lone writer that reads its own replies, the read lane | The workload had them: the proxies copy bytes, so they keep the lanes. Commits above 1 MiB are now counted | |
| Full disks, scrubbing, adding, draining and replacing servers, rolling restarts | No | Directed tests in `test/fault` and `test/membership` |
| The Go driver, `ATTACH`, `fork`, `locking_mode=EXCLUSIVE` | No | `test/sqlite` |

No history is known to reach the slower renewal of a process with 16 idle leases.

Every writer had had a process and a connection to itself. To see what that hid, I built an extension whose cache key has the epoch instead of the volume's
namespace, so that two databases can share blocks. The earlier test passed 2 of 2 runs with it. The present one failed 2 of 2, both because a
shard stayed stale on all three replicas, before the history was checked. With the race detector on 2 cores a round has 4,454 to 5,656 commits, against the minimum of 1,000.

### A PRAGMA that raised `MemoryError`

The first run with second connections had 45 crashed writers. On a healthy connection `PRAGMA picket_check_connection` gave SQLite no result. SQLite also uses the result as the
column's name, and Python takes a NULL name for a failed allocation. Only the Go driver had called it. It now answers `ok` (`24a634c`), and `TestConnectionsWorkAgainAfterOutage` failed first.

### A checkpoint on one member

Seed 766,400 at `bfeceae` ended with a record on two of three members, 140 s after the faults. The record had committed on two copies, as P6 allows there. Its checkpoint reached the stripes, and only
one member's lock object. The next open adopted that checkpoint, and so had nothing to write. Then that member's disk was rolled back. The group needed the record again, but members
restore copies only for logs without an owner, and the idle owner believed that it was checkpointed. Nothing was lost.

| Option | Outcome |
|---|---|
| The open stores the checkpoint on a majority | Fixes it, but the open gains a round trip and a way to fail. `TestRuleTrimFollowsOwnCheckpoint` failed |
| The barrier stays in the backlog unless a majority of the grants has the checkpoint | Chosen (`450183c`). The ordinary idle checkpoint stores it, with its retries |

`TestRegressionAdoptedCheckpointReachesMajority` fails without the fix, with the seed's message.

### Time limits on an overloaded machine

Both runs of `-databases 40 -duration 240s` on one 8-core VM failed, and I changed neither the product nor the limits for them. A single round with 40 databases had passed before.

- **P4, five times.** A full read took 51 to 66 s, and returned the right result. All five were in processes with 20 databases.
- **P5, three times.** An open came 32 s after a kill. The killed process was a contender, and each database had a live owner in a read of 33 s. The checker does not distinguish a contender's kill from
  an owner's, so these are no violations of the promise. The one open that I traced succeeded 2 s after the owner's read ended.

The VM had 60 to 100 runnable threads, and a small commit took 36 ms on average in that minute. I repeated the read alone, with a budget of 4 MiB and `cache_size=10`:

| Databases in the process | Condition | Cache misses of a read | Time |
|---|---|---|---|
| 1 | Healthy | 23 | 0.07 s |
| 20 | Healthy | 589 to 811 | 0.76 to 0.95 s |
| 20 | One node paused | 674 to 838 | 0.66 to 0.79 s |
| 20 | One node killed | 705 to 899 | 0.91 to 1.03 s |
| 20 | 70 busy loops on the machine | 448 to 720 | 4.7 to 6.5 s |

So a stopped node does not slow such a read, and a busy machine does. 800 sequential round trips of 36 ms are 29 s, and that minute had at least 15 faults, several of them outages. That fits, but it is an estimate:
the history does not have a read's misses, and I did not reproduce 66 s alone. A statement has no time limit while each of its reads succeeds, which `docs/guarantees.md` now says.

### The cause and the fix

A build with timers in the read path, in the real test, confirmed the estimate. The slowest reads had 850 to 1,800 misses of one block each, one after another, at 13 to 26 ms.
Waits for faults were about 3 s of 22, and waits for leases and chunks nothing. I had suspected the cache of eight chunks. The CPU profile was flat.

The test's updates scatter a table's leaves, which read-ahead in file order cannot follow. [Read-ahead now follows the B-tree](client-cache.md#fragmented-b-trees), and the hedge delay of reads follows
their latency. The test's limits and workload are unchanged. So is P5's rule, which also times the kill of a contender. It can report a violation where the promise has none, if an owner keeps its database for 31 s, but hides none.

| Run with `-databases 40` | Commit | Commits | Longest operation | Longest time from a kill to an open | Result |
|---|---|---|---|---|---|
| 240 s on an 8-core VM | `bd1d3fb` before its rebase | 123,498 | 21.4 s | 19.7 s | Passed |
| The same, on another VM | `62a008e` | 88,006 | 34.9 s | 17.6 s | Passed |
| The same, next on that VM | `62a008e` | 86,905 | 32.3 s | 14.9 s | Passed |
| 240 s, 8 cores shared with builds, load average 60 to 90 | `053f84e` | 35,336 | 38.9 s | 18.8 s | **Failed** the traffic minimum of 40,000 commits |

The builds on VMs include other changes too, so these runs do not isolate the gain of read-ahead; the counts of misses do.

In a short run before the change, three writers died at one instant, without output. All three were paused, and the shell that had started the test ended at about that time.
A stopped `sleep` dies of `SIGHUP` under the same conditions, and a running one does not. Keep the parent shell until the test ends.

The other short runs on those shared cores passed, with longest operations of 23 and 29 s before the change, and 18 to 28 s during the work. They
show no gain by themselves: once a process has 160 reads in flight, its share of the processor is the limit.

## Mistakes in the test

- `integrity_check` reports a failed read as a row, "unable to get the page. error code=266". The first recorder took that for damage, and failed
  five of six runs and the first run on separate machines. It now records `SQLITE_IOERR` if that is the check's first finding. Any other first
  finding is still a violation.
- The recorder assumed that SQLite ends a transaction after every error. After `SQLITE_CORRUPT` it does not. It now rolls back itself.
- The first one-full-disk test gave the node 200 MB for 100 MB of logs and a share of 150 MB, so its repair could never end. The disk is now 400 MB,
  and as full as before.
- Two runs with the race detector had 828 and 0 commits. I had replaced `libpicket.so` under them with a build whose map encoding had changed, which is the
  likely cause: I did not capture the error text. The traffic minimum failed both. With matching builds two runs passed.

## Review of the changes to the tests

By a model that wrote neither the tests nor the changes.

| Change | Verdict |
|---|---|
| A read error in `integrity_check` counts as `SQLITE_IOERR` | **Less strict, now fixed.** The reason is right, but the recorder also dropped the statement's row validation, transaction and digest, which SQLite had returned as results. They are checked again. Only the rest of that `integrity_check` is excused, and the final read needs a complete one. "failed to get page" has no error code, so lasting damage of that kind shows as a missing final read |
| `ROLLBACK` after an error | As strict. No promise says that an error ends the transaction, and the read still follows |
| A tmpfs of 400 MB instead of 200 | As strict. The filler still has to end with `ENOSPC`, and the workload and the test with all disks full are unchanged |
| Simulation: the quorum audit ignores chunks once a run has corrupted a disk | **Loosened after a failure.** The old check was wrong for the corrupt node, but the new one excuses every node for the rest of the run. Runs without corruption and all reads still check chunks. Not narrowed |
| Simulation: the audit takes a record's chunks from its payload | As strict, and it adds early uploads. It searches for checksums as bytes, so a change of that encoding would empty it silently |
| Simulation: fewer fault types per run, fewer permanent drains, a default of at least 200 seeds instead of 400, a tenth of them under the race detector | Same commit as two new faults, for coverage and time. I saw no sign that it hid a failure: seed 228 failed afterwards, and the product was fixed |
| `408b33b`: `Kill` and `Pause` compare the listed threads with the thread count, and one test retries a `Listen` | As strict. They wait for more than before, and the `Listen` is set-up, not a check of the product |
| `62b23a5`: `failAtDiskOperation` restarts a node whose power it cuts just after the fault has ended | As strict. The power loss comes at the same operation, with the same random draws. Only the restart that ends every such fault is no longer lost, and a node that stops by itself still fails the run |
| `84f261a`: the repair tests let the first round end before the map changes | As strict. Only the set-up changes, and the race made a node report one more stale shard, which is the safe direction |

### Review of `0e469a7`, one generation for a batch's majority

**Right, but incomplete: commits could still be lost.** The owner counted by the generation in its requests, and a node compared that with its own only before it
wrote. So: A acknowledges, C's flush stalls, A is wiped and repaired while C still lists its old version, the status is healthy, C acknowledges under the old
generation, the log is trimmed, and C is wiped. `writeChunk` already checked again after its write, and `writeShard` now does (`ac322fc`).
`TestRegressionBatchFlushSpansRepair` loses the commit without that.

- My first version of the scenario passed without the fix. It checkpointed by closing, and a close does not retry a `SetCheckpoint` that has a stale generation, so the log was never trimmed.
- By reading only: a reply took its map version after the shards were listed. `02d75c8` closes that, and a third path, on which the status was healthy before the wiped replica had compared its shards.
- The fix's own scenario failed 2 of 1,000 runs before `02d75c8`, both with the wiped replica still behind after a healthy status, and 0 of 1,000 with it.

### Review of the changes for speed and scale

By a model that wrote none of them: the product code from `408b33b` to `7fa900c`, and every change to an existing test. It found no way to lose a commit,
give a wrong answer or admit a second writer. What it checked about the kernel and the runtime is in [assumptions.md](assumptions.md#the-changes-for-speed-and-scale).

| Fault | Test, seen to fail first | Fix |
|---|---|---|
| A node at `408b33b` refuses the renewal and read lanes, so a newer client got `disk I/O error` after 10 s | A run of the two builds | Nodes are upgraded first, as the changelog says. `66f5569` made the client fall back to the control lane; it was removed, as it served only old programs |
| Every open failed if the cache's maximum of 1 GiB could not be mapped | `TestUnmappableMaxSizeLeavesCacheAtSize` | The cache keeps its initial size |
| After a commit of more than 512 blocks, a volume kept its payload in memory | `TestDecodedChangesRetainNoPayload` | The retained slice is cleared |

While the fallback existed, five nodes and three monitors were upgraded from `408b33b` one at a time, under an old and a new client. Each client made 36,000 commits on 18 databases and verified them.

| Change to a test | Verdict |
|---|---|
| `066e7f5`: offline corruption is one step with its power cut | As strict. That damage was always meant for a stopped node |
| `066e7f5`: the operator replaces a node if a group has two destroyed members and no spare | **Less strict for liveness, in that one state**: two seeds that never recovered now pass with help. No safety check changed, the state is beyond the loss of one replica, and `docs/operations.md` names the step |
| `6bf11bd`: the log's initial size is read after its spare segment exists | As strict. Only the set-up changes |
| `TestCachedReadLeavesInvalidBlocksToTheBlockingRead` first makes a point read | As strict. A cached read now needs the open file, and the added call is checked too |
| `TestFileOperations` opens with `OpenUncached` | As strict. Its short read falls back to the plain one |
| The others | Types, shared functions and added assertions |

**Differential seed 20064: the comparison was wrong.** Both connections that had the WAL open closed, while a blocked exclusive connection kept its shared lock. SQLite then leaves a local
WAL file with its frames. Picket's frames are already in the store, so its counts restart, as `docs/sqlite.md` says. In exactly that state the test now checkpoints and
truncates the reference's WAL (`5d51430`). It skips no statement and masks no result. Seeds 20060 to 20185 pass. The reviewing model wrote this change, and a second model found it acceptable: rows, errors and all later counts are still compared exactly.

Left as they are, by reading only:

- A restarted node asks the sources of six groups at a time. Groups whose sources are silent hold a slot for 3 s each, and delay the others' merges. [Fixed since](merge.md#silent-sources).
- The last close of a removed shard file frees its blocks under the shard's mutex.
- A panic under a `spin.Mutex` without a deferred unlock now makes its waiters spin instead of sleep.

### Review of `450183c` and `bfeceae`

By a model that wrote neither.

**`450183c`, a checkpoint on a minority: right.** It only disables a shortcut, so the barrier takes the path of any recovered record: the idle checkpoint
stores it on a majority, with retries. The count errs on the safe side, because a member that did not grant is no holder, and a checkpoint that is newer
than the grants has none. A new database has LSN 0, which every grant holds. A needless `true` costs one checkpoint without blocks.
The regression test passed 20 of 20 runs, and failed 20 of 20 without the new condition.

**`bfeceae`, shared processes and second connections: as strict**, by reading only.

| Change | Verdict |
|---|---|
| The checker | Stricter. No rule or limit changes, and there are two more traffic minimums |
| The paused time of an operation | Stricter. Only the overlap with a pause is excused, where it was the whole pause |
| `Kill` and `Pause` events have no session | As strict. The checker never read it, and each database of the process gets the event |
| A read during another connection's commit | It is checked like every read, and does not set the parent of the next transaction |
| Only a process's first writer injects faults | The others get its kills and pauses at arbitrary points, but not the directed read after a pause. Half of the databases keep their own process, and all of the earlier faults |
| Durations stop growing at a lease of 4 s | Identical up to 4 s, which includes the default of `fault.test`. **Milder above**: at 10 s, the default of `faultcheck`, 3 of 8 pauses outlast the lease instead of 3 of 4. Faults of servers are shorter and further apart |

### Review of the changes after `b2f6288`

By a model that wrote none of them: the product's whole diff, and every change to an existing test. It found no way to lose a commit, give a wrong answer or admit
a second writer. Both faults that it found cost availability, and both are in the new transfer window.

**A bulk read failed with one silent replica.** Its hedge delay was twice the latest transfer's latency, up to 5 s, and an attempt also ends after 5 s. So after one transfer of 2.5 s,
as any outage produces, every attempt asked only the first replica. If that one was silent, the read gave `SQLITE_IOERR` after 20 s, and a failure does not update the latency.
The avoidance of an overtaken replica also counted from the start of the read, so a hedge of 1 s used it up. The delay is now at most 2 s, and the avoidance starts at the end (`d1f7a49`).
`TestRegressionBulkReadAvoidsSilentReplicaAfterSlowTransfer` failed first.

**A transfer without a majority delayed those with one.** A batch for a shard with two stopped replicas holds the third node's window for 10 s. A large commit to those three
and two others waited 9 s in a test of the limiter, and by reading could fail behind a second such batch. A waiting transfer now ignores the windows of silent nodes after 10 s, which leaves a delay of up to 12 s.

No test could have found the first. The seeds have stripes of at most 16 blocks, and the fault test had 64 KiB, so only the run on separate machines made bulk reads of blocks. The fault test now has `-stripe-size`.
The promises are unchanged, so I broke each new mechanism instead, for 200 seeds or one round:

| Broken | Seeds that failed | Fault test |
|---|---|---|
| A prefetched log is reused although the grants have a later record | 1 of 200 | **Passed** |
| A read of a WAL frame does not end the stream | No SQLite | 1,885 violations |
| A fold keeps the filter of the runs | 34 of the first 73 | Not run |

The first needs a commit late in a lease without a renewal. `TestRuleGrantsConfirmPrefetchedLog` now does that, and `TestMutations` checks that it fails without the comparison.
A node's helpers start at 16 connections in one batch, which few histories can have reached; `TestRequestsOfAllCommitConnectionsShareOneBatch` has 100.

| Change to a test | Verdict |
|---|---|
| `86b2173`: a bubble runs on one thread under the race detector | As strict. No check, seed or limit changes, and the detector reports by happens-before order. Runs without it still use all threads |
| `e9d5bb8`: the lock store's full-disk test lets compaction finish after each checkpoint | **Milder pace, acceptable.** The test no longer requires that an unpaced writer never sees a full disk of 60 segments, which nothing promises: a client retries that status for 1 s. The fence, the checkpoint and every write must still succeed, so space that is never freed still fails it. The other two callers are unpaced as before |
| `74f4ec3`: the pacer's test measures the first fold only | As strict. The bounds and the minimum of 10 flushes are the same, and the content is still verified after a complete fold |
| `44ed868`: the takeover test makes one wide commit before the proxies hold the next | As strict. Only the set-up changes. A proxy must still hold the whole commit, which must still fail, and the ledger checks the added one. The scenario no longer kills a writer in a handshake, which it never meant to |
| The update window's test waits 650 ms before a confirmation | As strict. A faster one now grows the window, which a new test covers |
| The others | Renamed constants, shared functions, more connections and added assertions |

Left as they are, by reading only:

- A hedged bulk read counts its own hedge delay as latency. With a silent first replica, reads that are more than 1 s apart double the delay, up to 2 s, until another transfer to one of its nodes is fast.
- A transfer whose nodes are silent can take 22 s to fail: 10 s in the queue, 10 s in flight and 2 s for the ping. A queued one has no timeout while others to its nodes succeed.
- A panic during a transfer leaves its bytes in the windows.

### Time limits that the seeds found

The review above missed these. Two runs of 100,000 seeds had four failures, none with a loss or a wrong answer. I stopped a run at `2a8315a` after 3 minutes without a failure, to restart it with the third fix. The tests' limits are unchanged, and the model that reviewed also wrote the fixes.

| Seed | Failure | Cause | Fix | Test, seen to fail first |
|---|---|---|---|---|
| 1,066,152 | A commit failed after 41.0 s, against 40 s | Nodes refused another database's batch at once, but answered pings. That counted as overload, so the batch was repeated for 30 s, and kept its slot | A transfer that half of its nodes refuse is not repeated (`637f4f3`) | `TestRefusedTransferIsNotRepeated` |
| 1,056,495 | The same, after 40.3 s | The same. With the first fix alone the two seeds still had commits of 34 and 39 s: a commit with a full backlog waited 10 s for each other database's failing batch, also before the transfer windows. Eight databases gave 80 s | It fails once the process has written no part of any batch for 20 s (`2a8315a`) | `TestRegressionCommitBehindFailingBatchesHasBoundedTime` |
| 1,098,245 | A record of a three-node cluster had two copies 140 s after the faults | Its owner closed without a checkpoint. The third member had missed every record, knew of no ownerless log, and so visited the group in every fifth pass, after 150 s in that seed | Every fourth pass (`fd6fc2f`), which is 120 s there and four minutes by default | `TestRegressionUnknownOwnerlessLogIsCopiedWithinFourPasses`, added later |
| 1,208,544 | An open failed after 42.7 s, against 42 s | Its lease had lapsed, so nodes refused the deadline of its large last record. The first fix takes that refusal for overload | A large write is repeated only under a valid lease (`346346a`). The seed's open then fails after 25.9 s | `TestRegressionLargeWriteIsNotRepeatedWithoutLease` |

The first fix alone made both of its seeds pass. I went on because 39 s was so near the limit. The seeds have at most three databases, which is why they had never shown the queue.
It remains for a close, and for a commit while other databases' checkpoints succeed. Failing a batch that has waited long for a slot would bound both, but would fail healthy databases behind unavailable ones. I did not try it.
None of the fixes was measured under overload, where a commit can now fail after 20 s without any progress instead of waiting.

**Seed 1,208,544 did not replay at first.** It failed every time on the VM and passed every time here, with the same program. A spill calls `os.Getenv` once more if `TMPDIR` is set, and the lock in that call is a point of
preemption for the seeded scheduler. The runner now always sets it. I first suspected the number of cores.

### Waits behind failing checkpoints

| Wait | In the simulation, before | Change | After |
|---|---|---|---|
| A large commit behind a checkpoint's part that gets no reply | 9.7 s | Records and chunks have windows of their own | Under 0.1 s |
| A healthy database's close behind 7 others' failing batches | 70 s | Open volumes wait for a batch slot one at a time, and closing ones skip that queue | Under 12 s |
| 7 failing closes at once | Over 40 s | A close has the deadline of a commit with a full backlog: 20 s, extended by each part that the process writes | Under 23 s |

The tests are in `test/simulation/transfer_test.go`. The second window lets a process have twice the minimum in flight to a node; I did not measure that under overload.
Failing closes still queue behind each other while other checkpoints of the process succeed. Counting only a volume's own progress would bound that, but would fail the closes of a healthy process after a bulk load.

That deadline replaced the stall counter in `waitForCapacity`. It was also meant to replace `countRefusals` and `isRepetition`, and cannot. Their tests have no progress in any case, and require different
times: a transfer to silent nodes that answer pings continues for 20 s, while a refused one, or one without a lease, ends after 10 s. So something must classify the failure, and that is all the two do.

### The durations at long leases

`bfeceae` had capped the durations at those of a 4 s lease, because P5's check counts from every kill, also of a contender, and through outages. At a 10 s lease one outage lasts up to 37.5 s, and a paused owner's
session longer, so the original check demanded an open that nothing promises. The original durations are the default again. Only above a time scale of 4 s does the limit start again after a fault that hit a majority,
a pause or a successful operation; every other rule is unchanged. `-time-scale 4s` is the capped case, without any exemption. One round at a 10 s lease passed, and needed no exemption: its longest time from a kill to an open was 38.5 s.

The lock store's full-disk test is [unpaced again](log-space.md#full-or-about-to-have-space) too.

## Does it find bugs

The checker's unit test has 30 invalid histories. I also ran the one-minute test on nodes with one mechanism removed:

| Removed | Runs that failed | With |
|---|---|---|
| The minimum version of a read | 3 of 3 | P3 in two; the third never became healthy |
| The epoch and deadline checks of the commit log | 3 of 3 | 51 and 137 violations, P1 among them; the third never became healthy |
| The merge of a restarted node's logs | **0 of 3** | |

A missing merge shows only when the next majority has no other copy of a record. With one fault at a time, the other copies are there, and
checkpoints soon make the record unnecessary. The simulation has a scenario for it, and so has `TestTakeoverFindsCommitOnMergedNode` on real
processes. It commits on one replica and both standbys, wipes or rolls back the replica, and takes over without the standbys. The commit is on the standbys because an
open needs two replicas of each shard. The test also builds a node without the merge, and expects that one to lose the commit.

One round with `-nodes 3`, on a tmpfs, had 28,981 commits, 56 takeovers, 27 sessions with two-copy commits and no violation.

## Cost

One 8-core VM runs the whole cluster, 16 writers and the recorder typically at 400 to 1,100 commits/s. More databases lowered the total: 8 gave 69,000 to 89,000
commits in a run, and 24 gave 22,000 to 56,000, because the reads after each open took a second. The long run therefore uses many
VMs with 8 databases each. With the race detector on two cores of a machine at load 110, the test failed its traffic minimum with 626 commits.
On an idle 2-core VM it had 2,512, so the minimum stayed at 1,000.

## Runs

| Run | Commit | Acknowledged commits | Takeovers | Longest time from a kill to an open | Violations |
|---|---|---|---|---|---|
| `fault.test -databases 8 -duration 120s`, 4 times on each of 32 8-core VMs; no fault cuts nodes off from monitors | `71e4320` | 12,969,246 | 42,278 | | 0 |
| `fault.test -databases 8 -duration 330s` on 32 8-core VMs | `cd5fc18` | 6,959,589 | 25,313 | 9.7 s | 0 |
| Separate machines, 345 s | `71e4320` | 253,611 | 638 | 16.6 s | 0 |
| Separate machines, 420 s | `3a92661` | 221,621 | 823 | 14.4 s | 0 |
| One round on 2 cores, in 55 s | `d0b59a1` | 7,661 to 13,652 | about 55 | | 0 |
| The same with the race detector, in 92 s | `cd5fc18` | 2,723 to 3,039 | about 55 | 6.2 s | 0 |
| One round with `-nodes 3` on a tmpfs, in 50 s | `0da6414` with the flag | 28,981 | 56 | 5.2 s | 0 |
| `fault.test -databases 8 -duration 120s`, 4 times on each of 36 8-core VMs | `64db123` | 14,800,699 | 54,146 | 14.5 s | 0 |
| Separate machines, 345 s | `64db123` | 248,056 | 592 | 17.9 s | 0 |
| `fault.test -databases 8 -duration 120s`, 4 times on each of 36 8-core VMs | `0e469a7` | 15,102,460 | 54,101 | 18.0 s | 0 |
| Separate machines, 345 s | `0e469a7` | 282,440 | 637 | 20.7 s | 0 |

The last four are a repetition by a model that wrote neither the product nor the test. Both runs on separate machines declared the outages to the checker, as do those below.

With shared processes and second connections:

| Run | Commit | Acknowledged commits | Takeovers | Longest time from a kill to an open | Violations |
|---|---|---|---|---|---|
| `-databases 8`, 67 runs of 120 to 240 s on 24 8-core VMs | `bfeceae` | 10,502,829 | 33,822 | 13.6 s | 0 |
| `-databases 8 -lease 10s`, 3 rounds | `bfeceae` | 930,398 | 377 | 32.0 s | 0 |
| `-databases 8 -nodes 3 -duration 240s`, twice | `bfeceae` | 296,205 | 1,103 | 7.5 s | 0 |
| `-databases 40 -duration 240s`, twice | `bfeceae` | 102,493 | 2,252 | 32.0 s | [8](#time-limits-on-an-overloaded-machine) |
| Separate machines, 465 s, 4 s lease | `bfeceae` | 318,065 | 459 | 24.2 s | 0 |
| The same, default settings | `bfeceae` | 201,293 | 229 | 24.3 s | 0 |
| `-databases 8 -duration 180s`, 6 runs, one with `-nodes 3` | `450183c` | 853,015 | 2,791 | 8.7 s | 0 |
| Separate machines, 465 s, 4 s lease | `450183c` | 359,974 | 463 | 25.3 s | 0 |
| The same, default settings | `450183c` | 222,110 | 239 | 23.9 s | 0 |

The first three rows have 4,340 faults of servers and links. Of their 11,729,432 commits, 4,982,317 are in WAL mode, 5,470,393 in a shared process, 1,061,520 on a second connection and 29,761 above 1 MiB.
Of the commits without an acknowledgement, 10,058 are present and 15,377 absent.

With the transfer windows, the prefetched log and the read-ahead along B-trees, 13 runs of `fault.test` at `81a298c` to `2a8315a` had 2,516,025 commits, 10,613 takeovers and no violation.
The two clusters on separate machines had 641,659 commits and 820 takeovers at `81a298c`, with the five outages declared. `docs/guarantees.md` has the rows.

`64db123` passed although it could lose commits: [the simulation](simulation.md) found that in seed 45,621, at the same time. The bug needs a
checkpoint's batch to stay incomplete across a wipe and its repair. This test injects one fault at a time, so it is unlikely to reach that state.

A comparison of the promises with the tests found one clause without a directed test: P4 with a reachable lock and unreachable stripes.
`TestPromiseUnreachableStripeFailsInBoundedTime` now covers it. P5 for 4,000 databases has only the runs of `bench/fleet`, on an earlier commit.

### 50 ms of delay on the busiest node

On the same five servers, `picket bench --databases 32 --rate 100 --timeline 1s --duration 60s`, with the delay from about 30 s on. The round trip is 3 ms,
through tunnels that use the VMs' cores. The p99 is the median of the seconds' values. All times are in ms, and every run verified its databases.

| Commit | p99 before | p99 after | Maximum before | Maximum after |
|---|---|---|---|---|
| `64db123` | 19 | 14 | 49 | 43 |
| `64db123` | 14 | 15 | 26 | 49 |
| `0e469a7` | 21 | 42 | 45 | 200 |
| `0e469a7` | 31 | 34 | 294 | 249 |

In the third run the delayed node's share fell to 241 records in 5 s, against about 17,000 on each of three others. The last two runs have
seconds with a p99 near 200 ms, in one of them also before the delay. The cause is not established. The commits differ only in what a batch does after a change of generation.
A further 30 s without delay had a p99 of 16 ms and a maximum of 41 ms, while two of the servers lost 11% and 27% of their time to the hypervisor.

## A data race that only the whole CI found

The renewal schedule began to read a session's last position, which an open wrote without the lock. The simulation had been run without `-race`, so nothing showed it
until `.ci/run`. The value only selects a renewal interval. The write now takes the lock; the fault runs above predate that change.

## The check of `a750ce0`

By a model that wrote none of the product. Two runs at a time had 8 cores each of a 32-core VM, whose other cores ran the simulation. This section lists every run.

| `fault.test` | Acknowledged commits | Takeovers | Longest time from a kill to an open | From an owner's kill | Violations |
|---|---|---|---|---|---|
| `-databases 8 -duration 240s` | 155,625 | 639 | 7.4 s | 7.4 s | 0 |
| The same at `60f5bea` | 150,015 | 651 | 8.2 s | | 0 |
| The same with `-nodes 3` | 169,774 | 620 | 7.3 s | 7.6 s | 0 |
| The same with `-stripe-size 256KiB` | 154,569 | 580 | 7.2 s | 7.2 s | 0 |
| `-databases 8 -duration 120s -nodes 16` | 85,562 | 368 | 7.7 s | | 0 |
| `-databases 8 -lease 10s` | 561,690 | 137 | 24.6 s | 47.7 s | 0 |
| `-databases 8 -lease 10s -time-scale 4s` | 341,170 | 130 | 25.4 s | 25.4 s | 0 |
| `-databases 40 -duration 240s` | 102,842 | 1,715 | 30.9 s | 8.2 s | 0 |

The scenarios below aim at the changes since `33d578f`. They use the same recorder and checker, with a 2 s lease unless stated, and are not in the repository.
The first two used builds with counters in `internal/transport`, to show that the new paths ran: in one of the two cold processes, and in the nodes and the Go process.

| Scenario | Acknowledged commits | Takeovers | Longest time from a kill to an open | Result |
|---|---|---|---|---|
| 20 nodes that are killed and paused; two cold processes share 16 databases. On a control connection: 3,737 reads, 136 commit requests, 2 log reads, no renewal | 157,944 | 405 | 4.9 s | Passed |
| The same with 12 databases of 16 rows and a 1 s lease: 141, 106, 16 and none | 229,715 | 397 | 3.0 s | Passed |
| One Go driver process with 128 databases of 16 rows in a closed loop, under kills and pauses: 471,868 deferred sends, 76,177 frames in second reads | 578,766 | 1,738 | 7.8 s | **8 violations of P4** |
| The same at `60f5bea`, without counters | 688,147 | 1,442 | 10.3 s | Passed |
| A rolling upgrade from `33d578f` with pauses between the steps; old and new clients compete | 136,403 | 164 | 7.4 s | Passed |
| `picket bench` of both versions, 64 databases each, default settings, through a rolling upgrade, a renewal of certificates, an added node and a drain | 2,313,979 | | | No error, every row verified, slowest commit 86 ms |
| Two nodes added and two drained under faults, then two of five lost for good, with a drain that waits | 123,929 | 131 | 10.8 s | Passed |
| 12 nodes, 10 s lease: all monitors and two, then three nodes paused for 75 s. The longest operation took 22.4 s | 173,598 | 64 | 82.5 s, across an outage | Passed |
| The link faults at the same time as the faults of servers and disks, 1 s lease | 128,777 | 415 | 9.9 s | Passed |
| Five disks of 300 MiB are filled and freed | | | | **Not healthy after 120 s**, so the history was not checked |
| Diagnosis: those disks without a filler | 207,559 | 115 | 3.6 s | Passed |
| Diagnosis: those disks filled and freed, and the load stops 45 s later | 51,861 | 76 | 12.3 s | No violation; degraded until the load stopped |
| Five disks of 2 GiB are filled and freed twice | 111,507 | 91 | 17.4 s | Passed |

The runs with full disks accept `SQLITE_FULL`. None of the 92 commits that returned it was read or built on afterwards.

### Findings

None lost a commit or returned wrong data.

- **A failed `Close` of the Go driver had no result code.** After a lost lease or without a cluster it returned the bare cause, where P4 promises `SQLITE_IOERR`. No history had used the driver.
  `041c0d9` adds the code. A directed test fails before it and passes after it, and the repeated scenario has 13 such closes.
- **For 50 ms after `SQLITE_FULL`, a read on that connection gets `SQLITE_IOERR`.** The error of a full backlog wraps `ErrUnavailable`, so `checkLease` takes the next statement for the rollback after an outage.
  The documents say that reads work on full disks. A directed test fails at `a750ce0` and `60f5bea`; its second read, 2 s later, succeeds. `checkLease` now exempts that error.
- **On a disk of 300 MiB the logs take the space that is freed.** Under this load they hold 187 to 231 MiB for under 30 MiB of stripes, and about 280 MiB once checkpoints have failed. The free space then stays below the
  reserve, so shards cannot grow, and the backlogs keep the logs large. The cluster was healthy 10 s after the load stopped. With 2 GiB it was healthy 0.2 s after the filler's deletion. The operations page now asks for 2 GiB.
- **P5's rule can hide a late open.** It times only the last kill before an open, so the kill of a contender restarts the limit for a dead owner. The column "From an owner's kill" is a separate pass over the histories.
  Its 47.7 s include 30 s in which every server was down, and the lease that follows a restart. The rule also came within 0.1 s of a false violation with 40 databases, where a live owner read for 27 s.

Not covered: power loss, clock jumps and slow disks, which need separate machines; quotas; 4,000 takeovers; a renewal on a control connection.

## The check of `15080db`

By a model that wrote none of the product. Two runs at a time had 8 cores each of a busy 32-core VM. This section lists every run.

| `fault.test` | Acknowledged commits | Takeovers | Longest time from a kill to an open | From an owner's kill | Violations |
|---|---|---|---|---|---|
| `-databases 8 -duration 240s` | 116,394 | 620 | 7.7 s | 7.7 s | **1** |
| The same with `-nodes 3` | 122,363 | 604 | 7.4 s | 7.3 s | 0 |
| The same with `-stripe-size 256KiB` | 139,009 | 641 | 6.9 s | 7.0 s | 0 |
| `-databases 8 -lease 10s -time-scale 4s` | 295,070 | 164 | 35.5 s | 35.5 s | 0 |
| `-databases 8 -lease 10s` | 341,706 | 144 | 45.2 s | 45.2 s | 0 |
| `-databases 40 -duration 240s` | 89,237 | 1,908 | 14.5 s | 8.5 s | 0 |

The 35.5 s and 45.2 s include 17.7 s and 35.4 s in which every server was down, and the lease after the restart.

The scenarios aim at `bd8a769` and `5852379`, and are not in the repository.

| Scenario | Figures | Result |
|---|---|---|
| 8 databases shrink, regrow and are deleted, while a replica is paused, killed, rolled back, wiped, or receives only batches with base 0. After each of 10 faults every block of every replica is compared with an export. 5 nodes | 2,132 commits, 459 shrinks, 169 deletes, 203,832 blocks. 14 parts with base 0 were sent to a replica that had missed a batch. 174 concurrent `db check` listed nothing | Passed |
| The same with 3 nodes | 2,315 commits, 460 shrinks, 159 deletes, 222,273 blocks, 18 such parts, 188 `db check` | Passed |
| Three disks of five are abandoned under 36 databases, and the manual is followed | `db check` listed exactly the 7 whose export fails. Each was deleted and created again | Passed |
| The same with 12 databases, and a gap forced into each log | `db check` listed 4 once the cluster was healthy, and 12 one lease later | **Failed** |
| A default open among 32 connections with a `lock_timeout` of 0, 50 and 500 ms; a live owner, a 2 s lease | At most 0.7 s, 2.8 s and 47.6 s. With a dead owner it succeeded within 2 s | **Failed** |
| The same for 25 s with 1, 2, 4, 8 and 32 connections at 500 ms | 6.5, 9.6, 13.6, 19.9 and over 25 s | **Failed** |
| The same with the driver of `bd8a769` | 0.4 s each | Passed |
| Diagnosis: writers are stopped directly after a commit | 38,077 pauses of 377 processes, none of which ended | Passed |

### Findings

None lost a commit or returned wrong data.

- **A default open has no time bound while its process keeps opening with a `lock_timeout`**, against P4. Since `5852379`, `acquireDatabase` retries whenever the open that it joined had a timeout.
  It has no deadline of its own, and ends only when it is the first in the registry. The 47.6 s ended because the other connections stopped. It now gives up after the lease plus 10 s, once the open that it has joined ends.
- **`db check` silently skips the log of a database whose lease still runs**, also that of a dead owner. The check that missed 8 of 12 ran within a lease of the owners' kill. A restart of the nodes renews leases too.
  The command now waits one lease for such logs. Both fixes have directed tests.
- **The one violation is very probably the launch's fault.** A writer was dead after its first pause, with no recorded kill and no error output. The recorder stopped it 3.02 s after the launch,
  and the launching shell exited after a sleep of 3 s. On this VM a stopped `sleep` in the background dies of `SIGHUP` at that exit while its parent survives, and it survives if the shell stays.
  The recorder does not keep a writer's exit status, so the signal is inferred. The run was not repeated on that commit.

Not covered: power loss, clock jumps, slow and full disks, more than five nodes, 4,000 takeovers, histories of the Go driver, and the monitors' refusal of a second process or of another cluster's directory.

### After those two fixes

At `15ef9cf`, by the author of the fixes. Both directed tests fail on `15080db`.

| Run | Acknowledged commits | Takeovers | Longest time from a kill to an open | Violations |
|---|---|---|---|---|
| `-databases 8 -duration 240s`, twice, detached from the launching shell before the first pause | 208,369; 201,603 | 580; 665 | 7.9; 9.0 s | 0 |
| Separate machines, 465 s, 4 s lease | 420,386 | 555 | 22.9 s | 0 |
| The same, default settings | 236,461 | 227 | 27.8 s | 0 |

The four power losses of all servers were declared as outages. No server logged an error.

A model that wrote none of the product then repeated the check on `15ef9cf`, and no run failed. `-databases 8 -duration 180s` had 88,128 commits, 433 takeovers and at most 8.3 s from a kill to an open.
The three scenarios that had failed passed unchanged: a default open took at most 12.4 s at a 2 s lease, and `db check` listed 12 of 12. The scenario of shrinking databases passed again.
Two limits remain. A default open waits out the `lock_timeout` of an open that it joins, which took 29.8 s for 30 s. By reading, a node's restart during the wait of `db check` can make it skip a dead owner's log.

## The check of moved logs and shared frames

By a model that had written none of the product. It then wrote the fixes below, which nobody else has reviewed.

| Promise | Recorded histories | Otherwise |
|---|---|---|
| P1 to P6 while logs move and share frames | **Added** | The simulation, with a mutation for each rule |
| A refused record fails alone | **Added**, also as a directed test | The simulation |
| A reported commit is stored on every SQLite | Debian's only | `test/sqlite/versions.sh` |
| The loss of a host with several nodes loses nothing | No | `test/membership`, the simulation |
| `healthy` and `drained` are proofs | Only in that `healthy` permits the next wipe | An invariant of every seed |
| Spill files are verified, and old disks are recognized | One old disk at a time | `test/sqlite`, `old_disk_test.go` |
| The host never crashes | Python without signal handlers | `test/sqlite` |
| No success for data that went elsewhere; the reach of a certificate | No | `test/sqlite`, `test/adoption` |

### The earlier test had almost no streams

Its shared processes have two databases, and two writers never share a frame. A round had 19 sampled moves, and on five nodes all groups have the same members.
A round of `TestStreamsUnderFaults` has 410 to 511 moves. Partially refused frames are rare even there, 0 to 25 in a round, so they got a directed test.

| Mutation, one run each | `TestPromisesUnderFaults` | `TestStreamsUnderFaults` | The directed test |
|---|---|---|---|
| A node stores only two records of a frame | Passed | Failed | Not run |
| A catch-up reads moved logs from the home group | Passed | Failed | Not run |
| The client ignores the refusals in an acknowledgement | Not run | Passed | Failed |

A fourth mutation acknowledged shared frames before their flush. It lost none of 91,471 commits in two power losses of seven VMs, so those runs say little about that order.
The VMs do not stop at the same instant and keep direct writes, which is the likely cause.

My first measure of sharing was records minus frames. It was negative on 2 cores with the race detector, because a refused frame has no stored record. The nodes now count `shared_frames`.
Those two runs had 3,846 and 4,287 commits, so I set the minimum to 1,600 instead of 4,000, and that of takeovers to 16 instead of 48, before the test was first merged.

### Results

`docs/guarantees.md` has the totals and the faults. The runs on separate machines declared the power losses of all servers as outages, and no server logged an error.

| Separate machines | Commit | Commits | Moves | Takeovers | Violations |
|---|---|---|---|---|---|
| Streams, default settings, 490 s | `7120f40` | 217,020 | 2,260 | 629 | 0 |
| Streams, 4 s lease | `7120f40` | 249,656 | 3,036 | 1,114 | 0 |
| The earlier workload, 4 s lease | `7120f40` | 196,831 | 154 | 343 | 0 |
| Streams, default settings, 270 s | `8d7f97e` | 130,500 | 1,029 | 375 | 0 |
| Streams, 4 s lease | `8d7f97e` | 182,605 | 1,818 | 662 | 0 |
| The earlier workload, 4 s lease | `8d7f97e` | 112,895 | 101 | 161 | 0 |

In the first three, the nodes received at least 257,049 shared frames, and refused 81 in part.
Of seeds 1,000,000 to 1,099,999, three failed at `7120f40`. Seeds 1,100,000 to 1,199,999 all passed at `8d7f97e`.

### What the check found

None of these lost a commit or returned wrong rows.

- **A trim hid a missing chunk from the audit** (seeds 1,047,798 and 1,053,201). On three nodes, a member had a record without all its chunks, and had missed the checkpoint. A member that has trimmed lists no chunks, so the status was `healthy`.
  A home group of three now needs the checkpoint on all members. By reading, a trim also hid a corrupt chunk in a group of five. `TestTrimOnSomeMembersHidesNoMissingChunk` fails for both before `8d7f97e`.
- **Silent nodes ended a finding** (seed 1,041,132). A moved record had two copies, and its holders did not answer the recheck. No group then answered for it, because the home group's count was already complete.
  The audit now counts every group again when a node becomes silent. `TestHoldersOfMovedRecordBecomeSilentDuringAudit` fails before `8d7f97e`. All three seeds pass on `7120f40` with only these fixes.
- **`picket cluster up` stalled for 60.0 s**, which ended a run of `TestStreamsUnderFaults` at its 84th fault, with an unchecked history. The ninth and tenth servers started late, on 8 cores. I first suspected their recent wipes.
  Each goroutine in `Wait` keeps a processor until Go's `sysmon` takes it, and without timers `sysmon` sleeps for up to 60 s. A program with only the standard library of Go 1.26.8 stalled for 60.0 s in 5 of 103,610 runs, and in none of 135,516 when it polled.
  `4b1a529` polls. I have no stack of the real stall, and did not find why `sysmon` misses its wake-up. Nodes and clients have timers that bound that sleep; I did not measure it there.
- **`PRAGMA picket_status` returned truncated JSON**, once, in the run with the fourth mutation. After a power loss, `checkpoint_error` had a cause for each shard, and the result exceeded the glue's 4 KiB. The error is now shortened.

### Changes to existing tests since 0.1.0

No limit or timing was loosened up to `7120f40`, and the default number of seeds rose. These changes check less, or something else:

| Change | Verdict |
|---|---|
| `TestRegressionNewcomerLearnsOfCorruptChunk`, the mutated cases of `TestTakeoverFindsCommitOnCaughtUpNode`, and `abandonNodes` no longer wait for `healthy` | Right: a copy is missing there. Their checks of the data are unchanged |
| The mutation of the catch-up expects another message | As strict: it is P3's |
| The quorum audit skips a moved record below a checkpoint that a home majority has reported | Necessary, because members forget such logs |
| Some seeds have six databases and two clients, other fault types, or run files | More kinds of run, and fewer seeds of each |
| Three message filters look only at a frame's first record | As strict while those tests have one database |

## The check of settlements, handovers and snapshots

By a model that had written none of the product. It then wrote the fixes and the changes to tests below, which nobody else has reviewed.

| Promise since `2281947` | Recorded histories | Otherwise |
|---|---|---|
| A connection works after an outage, and a settled outcome is final | Random faults and two scripts | Random statements on three connections |
| A handover needs a request and loses no commit | Random faults | `test/sqlite` |
| A reader, a snapshot and a clone have one current, committed state | Random faults. Some copies now outlive the whole run | The simulation |
| A deleted database stays deleted, and its rows leave the files | Opens of deleted copies | A search of the nodes' files after the power losses |
| Hints restore a shard; `healthy` means three copies | A script each, which wipes two nodes | The simulation |
| The watermark lets only an intact disk vote beside two stopped nodes | Two scripts, and power losses with and without `/dev/shm` | The simulation |
| Copies in deltas, run files and the background replay change no content | Every read's digest. Run files needed `-rows`: the earlier runs wrote none | Crash tests of the store |

### What reading found

I read the settlement and the handover against SQLite's pager and WAL code. Each fault has a test that fails without its fix. I found no way to two owners.

| Fault | Cause |
|---|---|
| A commit returned `SQLITE_FULL`, which promises that nothing was committed, and was then stored. An application would repeat it | An unknown outcome used to wrap `ErrFailed`, which outranked a full disk in the choice of the result code |
| A connection that left WAL mode read stale rows | SQLite then trusts the change counter, which commits in WAL mode need not raise. SQLite 3.40 does the same on a local file. The VFS now reports another counter once |
| A connection with `locking_mode=EXCLUSIVE` failed forever, while `picket_check_connection` said `ok` | It got its exclusive lock during an interrupted transaction, and never took another lock |
| The same after `SQLITE_BUSY` at the open of its WAL, on 3.40. The random statements found this one | No lock precedes or follows that open, which now starts a transaction |
| `PRAGMA journal_mode` failed once after another connection's unknown outcome | Its checkpoint counted as a part of an interrupted transaction |

After the fixes, 240 random sequences with 200,047 steps passed. My first model took the outcome of each injected fault for certain, which a slow machine disproved in both directions.

By reading only: an unqualified `PRAGMA locking_mode=EXCLUSIVE` reaches only the main database's file. An attached database in a rollback mode is then never handed over, and one in WAL mode without the wait for its transaction.

### The timeout of `TestPausedWriterIsFenced`

The test holds all writes, and waits for the record at one node. I put that node last in the client's order. Without a hedge before the first acknowledgement, the record arrived after 9.5 s in four cases, and never in the fifth.
With the hedge after 5 s, which `2e5a694` had already restored, it arrived after 5.1 s in all five. Two earlier attempts reproduced nothing: one left the node among the first three, and the other kept the probes of avoided nodes.

One gap remained. Without a budget for hedges, a first acknowledgement after 8 s put the hedge beyond the commit's timeout. A hedge now leaves half of the remaining time.

### Runs

`docs/guarantees.md` has the final runs, and explains their three violations of P5's limit. I left that rule as it is. On separate machines the nodes wrote at least 2.4 GB of run files and 813 parts of hints, and twice served commits during a replay.
With two of five nodes down, 11,028 commits followed a power loss of a third that kept `/dev/shm`, and none followed one that lost it. All 155 deleted names were then created again, and were empty.

| Earlier run | Commit | Commits | Result |
|---|---|---|---|
| The two random tests | `ad805c0` | 52,618; 115,675 | Passed |
| The scripts | Before `479f98d` | 5,710 | Passed |
| The same with `-rows 16384 -databases 2` | | | **Failed**: the script had blocked every writer |
| The same with 3 databases | | 11,766 | **Failed** only for its traffic: a shared process needs 4 databases |
| Two rehearsals for separate machines, on loopback | Up to `479f98d` | 111,008 | **Failed** only for their traffic: they had 2 large databases |
| The scripts with 6 databases | `479f98d` | 13,132 | Passed |
| `TestTransfersUnderFaults -databases 6` | `479f98d` | | **Failed**: a node kept 425 KB of chunks for two minutes |
| `TestStreamsUnderFaults`, `TestTransfersUnderFaults` | `03be79f` | 154,997 | Passed |

The chunks were very probably the test's fault. Its exports used to take the lease, and their close trimmed each log. The open that replaced them was killed without a close in a quarter of the cases.
With no close at all, 2 of 3 runs failed in the same way. The open now always closes, and both runs since have passed.

### Changes to existing tests since `2281947`

| Change | Verdict |
|---|---|
| A successful read with `mode=ro` extended P5's limit at long time scales | Restored: it says nothing about an owner |
| The test of the traffic per node compared whole runs | Restored. In 20 runs only the probes of one stage exceeded the limit, 4 times. The nodes' probes are summed over the run, and 15 of 15 runs pass |
| A fork, or a group of three, passed the check of a batch's copies with one | It needs two. A fork beside a late replica still has no third, which is documented and reported as `degraded` |
| `TestDjango` was skipped without gunicorn | Restored |
| Tests expect `ErrUnknownOutcome` instead of `ErrFailed`, or also remove a hint or a watermark | As strict |
| An export no longer decides a failed commit in the transfer model | Necessary without a lease. The audit adds an open |
| Tests of the run filter, the dial budget, the prefetch credit and the old fleet commands are gone | So is their code. `TestLedgersOfATakeover` covers the fleet's verification |
| Four new tests were shortened or given more time: one seed instead of two, one read instead of three, 32 nodes instead of 48, 12 s of set-up instead of 7 | Left. No assertion changed |

## The runs of release 0.2.1

These tests of `test/fault` ran at commit `05f58fc` on an overloaded 32-core VM. A takeover is an open whose predecessor was killed, paused or cut off.
The time to an open counts from the owner's own fault.

| Run | Acknowledged commits | Takeovers | Settlements | Handovers | Longest time to an open | Violations |
|---|---|---|---|---|---|---|
| `TestStreamsUnderFaults` | 48,996 | 278 | 30 | 16 | 8.7 s | 0 |
| `TestPromisesUnderFaults -databases 8` | 14,524 | 129 | 0 | 11 | 4.6 s | 0 |
| `TestScriptedFaults -databases 8` | 5,100 | 59 | 4 | 6 | 22.9 s | 0 |
| `TestPromisesUnderFaults -rows 16384 -lease 2s` | 7,155 | 45 | 0 | 2 | 3.5 s | 0 |
| `TestStreamsUnderFaults -lease 10s -stripe-size 4MiB` | 557,931 | 271 | 48 | 13 | 25.1 s | 0 |

## Earlier differential runs

On SQLite 3.54.1, all 624 seeds of 25 minutes pass at `74a69f4`, and 498 further ones at `bd1d3fb`.

## The check of release 0.3.0's features together

Sharing, group commit, the disk cache, zones, limits and backups had each been tested mostly alone. This check used them all on one cluster.
Its recorder and checker were written separately from `test/fault`, in Python, and are not in the repository.

### Method

| Part | Setting |
|---|---|
| Cluster | 6 or 7 nodes and 3 monitors in three zones, a 3 s lease, 1 to 8 shards, write buffers of 4 or 16 MiB, on tmpfs and five cores |
| Data | Six databases of about 8 MiB, in WAL and rollback modes, with three page sizes. One has a size limit that changes every 12 s, and one a write rate |
| Writers | Two competing hosts with `share=host` and three workers each, two of them with `reacquire=1`. Short jobs use `takeover=1`, also from a third host without an agent. Three quarters of the connections have `group_commit=1` |
| Caches | Memory budgets of 4 to 24 MiB, and disk caches of 12 to 32 MiB |
| Readers | Two `mode=ro` processes, exports, snapshots, and restores to random times from two backup services |
| Server faults, for 270 s | A node, a zone or all but two nodes are killed, paused or cut off with nftables. A node is wiped, restored or killed repeatedly. Monitors are killed, paused, cut off or wiped. All servers are killed |
| Client faults, at the same time | Workers, agents, hosts and backup services are killed or paused. Hosts and services are cut off |
| Afterwards | The manual's procedure for restored disks, then `node abandon` for three or four disks lost under load, then `backup restore --all` into a new cluster |

Each transaction stores its ID, which determines its rows' content, and records the ID that it has read. The record is thus a tree of states, and the checker computes the content of each.

| Promise | The run fails if |
|---|---|
| P1 | The acknowledged commits are not on one path of the tree. That path starts again after an accepted loss |
| P2 | Two hosts commit in one epoch, or a commit is applied that was submitted after a later epoch had committed |
| P3, readers, group commit | A read has wrong rows, is older than an earlier result, or fails `integrity_check`. A read transaction or a successful empty `COMMIT` has seen a discarded commit. A failed commit appears after an owner's read without it |
| P4 | A commit with `SQLITE_BUSY` or `SQLITE_FULL` is applied, an error has an undocumented code, or a transaction exceeds the lease plus 45 s |
| P5, zones | A database has no commit for the lease plus 30 s outside outages, or none during the 16 s without a zone |
| P6 | A commit succeeds while only two nodes are reachable |
| Size limit | A commit grows the file beyond the limit |
| Backup | A restore has a discarded commit or one after `--at`. Within a listed interval, it lacks a commit that is older than 1 s plus twice the duration of nearby faults. The last restore lacks any commit |
| Restored disks | An undamaged database lacks a commit from before the disk snapshots, or any commit if only two disks were restored |

After each run, the checker got 13 altered copies of the record, such as with a lost commit, a stale read or a late restore. It reported the expected violation for each.

### Results

| Commit | Acknowledged commits | Unknown outcomes, and of those stored | Changes of the writing host | Restores | Longest time without a commit | Violations |
|---|---|---|---|---|---|---|
| `2dba3c4` | 103,328 | 41, 17 | 207 | 170 | 6.6 s | 0 |
| `2dba3c4` | 108,632 | 25, 9 | 184 | 160 | 6.9 s | 0 |
| `5bd6c0a` | 97,274 | 40, 17 | 175 | 198 | 6.8 s | 0 |
| `2ea687c` | 180,723 | 18, 6 | 195 | 179 | 6.1 s | 0, but **a monitor exited** |
| `062264d` | 86,407 | 24, 12 | 114 | 155 | 3.5 s | 0 |

The run at `062264d` tested the release's last changes, with 180 s of faults, no `VACUUM`, and neither procedure for lost disks. Its jobs had up to 30 connections to a database, and half of them exited without closing those. Half of the workers had `GOMAXPROCS=1`.
Each of 33,110 transactions that read only `page_count` and `freelist_count` got the values of a stored commit.

A second run at `5bd6c0a` does not count: the run at `2ea687c` had the same seed, and overwrote its result before I had read it.
The longest transaction took 39 s. The check omits power losses, full disks, S3 and the Go driver, and does not measure the write rate.

### Findings

**A replaced monitor exited at its first start,** in one of five replacements. The leader had removed the predecessor and added the new member.
etcd's `bootstrapExistingClusterNoWAL` then fetched the member list from the first peer that answered, and got one with only two members. That peer was probably a follower that had not yet applied the addition.
The next start joined. [The monitor now repeats both](bugs/bug-joining-monitor-exits.md).

**The status called two empty disks old.** Both nodes had been restored earlier in that run, a rehearsal at `a8f679b`, and were wiped later.
`hasOldDisk` counts the earlier record whenever a group waits for the node. The warning then suggests `accept-old-disk`; `node abandon` worked as documented.
