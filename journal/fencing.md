# Leases and fencing

## Problem

Only one writer may be let in, and the storage nodes must enforce that against a writer that was paused and still
believes in its lease. 40,000 leases must cost the nodes almost nothing, and 4,000 may expire at once.

## Options

| Option | Outcome |
|---|---|
| Blocklist the old client's address through the monitors (libcephsqlite) | Ruled out: monitors on the takeover path, one fence for all of a process's databases, and an entry that lapses |
| A lease in etcd or Consul, and no check on the storage nodes (LiteFS) | Ruled out: a paused writer's messages are still applied |
| Fence every stripe object | Ruled out: 12,000 objects for 50 GB, and a stripe that does not exist yet has no fence |
| One lease per client process | Fewer bytes per renewal, but a lost release would hold a database for as long as the process lives. A process has about 5 databases per node, so listing them costs little |
| An epoch per database on its five members and on each shard replica, checked on every write | Chosen |

The epoch alone keeps the data right. The lease only decides when a takeover may start, and how long the owner
may trust its cache.

## Decisions within it

**Epochs are plain counters, with a random token beside them.** Two contenders can choose the same epoch, but
only one gets a majority, and the loser never writes. The token keeps the loser's release from ending the winner's
lease on the members that the winner later reaches.

**A member adopts an owner that it has not heard of.** Only the winner of a majority sends writes or renewals, so
either one is proof enough. The adoption by a renewal is not flushed: a node that loses it in a crash merges it back
together with [the remaining lease](merge.md#leases-after-a-merge).

**A renewal revives an expired lease.** The starting design ran the whole takeover again after a lapse. A majority
that still has the owner's epoch proves that nobody else has won one, which takes one round trip and no flush. A higher
epoch is taken only when a member refuses. That needs no barrier either: the owner continues only if no foreign record
follows its own, so no other open has succeeded and no earlier commit has an unknown outcome.

**Deadlines are on the receiver's clock.** Every reply carries the node's clock and boot ID. The client pairs it with
its own clock, read later, so a pause between the two only makes the deadline earlier. A node that missed the fence
therefore still rejects a held message. After a release the old deadline may still be open on a node that missed both
the release and the next fence; what it can accept then is a copy of bytes that were already committed.

**Only used shards are fenced.** A batch holds only committed blocks, so the largest size in the recovered log bounds
the shards that an earlier owner can write. [Loads](import.md) later added the size in an intent record to that bound. The fences run beside the barrier. A reopen after a clean close is three
round trips, two of them with a flush.

**A contender watches renewal counts, not expiry times.** A restarted node may assume a full lease, so its expiry moves
without any live owner. An open returns `SQLITE_BUSY` when the count has risen on a majority.

That was wrong once renewals had their own lane, which a node reads up to 200 ms late: a dead owner's last renewal could be counted after the contender's first probe.
An open directly after `SIGKILL` then failed in 17 of 20 trials if the owner had just opened, and in 6 of 150 at random times; with renewals on the control lane, in 0 of 170.
No fault test saw it, since `SQLITE_BUSY` is an allowed answer there. A renewal now counts only if the member took it more than 1/25 of a lease after that probe.
Requiring two renewals would have doubled the time until `SQLITE_BUSY`.
