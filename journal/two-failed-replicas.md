# Two replicas fail at once

## Problem

When two of 18 nodes died, 13% of the uncached databases stopped for 10.5 s or more. The target is 5 s.

## Cause

By P4, a read, an open and a batch need a majority of the stripe's replicas. A standby restores that majority as soon as it has the role, even before it has copied anything.
But the monitors waited for the promote timeout of 15 s, and an operation fails after 10. That wait dates from when every absent node was replaced.
Since [a group waits for the lost timeout](absent-nodes.md) while it has two holders, the promote timeout concerns only groups that serve nothing meanwhile.

A second wait was in the client. Its attempts last 1, 2 and 4 s, so one that began just before the new map waited for silent nodes until the seventh second.

## Options

| Option | Outcome |
|---|---|
| Read from the one replica that remains | Safe, and no stop at all, but P4 promises a failure. Opens and checkpoints would still wait |
| **The default promote timeout is the down timeout** | One map has the second node down and its successor. A needless promotion costs the copies until the node returns and regains its role |
| End an attempt with every new map | Not built. A rebuild publishes many maps a second, which would starve slow operations |
| **End a repeated attempt when the map has another node down** | That is rare. The first attempt has no goroutine for it, and lasts only 1 s |

## Measurements

`TestTwoFailedReplicasStopADatabaseForAtMostFiveSeconds` gives the simulated seconds from the failure to a read and a commit:

| The two replicas are | Owner | New open | New open with the shorter timeout alone |
|---|---|---|---|
| Killed | 3.3 | 3.2 | Within 5 |
| Silent | 0.006 | 3.3 | 7.0 |

With six real nodes and ten uncached databases, killing two nodes stopped eight databases for 2.7 to 3.0 s, without an error. Release 0.3.1 stopped eight for 10 to 15 s, with an error each.
Pausing the two stopped none for more than 0.2 s. These are single runs on a loaded machine.

If the leading monitor dies with the two nodes, its successor's election and down timeout come first.
