# One flipped bit in a monitor's store stopped the cluster

Found by a model that tested the core under faults. The monitor started, the status was `healthy`, and after it had won an election the cluster had no working leader.

## Cause

etcd's database has no checksums, and nothing read a follower's copy. Each member evaluates the condition of a write on its own copy, so one with a damaged `version` skipped all later writes.
The disk positions had no checksum at all.

## Fix

A monitor checks its whole copy at its start, every 10 s and when it begins to lead: the checksum and the key of each entry, `version` against the last entry, and a new checksum of the disk positions and their write count.
A damaged monitor does not lead, [a follower takes over](bug-unusable-leader-keeps-leading.md), and the status names it. It keeps voting, because Raft's log has checksums, and an exit would cost the quorum if a second monitor is down.
Once all other monitors are intact and one leads, it moves its store aside and joins again, at most once for each process.

etcd's own checks were not used. They compare hashes with the leader's and raise an alarm that stops the writes of all members.

## Cost

One decoding of the map every 10 s on each monitor, and the key `disks/1/checksum`, which release 0.2.0 ignores. Positions that such a leader has written last are not checked.

## Tests

`TestDamagedMemberNeverLeads`, `TestDiskRecordsWithoutANewChecksumAreIntact`, `TestDamagedMonitorsYieldAndAreReplaced`.
