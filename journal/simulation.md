# Seeded simulation

## Problem

The promises must hold under every interleaving of faults, and a failure is only useful if its seed replays it. The code
under test is ordinary Go with goroutines, not a state machine. `testing/synctest` gives it a simulated clock, but Go
still randomizes `select`, timers that expire together and map iteration, and it preempts by wall time.

## Reproducibility

| Option | Outcome |
|---|---|
| `GOMAXPROCS=1` and one message at a time with `synctest.Wait` | Not built. `select` and equal timers stay random, and handlers would never overlap |
| Seed the runtime's generator | Not built. The collector and the allocator draw from it too, and a runtime goroutine that wakes displaces the next goroutine in the run queue |
| Give the bubble a run queue of its own, through `go test -overlay` | Chosen: 16 inserted statements and 100 lines, in `test/simulation/seeded` |

The patched scheduler picks a random runnable goroutine, and preempts at one in eight mutex acquisitions. So seeds also explore
check-then-act races, which `GOMAXPROCS=1` alone hides. The collector runs only while every goroutine is blocked. The patches name
functions of Go 1.26, and the build fails if one is gone.

Whatever takes a mutex is now part of the schedule. Logging therefore has a handler without one, and `sync.Once` and `sync.Pool` do not
preempt, since they run only in a process's first seed. `TestReplayIsIdentical` compares a hash of every message and its time between a batch
and a logged replay of each seed. It caught one mistake: `-messages` added a filter, which took a mutex, and 2 of 8 seeds diverged.
It later caught another: a context with many children cancels them in the order of a map that hashes their addresses. That map now has a constant hash.

A third mistake made the trace depend on when garbage was collected. `sync.Pool` misses, file cleanups and the asynchronous close of spill files
were suspected, and all were wrong guesses. Printing the stack of every random draw showed one run adding a ticker to the timer heap that the other
still had there. `select` starts its timers in lock order, which is the order of their channels' addresses, and the log's maintenance loop selects on two
timers. They now start in source order. At `ae51bfc`, four collection thresholds gave different traces for 4 of 40 seeds, and for none with only that change. At `a938332`, none of 300 differ.
A passing seed says little about such a bug, so `TestSelectIgnoresChannelAddresses` forces both address orders.

A seed means one run only for the same source code. The seeds below no longer replay; each bug has a directed test instead, where noted.

## Cost

A seed is 30 s of faults and at least 20 s of recovery: about 12,000 calls, 200 commits, 20 opens and 25 faults. It takes 0.26 s of
CPU, in a flat profile. The largest single item was copying the stacks of the goroutine per message (11%), so the patched runtime starts
them at 16 KiB. Twelve workers made 30 to 47 seeds/s while the machine's load average was up to 90. Under the race detector only a tenth of
the seeds run.

## Does it find anything?

The first version passed 5,000 seeds, which proved little: with the barrier removed it still passed 395 of 400. Checkpoints trim the log
within seconds and every client prefers the same three members, so a broken log rarely meets the open that would show it. Three changes followed.

- Some runs block `SetCheckpoint` throughout, and some cut a changing quarter of each client's links.
- Most faults start in the middle of an exchange of a random type, on one of its hosts.
- An auditor asks all voters for the last commit every 400 ms. A majority without it is a failure, whether or not anybody opens.

| Removed | Failing seeds before | After |
|---|---|---|
| Barrier | 1.3% | 9% |
| Merge | 3.8% | 26% |
| One of the merge's sources | 0 of 400 | 4% |
| Merge of chunks | 0 of 400 | 2.3% |
| Generation check | 0 of 400 | 1 of 400 |
| Rewrite of the last record | 1 of 400 | 1 of 400 |
| Deadline check | 0 of 400 | 0 of 400 |
| Refusal of a blank member to be a source | 0 of 400 | 0 of 400 |
| Flush, epoch check, version check of reads, of batches | 68%, 13%, 15%, 8% | not measured again |

Rules with a narrow window need directed scenarios, and `TestMutations` uses those. The same holds for bugs: half of those below came from
asking, after a random failure, what else the same gap allows, and writing that as a scenario.

## Bugs

