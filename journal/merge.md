# Restarts and member changes

## Problem

A node that restarts cannot know whether its disk is the one it acknowledged writes on. A member that is replaced
takes its copies away. In both cases a later majority must still intersect every earlier quorum.

## Options

| Option | Outcome |
|---|---|
| Trust a disk that has the right identity file | Ruled out: a restored snapshot has it too |
| Joint consensus for each change (Raft, Neon) | Clients would need two quorums per commit during a change |
| Boot IDs in every reply instead of generations, so that a restart needs no monitor | Not built: every quorum would need a check of all members' incarnations, for the gain of restarts while all monitors are down |
| Treat a replacement as a member whose disk was wiped, and use one merge for both | Chosen |

## Decisions within it

**A generation is a map version.** The rows that changed since version V are those with a generation above V, so a map
update needs no history, and maps are always whole. An earlier plan returned the one new row with a refusal, but that row
can name a node that the client has never heard of.

**A node accepts a generation above its own.** Otherwise each restart would stall commits until every member had the new
map. The request names the generation at which the receiver joined, which shows that it has not left and rejoined since.

**A new member reads voters only, or else every member.** Counting a new member's empty disk as "the one bad disk" was a wrong
first guess. With a record on A, B and E, a drain of E and a restart of A from an old disk, F can merge from A, C and D, and
then A from C, D and F. One disk has failed and the record is on B alone.

**Removal keeps the larger source count.** A group that shrinks from five to four still merges from three others until every
remaining member has merged. That is the whole joint configuration, and clients never see it.

**The first boot has no path of its own.** A node that the map has never seen initialized equals a member that missed every
message. It marks its empty disk as a source, the monitors record that, and it then merges like any restarted node.

**Ownerless logs are reconciled once a minute.** An owner's next checkpoint repairs a log that is short of a copy. A crashed
owner's log has nobody to do that, and in a five-node cluster a lost member has no successor to merge it.
A group in which the node knows of no such log is visited every fifth time ([fleet-scale.md](fleet-scale.md)).
