# Seeds with restores and recoveries

## Problem

The rules for [history positions](../docs/design/histories.md) came from a small model without member changes, moved logs, hints, chunks, readers or delayed messages. The simulation's seeds have all of those, but their checks
order owners by epoch and expect every commit to survive. A restore reuses epochs, and may lose commits.

## What a seed may lose

| Option | Verdict |
|---|---|
| Label each commit with the client's history position | The check would trust the code that it checks |
| Excuse every commit before the end of an incident | It misses the worst case: a returning disk replaces the commits since the restore |
| Excuse a commit only if each node that acknowledged it has lost that copy, and a recovery or a restore of the monitors followed | Chosen. It needs only the acknowledgements on the network, and also checks the union of the logs |

The simulation also keeps its own tree of snapshots, from which it knows the disks that must be refused. It compares their logs and shards, not their bytes, because a start rewrites the manifests.
It restores a node alone only if the monitors hold a later position of that disk. It restores the monitors only to a snapshot after which every node has stored a tick, unless the applications wait for a recovery.

## Results

With the commands of release 0.2.1, 144 of 300 seeds failed. In 70 of them a node modified or accepted a disk that the new rules refuse, and most others could not finish, partly because the operator was written for the new rules.
Without the check of refused disks, one seed of 1,000 gave a reader a state without acknowledged commits.

About 6,000 seeds ran on the new code while it was being written. They found:

| Finding | Frequency | Outcome |
|---|---|---|
| An owner's read that was repeated across the client's change of history returned a block of the restored history. A takeover's repeated fence gave a restored shard a lost epoch, which blocked later opens. Only renewals and guarded writes checked the lease against the new map | 2 of 2,500 | Fixed |
| A damaged database whose required LSN was below the group's purge floor left the status `healthy` | 3 of about 650 | Fixed |
| A node held a mutex during a recovery's flush, which stops the simulated clock | Common | Fixed |
| A second recovery marked a deleted and purged name as damaged | 1 | Fixed |
| A client that changed its history panicked at a request to a node that only the lost history had | 1, under a mutation | Fixed |
| A chunk without any copy is not listed, and an export misses it once its blocks are overwritten | About 1 of 500 | Known issue. The operator of the seeds opens and closes each database |
| A purged database reappears from restored disks | 1 | Documented. A member that has purged a name equals one that never had it |
| A node conflicted with the map that `restore-map` had just taken from it. It had reported its disk's position, and its first write then stored the later one of its process | 1 of about 4,000 | Fixed. The command also takes a process's history if that continues the disks' |
| The same, because a delayed heartbeat reply of the lost monitors arrived after the node's answer | 1 of about 4,000 | Fixed. The answer is now a promise to adopt no later position. A gap before the new timeline would not cover a later election, and would cover absent nodes |
| The reply of `restore-map` was lost, and the simulated operator repeated the refused command forever | 2 of about 4,000 | The error now says that nothing is left. The operator accepts it only if the monitors have gained a position that it sent |

A seed has about 260 commits and 60 opens, and takes about 1.1 core-seconds, measured on a loaded machine. The profile is flat, so only less traffic would make it cheaper.
200 seeds had 322 incidents, 194 committed and 127 refused or aborted recoveries, and 102 restored maps.

## Wrong guesses

- All recovery IDs were equal at first, because the seeded scheduler makes the global generator a constant. Given-up disks then returned in 56 of 450 seeds, and replaced later commits in 4.
- A refused disk seemed to change. Its killed process had left unflushed writes, which the next start made durable.
- A drained node that has never voted has an empty disk, joins blank monitors, and then conflicts with the others. The operator must stop it too.

## A false report that remains

Seed 2032002635 is [a bug](bugs/bug-read-waits-for-stalled-read-ahead.md), but 2035002798 at `6ecc2b3a` is a fault of the checker. It reports that an open lacks a commit whose record was in a moved log, on nodes that have survived.
A checkpoint had freed that record a minute earlier, and the nodes had forgotten the empty log after six leases of 2 s. Then the operator abandoned all five disks of the group with the lock and both shards. No surveyed disk had a trace of the database, so its loss is permitted.
The checker does not know which records a checkpoint has freed. It is unchanged, because excusing every checkpointed commit would also excuse those whose shards survive. A sound rule, which was not built, excuses one only if no surveyed disk has a trace of its database.

## Mutations

`TestIncidentMutations` removes one rule at a time, and requires a seed that fails only then.

| Removed | Seeds until the first failure |
|---|--:|
| A timeline for each leader | 1 |
| The ticks in the comparison of positions | 13 |
| The refusal of conflicting peers | 3 |
| The position on a disk | 1 |
| A client's change of history | 1 |
| The longest history in `restore-map` | 31 |
| The union of the logs | 17 |
| The required LSNs | 83 |
| The recovery's ID | 2 |
| The abort at a registration | 64 |

At least 150 seeds pass without each of five others: the end of leases at a recovery and at a change of history, the majority of a recovery, the timeline of `restore-map`, and that of blank monitors.
An owner's verification of its last record probably hides the first two. `listHistoryRuleMutations` gives each a directed scenario.