| Found by | Bug | Fix |
|---|---|---|
| 6% of seeds | A node panicked. Entries freed before their flush let the log release the segment in which the pending batch started | Flush first |
| 3% of seeds | A flipped bit in `identity.json` kept the node down | A checksum; a damaged file is written again |
| 0.6% of seeds | A deposed monitor's save landed after its successor's load. The successor took the nodes' newer map for proof that its store was lost, and never led again | It reads the store again |
| 1 of 1,500 seeds, then `NewMemberReadsReplacedMember` | **A commit was lost.** During a swap in a group of three, a rollback of one disk lost a two-copy commit, and a wipe blocked the group, although the replaced member had the data | The new member also reads `Group.Replaced` |
| 1 of 5,000 seeds | The same block, when the new member was itself replaced. The first fix kept only one node | `Replaced` is a list |
| Seed 33,482, then `ReturningMemberCountsOwnDisk` | The same block, when the replaced member was swapped back in. The guess that this would take a million seeds was wrong | Its own disk counts once all others have answered |
| Seed 228, after 26,000 clean seeds; then `RepairKeepsOlderIntactBlock` | **Blocks were lost on all three replicas, by one bad disk.** A batch reached only the corrupt replica. The others pulled its version, lost blocks included, over the older copies that the log could still have completed | Repair accepts lost blocks only if two sources of that version have some |
| Seed 3,093, then `MergeLearnsCheckpointThatFreedChunks` | A checkpoint freed chunks in the middle of a merge, which then kept their record without them | It reads the checkpoints again |
| Seed 5,026 | A deposed monitor saved a drain that no node heard of, so its successor never acted on it | The leader checks the store every 5 s |
| `LeavingReplicaIsNoSecondCopy` | **A database became unreadable.** A batch had its majority on the leaving replica and one other, the move ended, and the other was wiped. Repair never asked a former holder | It does while that node has shards |
| `CorruptUncommittedRecord`, `CorruptRecordInSmallGroup` | If the only copy of an uncommitted record was corrupt, opens and merges retried for ever | They do without that member if the others are a quorum |
| `ChunksFreedUnderOwner` | A checkpoint on a minority that recovery had missed spread by a merge, and freed chunks that the new owner needed. It could neither read nor checkpoint, and did not ask to be reopened | The session fails |
| `LeaseSurvivesFailedContender`, and seed 29,991 | An open succeeded during another owner's lease. A contender released a higher epoch on one member, and a restarted member merged that as a free lock | Such a grant only expires |
| `LeaseSurvivesRemovals` | The same, after two quick removals of members that renewed the lease | Every merge assumes a full lease |
| The review below, then `NewcomerLearnsOfCorruptChunk` | **A commit was lost, by one bad disk and a drain.** A voter forgot a corrupt chunk. A newcomer merged from it and from a member that never had the chunk, and replaced the other holder | A corrupt chunk stays listed, so the merge asks the other members |
| Seeds 84,850 and 37,109, then `BlankMemberIgnoresOwnCorruptRecord` | A member with a damaged log had the only, corrupt, copy of an uncommitted record. It counted that log against the sources it needed, and never merged | A blank log is not counted at all |
| `OwnerlessShardReturnsToCheckpoint` | Only a corrupt replica had the newest version of an ownerless shard. The group stayed degraded until the next open | The replica discards a version that no checkpoint needs; see [shard-repair.md](shard-repair.md) |
| 4 of 100,000 seeds, then `TimeoutIsNoCorruption` | A read timed out after one replica's bad answer, and reported that every copy was corrupt or missing | That needs an answer from every node |
| Seed 25,575, then `OwnerWaitsForContendersGrant` | An owner gave an error in a recovered cluster. A dead contender's grant, which each merge renews, outlasted the 3 s wait for the lease | It waits for such a grant, up to one lease longer |
| Seed 45,621, then `BatchMajorityHasOneGeneration` | **Commits were lost, by two wiped disks with a complete repair between them.** A replica acknowledged a batch, and was wiped and repaired from an older replica. Seven seconds later a second one acknowledged. The owner counted both and trimmed the log, and the only copy was wiped before repair had spread it | A batch's majority has one generation, as a commit's has |
| Reading the code after that, then `LateAcknowledgementUnderOldMap` and `UncomparedReplicaIsNoCopy` | **The same loss.** The second replica had not heard of the restart, and acknowledged under the old generation. The status had been healthy since the wiped replica merged: it knew of no stale shard, having compared none | A restarted replica counts as a copy only after it has caught up with lists that all peers made under the new generation |
| Seed 41,261, then `SilentSparesAreNoOutage` | Four of eight nodes were destroyed, three of them in no group. The monitors took that for an outage, and never replaced the fourth | Silent nodes that are in no group do not count |
| Seed 393,588, then `AssumedLeaseHasNoHolder` | An open succeeded during another owner's lease. A new member merged the higher epoch that a contender had on a minority, and took the lease that it assumed for that contender's own | Only an owner whose grant or claim the process has seen may replace or end a lease early. `OwnerWaitsForAssumedLease` covers the wait that this adds |

