# Proving `healthy` and `drained`

## Problem

An operator replaces the next disk when the status is `healthy`, and switches a node off when it is `drained`. In 0.1.0 both came from what the replicas
knew about each other. Let a checkpoint miss replica A, stop B, and restart C empty: A and C agree on the old version, and B, with the last current copy, was `drained` 4 s
into the simulated scenario. The checkpoint that contradicts them is in the lock object, in a group that the replicas never read.

The status was also `healthy` with a replica that reached only the monitors, directly after a missed checkpoint, with commits on two of three nodes, with a halved
shard file, with every disk full, and with databases that `picket node abandon` had damaged. `test/simulation/health_test.go` and `test/membership` have these cases.

## Options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| Count a restarted replica as absent when the peers compare versions | After a power loss every replica has restarted, so no node that stays down could ever be replaced. It also says nothing about a missed checkpoint |
| Each replica reads the checkpoints of its shards | An empty replica does not know its shards' names, so it must ask every node, and each of those scans its databases: nodes times databases |
| Home groups push the required versions | The same all-to-all connections, and a wiped replica forgets what it was told |
| `picket status` reads all lists and compares them | It runs with any client certificate, which must not learn other tenants' names. Hashes of names can be guessed. The monitors' moves and metrics would stay wrong |
| The leading monitor reads all lists, and returns counts per group | Chosen. It needs one connection per node. The price is that monitors must reach the nodes, and that nothing is `healthy` or `drained` without a leader |

## Decisions

- **Requirements first, copies second.** Copies are stored before the checkpoint or the next record that makes them required, so two passes need neither a snapshot nor a pause. The exceptions are a
  late third replica and, on three nodes, the third copy of the last record. A lagging node is therefore read again after 50, 200 and 800 ms, against the same requirements.
- **A new audit for each status.** A cached one would be `healthy` for its age after a missed checkpoint.
- **Logs are counted per LSN**, because a member's last LSN hides the records that it missed. A trimmed record counts as a copy. A last record on too few members to have been acknowledged is not required.
  In a group of four or five, that relies on the catch-up of a restarted member: a build without the catch-up passes the audit with an old disk.
- **The audit requests the repair.** Members copied only logs without an owner, so on three nodes an idle owner could have kept the cluster degraded indefinitely.
- **An unreadable home group blocks `healthy` and `drained`, but not a move.** Unfinished moves use up a node's eight slots, so one unavailable group would stop the replacement of members elsewhere.
  Ending a move deletes nothing: a former holder drops a shard only when three replicas have it intact.
- **A restart checks the size and header of every shard file, and 256 MiB of blocks.** A file that is too short is verified whole. Reading all of a 25 TB disk would make a restart take a day.
  On a larger node, bits that flip while it is stopped are still left to reads and the scrubber. So is a truncated file that writes have extended again, if the node restarts before the repair ends: lost blocks are known in memory only.
- **Deleting a database with a broken log** commits the deletion 2^32 LSNs above the last known one, because shards may have versions from the lost records. Until its checkpoint, the log is still broken, so an interruption cannot expose partial content.

## Measurements

All on a shared 32-core VM at a load average of 45 to 78, so the times are upper bounds.

`go test ./internal/monitor/audit -bench . -cpu 1` has 40,000 databases of 8 shards, and includes the encoding that the nodes would do:

| Nodes | List entries | Time of one audit on one core, three runs | Period by the rule |
|---|---|---|---|
| 120 | 1.6 million | 1.0, 1.4 and 1.5 s | 70 s |
| 1,000 | 1.9 million | 3.2, 3.4 and 4.4 s | 125 s |

Its logs have no hedged records, which add ranges. An audit of that size over a real network is not measured.

With real processes and `picket status` in a loop, all 865 samples were `healthy`: 329 on five nodes and 344 on three, each with 16 databases offered twice the commits that they achieved, and 192 with the `wide` workload.

## Why the earlier seeds missed it

1. Nothing compared the status with the data while faults ran. The check came after recovery, when repair had made the status true.
2. The simulated operator had an oracle. It allowed the next bad disk only when the status was healthy *and* the test had compared every replica with the checkpoint, which is the comparison that the product lacked.
3. Nothing acted on `drained`. A crashed node always returned with its disk, and the replicas then copied from it as from any former holder.
4. A corrupted disk stayed the only bad one for the whole seed, so three truncations in turn could not occur.
5. Durations were skewed towards a second or two, and a message filter blocked either checkpoints or repair. A replica was rarely still behind when a second and third fault arrived.

Now the status is checked every 0.7 s, `healthy` alone frees the next disk, and about a fifth of the seeds draw from long replica delays, isolations and outages, with drains, wipes and truncations.
On the code of 0.1.0, 338 of seeds 1 to 2,000 fail:

| Seeds | False claim |
|---|---|
| 207 | `healthy` with fewer than three intact copies of a shard |
| 129 | `healthy` with a commit on two members |
| 2 (1229 and 1786) | `drained` with no current copy on any replica |

With the audit, seeds 10,001 to 25,000 passed before logs were movable, and checked 181,787 healthy statuses. After the last fix below, seeds 40,001 to 50,000 passed.

## Wrong guesses

- The invariant first checked only 92 healthy statuses in 400 seeds, and passed. A simulated follower monitor has no disk, so the status took it for one that had not joined. `TestSeeds` now fails if the invariant runs too rarely.
- Seed 444 failed the invariant although the status was right: a checkpoint emptied the database during the audit, so the stale shard was no longer required.
- With movable logs, seed 31968 found a false `healthy`. A record had two copies outside its home group, and was trimmed there before the second read, which counted the trim as three copies.
  But on three nodes the checkpoint behind that trim was on two home members. A home group of three now answers for such trims within the same audit.
- Three older tests waited for `healthy` in states that lacked a copy: one blocked the repair for good, and two ran without the catch-up. They had passed because the status was wrong.

## `drained` while no replica is current

Seed 1471208 reported `drained` while no holder had version 25 of a shard. One current replica was wiped, and the other was down and demoted. The leaving node had version 19,
and hints on two other nodes led from there to 25. The drained node had none of these, and nothing was lost.

The status withheld `drained` only for a damaged database or an unverified group. But the audit reports no damage if the copies and hints of any node can restore a shard, or if the replicas have only lost blocks that they still try to fetch.
The remaining protection was the draining node's own count of stored groups, which is 0 if the status command cannot reach the node. A scenario confirmed the risk:
a stopped former holder with the last intact copy was `drained`, so an operator could have discarded that disk. The wait of `picket node drain` was safe, because it requires three copies of every shard.

| Option | Outcome |
|---|---|
| Count hints in the simulation's check | Not built. It would excuse this seed and leave the risk |
| Report such a shard as damaged | Not built. The status would claim a loss while repair restores the data |
| The audit reports that no holder has a current, intact copy, and no node is `drained` until one has | Chosen. The check is unchanged |

`TestRegressionNoNodeIsDrainedBeforeHintReplay` and `TestRegressionFormerHolderKeepsLastIntactCopy` fail without the change.
