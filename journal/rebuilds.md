# Rebuilds on all nodes, at a rate from feedback

## Problem

A node that returned empty copied everything alone, at 42 MB/s: seven days for 25 TB. Repair had fixed shares of time, whatever it did to commits.
With 3,840 groups, adding or draining a node of an empty cluster took 6 to 10 minutes, at eight moves a time.

## Who copies

A group has 260 GB, or 36 minutes at 120 MB/s. So the node with the most groups ends the rebuild, and one collision doubles its time.
Two standbys are too few choices to avoid that. The planner now ranks all nodes by their unfinished copies.

| Planner test, 96 lost roles | Most groups on one node | Estimated time at 120 MB/s |
|---|---|---|
| 120 or 1,000 nodes | 1 | 36 minutes |
| 120 nodes in three zones | 3 | 108 minutes |

The targets of 30 and 90 minutes need 145 MB/s, since groups are indivisible.

A flag in the map for an empty disk was the other option. It would miss a lost shard directory, and would need a rule for its end. Instead a node reports the groups of which it lacks most.
The refill doubles the bytes that move, so a node that lacks less than 128 MiB copies them itself. Two rules keep the node's own share from being late: it stops copying the groups that it has handed over, and the refill waits.

## Moves by size

A size for each group would enlarge every heartbeat. The mean needs one counter, and nodes throttle their copies anyway.
With 3,840 groups on tmpfs, a sixth node now takes 4 s, and a drain 2 s.

## The rate

| Baseline for the feedback | Outcome |
|---|---|
| The latency before the repair | Not built. A restarted node has none, and the failure itself changes it |
| The p99 of the last 16 short pauses | Built first. On saturated cores the queues outlasted the pauses, the baseline rose, and the share climbed from 0.25 to 5 |
| **The median of 16 windows of six pauses** | On the same cores the share stays between 0.12 and 0.5. After an unrelated rise of the latency, repair is slow for up to about 25 s |

Wrong guess: that a node's own requests would suffice. A node that was being refilled got hardly any, ran at 130 MB/s, and raised the p99 of the cluster on its machine from 7 to 93 ms. Nodes of one machine now add up their latencies.

The command of [the absence](absent-nodes.md#measurements) with `--fault wipe` gave these results. All five nodes and the client shared three cores, at a load average of 20 to 140.

| | Copied by each node until three copies, MB | Three copies after | p99 healthy and during, ms |
|---|---|---|---|
| Before, 1,600 commits/s | 0, 580, 0, 0, 0 | 19.8 s | 14, 73 |
| Own latency only, 1,200 commits/s | 101, 138, 117, 126, 113 | 7.9 s | 7, 63 |
| Final, 1,200 commits/s | 101, 140, 119, 99, 114 | 17.8 s | 19, 78 |
| The same | 105, 153, 76, 131, 109 | 19.2 s | 57, 149 |

These runs show the distribution. They miss both 120 MB/s and 1.5 times the p99, even at the lowest share, but that machine had no capacity to spare. A rebuild on an idle machine, and the loss of a rack, are not measured.