The scenario names have the prefix `TestRegression`. In the three lease bugs epochs still protected the data, but the earlier owner could serve stale reads.

## What the simulation does as the operator

These steps are intended, but the first runs took them for bugs.

- A lost node with no spare stays a member. The operator drains it.
- A group waits if it has too few disks: one of three members is lost and another restarts, or a member is lost while another is being added. Starting an
  empty node under the lost ID resolved every such run without loss. Before `Group.Replaced`, 1.4% of seeds needed that in groups that had a new member.
- A group with two destroyed members and no spare cannot shrink, because a removal needs all other members to merge. The operator starts one of them empty. Seeds 508,167 and 555,243 got
  there when a destroyed node, not yet known to be down, was chosen as a new member. The monitors cannot undo that addition, since they do not know that the newcomer never voted.

That last step made the simulation weaker, since it could hide whatever else such a group fails to do. The design does not promise that the group shrinks, so the step stays, but the operator now takes it only once
every group is available and every last commit has three copies. `TestPromiseTwoDestroyedMembersNeedNoReplacement` has the case without any replacement, in five variants. It requires takeovers, commits, three copies
of the log and the stripes, and a degraded status, for six minutes. Two variants failed, by [a fault in the nodes](merge.md#decisions-within-it).

With the final mix of faults, 633 of 20,000 seeds needed such a replacement.

Seed 41,261 seemed to need a third step, a drain after half of the nodes are lost. The monitors were fixed instead, and the operator is unchanged.
If half of the nodes that do hold data are silent, they still move nothing: copying it all to the other half could fill those disks, which is an operator's decision.

## Wrong checks

The quorum auditor took every chunk sent during a commit for part of it. Once transactions uploaded chunks early and abandoned some, 2 of 15,000 seeds failed. It now
checks the chunks whose checksums are in the record, which includes the early ones. Both seeds pass with the same schedule.

The injector could cut a node's power just after the end of that fault had found the node running (seed 48,417). Nothing started it again.
It now does; no check changed. [fault-check.md](fault-check.md) has the review of this correction.

The injector could delete a file of a node that the end of another fault had just started, although that damage is meant for stopped nodes (seed 575,216). The node stopped with an error, as it should.
The power cut and the damage are now one step.

## Independent review of the exemptions

By a model that had not written the simulation.

| Exemption | Verdict | Change |
|---|---|---|
| The audit checks only the chunks that a record indexes | Right: no reader needs the others. But it finds them by searching the payload for checksums, so a new record format would silently turn it off | A run fails with less than one audited chunk per seed. It has about 70 |
| It checks no chunks once a disk is corrupted | **Too loose.** The reason given was that chunks are read from any member. That holds for reads but not for merges, and a voter that has forgotten a chunk is what lost the commit above | Removed, for the corrupted node too |
| The operator drains a lost node | Right. It does so only with fewer than five active nodes, so a missing automatic replacement still fails, and `docs/operations.md` prescribes it | None |
| The operator starts an empty node | Right in principle: the documented step, which adds no data, and every check still applies. But one group could lack disks while another waited for the node, which could hide a needless wait | Both must hold in the same group |
| A node may stop with `ENOSPC` on a new or damaged disk | Right for the start, which must create files. **Too loose** otherwise: it covered a running node, and lasted for ever after any damage | Only until a process has completed its start on that disk |

## Long runs

| Commit | Failures in 100,000 seeds | Causes |
|---|---|---|
| `8f37bae` | 7 | Five were repair spreading a lost block (228, 16,614, 18,969, 63,220, 83,696), then 3,093 and 84,850 |
| `0da6414` | 7 | Four were the read timeout (3,678, 16,904, 28,149, 83,658), then 25,575, 37,109 and 48,417 |
| `62b23a5` | 0 | |
| `64db123` | 2 | 45,621 lost commits, by a bug that the earlier commits had too; 41,261 needs an operator |
| `0e469a7` | 1 | 41,261 |
| `5f16ba0`, from seed 300,001 | 1 | 393,588, the assumed lease |
| `c8d0d58`, from seed 400,001 | 0 | |
| `2700516`, from seed 500,001 | 3 | 508,167 and 555,243 need an operator, and pass with that step; 575,216 is a race in the injector |
| `066e7f5`, from seed 600,001 | 0 | |
| `bfeceae`, from seed 700,001 | 1 | 766,400, [a checkpoint on one member](fault-check.md#a-checkpoint-on-one-member) |
| `450183c`, from seed 800,001 | 0 | |
| `81a298c`, from seed 1,000,001 | 3 | 1,056,495 and 1,066,152, a commit's time limit; 1,098,245, a late third copy; see [the causes](fault-check.md#time-limits-that-the-seeds-found) |
| `fd6fc2f`, from seed 1,200,001 | 1 | 1,208,544, an open's time limit. It replays only with `TMPDIR` unset |
| `346346a` and `b1d96b3`, 20,000 from seed 1,300,001 and 80,000 from 1,400,001 | 0 | |
| `51e34ec`, only 5,000 from seed 2,000,001 | 0 | |
| `a750ce0`, from seed 1,500,001 | 0 | |
| `15080db`, from seed 1,600,001 | 0 | |

Before release 0.3.1, six builds from `2f8b3403` to `6ecc2b3a` ran 73,240 ordinary and 27,000 incident seeds; the last build ran 17,556 and 8,000 of them. Seven failed:

| Seeds | Cause |
|---|---|
| 31,005,710 | [A blank answer of a later process](bugs/bug-blank-answer-of-later-process.md), fixed |
| 34,001,328 and 785,000,047 | [A new member restarts beside a lost disk](bugs/bug-rejoined-member-stops-its-group.md#what-remains), open |
| 2,032,002,635 | [A read waits for a read-ahead](bugs/bug-read-waits-for-stalled-read-ahead.md), open |
| 2,035,002,798 | [A fault of the checker](restore-seeds.md#a-false-report-that-remains) |
| 2,036,006,807 | [`db check` omitted a shrunk database](bugs/bug-check-omits-shrunk-database.md) |
| 2,036,007,062 | [A drained node conflicts](bugs/bug-abandoned-node-freezes-map.md#a-drained-node), open |

A later build, `ba8035d6`, ran 28,500 ordinary and 6,000 incident seeds. Four failed:

| Seeds | Cause |
|---|---|
| 37,001,711, 37,003,870 and 37,019,006 | [A new member restarts beside a lost disk](bugs/bug-rejoined-member-stops-its-group.md#what-remains), in a group of three, open |
| 2,037,003,726 | A fault of the checker, which is unchanged. A drain left a group with three members for 2 s, and both disks with a commit of that time were then restored. That loss is permitted, and the recovery listed it. The checker samples the sizes of the groups, and had seen only four members |

Each failure of the first two runs in the first table but 228 and 3,093 was replayed on its commit, and then with only the fix, or a minimal equivalent of it. All passed. The two logs are identical up to the
bug, except for 63,220 and 25,575, where the fix changes an earlier event; their diagnosis rests on the failing log and the scenario.

## After purges, readers, clones and hints

At `095bd8e`, 30,000 seeds from 1,300,000 and their 6,000 purge seeds took about two minutes on 30 machines of 8 cores. Four failed, by the first two causes below. None lost data.

| Found by | Cause | Fix | Test |
|---|---|---|---|
| Purge seeds 1,001,301,057, 1,001,303,135 and 1,001,314,008 | The status was healthy while a deletion had two copies. The audit skipped every name that had only tombstones, but the third member's tombstone was that of an earlier database | It skips a name only if every voter has the latest tombstone, or has none and a purged floor that covers it | `TestRegressionDeletionOnTwoMembersIsDegraded` |
| Seed 1,325,544 | A registered node stopped on a full disk. A start no longer waits for the shard log, so the disk could fill up before that log's files existed | The node keeps running, and repeats the recovery until there is space | `TestRegressionFullDiskDuringShardRecoveryStopsNoVoter` |
| Seed 162, before `a59676a` | A drain never ended. No new replica had copied the emptied shard of a clone's name from the draining node | The seed passes with only the product changes of `a59676a` | `TestRegressionShardsOfFormerOriginAreDropped` |
| Seed 393 at `3debd7f` | A commit failed after the recovery. The workload had not settled the unknown outcome of a bulk load's intent | `398d4bb` had already corrected the workload | |
| Seed 24,502, before `a59676a` | A new replica judged a shard obsolete by its applied version, and the holders kept it for its written version; see [versions.md](versions.md) | `a59676a` | `TestNodesAgreeWhetherPartlyWrittenShardIsObsolete`, in `node/repair` |

Comparing only the tombstones' LSNs would have covered the three seeds, but not a member without any tombstone. The inventory therefore has the purged floor, and the test has both cases.

For the full disk, two other options were not built. Widening the exemption for `ENOSPC` would accept that a voter stops. Creating the files before the registration
would miss the entries that a recovery logs for damaged shards.

The error of seed 393 said that a node had not caught up, which suggested a stalled catch-up. That text was the stored cause of a failure 26 s earlier.

`TestPinnedChunksYieldToFullDisk` failed in at least 15 of 100 runs, and the test was wrong. It stopped writing at the first failed commit, when one member could still have space, and so rightly kept the pin.
It now writes until every member refuses. It passed 200 runs, and fails if a full member renews the pin.

## A dropped fence and a delayed heartbeat

These two of 140,000 seeds failed at `6b9bf66`. Neither lost data or returned wrong data.

| Found by | Cause | Fix | Test |
|---|---|---|---|
| Seed 1,683,407 | A clone's name got another origin. Within 2 s a node dropped a shard of the former origin with its epoch 16. It then accepted a delayed part of epoch 10, whose lease was released but whose deadline was valid. The part had version 16, below the checkpoint at 22, so no read could use it | The process keeps the epoch of an obsolete shard in memory until one lease after the fence | `TestDroppedShardRejectsLowerEpochForFenceDuration`, in `node/shardstore` |
| Seed 1,483,972 | Node 1 had caught up after a disk rollback. A heartbeat of its previous process arrived 8 s late, and the monitor recorded the old disk again. Node 2 had an old disk by then, so neither had two sources, and the cluster waited for an operator | The monitor records an old disk only if the sender has the map version of the previous record | `TestDelayedHeartbeatKeepsOldDiskRecord`, in `monitor` |

An earlier owner last renewed before the fence, so one lease covers its deadlines. A first version kept the epoch for two, and failed `TestRuleBatchOfPurgedDatabaseIsNeverRead`, which needs a shard without a fence.
Delaying the drop was not built, because it would also delay erasures and drains. A deadline is valid for one process only, so the epoch is not stored.
A node that has restarted since the fence, or has the epoch only from a transfer, keeps nothing after the drop, like a node that missed the fence.

The monitors now [ignore such a heartbeat](bugs/bug-restart-voids-watermark.md) altogether.

## Not covered

- SQLite, TLS and etcd. The monitors share an in-memory store with compare-and-swap, delays, lost replies and two leaders at a time.
- A pause holds a process's messages and call timeouts, but its other timers still run.
- `AbandonDisks`, `RestoreMap`, read errors, and two bad disks at once.
- Overload: databases are at most 200 KiB, with limits scaled to match.

## The time of the suite

With 81 mutations and 224 tests, the package took over 10 minutes under the race detector. I first blamed the mutations, each of which built its own program.
One build with all of them, selected by an environment variable, runs them in 10 s. As a control, each of their tests passes in that build without an active mutation.

The package then still took 614 s, and crashed. Under the race detector a process runs its simulations on one thread, and the likely cause of the crash is that three parallel tests restored the thread count under each other.
Each test now has a process of its own, and the package takes about 140 s on 32 cores.

## The runs of release 0.2.1

| Run | Commit | Hardware | Time | Failures |
|---|---|---|---|---|
| 50,000 seeds from 41,000,000 on, and 10,000 with purges | `7f79aa1` | 20 cores | 29 min | 0 |
| 50,000 seeds from 42,000,000 on, and 10,000 with purges | `05f58fc` | 28 cores | 25 min | **1** |

The failure at `05f58fc` is an [endless log compaction](log-space.md#padding-of-copies) of release 0.2.1.
