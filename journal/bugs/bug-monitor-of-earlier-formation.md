# A monitor that returned after the others had started empty crashed the leader

Found by a model that tested the operator's tools. The leader panicked, the restored map was undone, and the three stores differed for good under a `healthy` status.

## Cause

etcd derives its cluster and member IDs from the addresses and a token, and the token was constant. Raft took two unrelated logs with equal terms and indexes for one.

## Fix

Each monitor with an empty directory proposes a random token. It takes the lowest token of the monitors that have started etcd, or else the lowest proposal. etcd then rejects the members of an earlier formation.
A monitor without a quorum that sees a leader of another formation moves its store to `member.replaced` and joins like one that has lost its disk. That leader proves that a majority has left the old formation.

Monitors that start at one moment can see different reports and choose different tokens. Without a map, the one with the higher token starts again in the same way.

Comparing an identifier before etcd starts was rejected: a monitor that starts during a partition would pass that check, and meet the others later.

## Cost

The file `formation_token`. If a monitor of release 0.2.0 takes part in a formation, it has the constant token as before.

## Tests

`TestMonitorOfAnEarlierFormationJoinsAgain`, `TestMonitorsWithDifferentTokensAgree`.
