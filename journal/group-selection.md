# Choosing a process's group

## Problem

With one stream for each process, the fleet has 300 streams of three copies on 120 nodes. That is too few for random placement to be even, and the streams' rates differ.

## Options

| Option | Verdict |
|---|---|
| The monitors assign groups | Not built. They see no client today, and commits must continue without them |
| Each process decides from the record rate in the nodes' replies | Chosen. It compares its group with eight random ones, and within each takes the three least loaded members |

## Damping

All processes on an overloaded node see the same excess. Each therefore searches with a probability proportional to the excess, so that together they shed about that much.
A move shows in the nodes' rates only three updates later, and until then every process reacts to the same excess again.

`TestProcessesSpreadTheirLoad` has 16 processes on eight nodes, whose rates differ by a factor of four. The table has the largest deviation of a node from the mean load, over 16 to 20 seeds.

| Gain | Deviation |
|---|---|
| 2 | 16% to 42% |
| 1 | Above 25% in 3 of 16 seeds |
| 0.4 | 2% to 15% |
| 0.2 | 4% to 17% |

I first took the imbalance for slow convergence, but it was oscillation. The gain is now a third, the inverse of the delay.
A rule that only reacts to overloaded nodes can leave one node idle while all others are within the tolerance, so the largest deficit also starts searches, at half the weight.

## On separate machines

One run on 30 nodes and 75 processes. Each range is that of the nodes' records over an even share, in phases of 6 s after 2 s of warm-up. The aim is 0.75 to 1.25.

| Load | Shares |
|---|---|
| 25 commits/s for each database | 0.90 to 1.11 |
| 50 commits/s | 0.72 to 1.14 |
| Closed loop, in rollback and in WAL mode | 0.73 to 1.14, and 0.64 to 1.19 |
| Process rates with a Zipf exponent of 0.5, two phases | 0.57 to 1.34, and 0.65 to 1.17 |
| The same skew on 6 nodes and 15 processes | 0.94 to 1.07 |

**Most phases on 30 nodes miss the aim.** In the skewed case the busiest process offers 6.3% of all commits, and its three nodes are 10% of the cluster, so an even placement exists.
A later run with that skew, at a rate that every process could hold, had three consecutive phases. Its busiest node went from 1.24 to 1.19 and 1.17, so the damped search needs more than one phase.

In that run two nodes got almost no records. I suspected that processes never forgave a node that had once been late, but 0.1.0 avoided the same two machines, so they were slow.
The lower bound therefore mixes imbalance with intended avoidance.
