# Making overload end

All figures are single runs of `fleet overload`: five nodes on one core, 8 processes of 133 databases, 14,000 commits/s. The machine's load average was 30 to 300 on
32 cores, so only large differences mean anything. [The manual](../docs/overload.md) has the final figures.

## Problem

After a stall of 15 s, goodput stayed at 72 commits/s. All 1,064 opens read their whole logs at once, reached the timeout of 4 s, and started again.

## A stall

| Change, added in order | Goodput after the stall |
|---|---|
| A window for log pages, 128 records per request, retained payloads, admission on the node | 240 commits/s after 22 s |
| A temporary cache of 256 KiB blocks of the node's log | Back after 9 s |

Wrong guess: that the repetition was the whole problem. The records of a database are about 100 KB apart in a node's log, so each took a direct read of its own,
and one pass alone took far longer than 15 s. The cache evicts nothing while full, because a log above its size would otherwise cost a block for each record.
Reading through the page cache was not built: it mixes buffered reads with direct writes to one file.

A fixed limit of eight pages per node failed in the simulation, where the pages still timed out behind each other. The adaptive window of the other transfers replaced it.

At 20,000 commits/s all databases were open after 9 s, and goodput still stayed near 12,000, with two records per frame. Every node had failed once and so counted as slow.
No group qualified for the stream, and the logs stayed at home. A process without a group now accepts one whose members all vote, and a probe that costs no copy is not spaced out. Together they gave 20 records per frame.

## A restart of all nodes

| Change, added in order | Result |
|---|---|
| Repeat the failed release before a reopen | In the simulation the reopen no longer waits 10 s. With real processes: no commit in 30 s |
| 64 copies at a time instead of 4, and retries spaced by their number | No commit; 70,000 requests/s |
| Request scattered records in one list | No commit. I had wrongly taken those requests for reads of single records |
| Repeat a refused seal, not the whole takeover | No commit; 12,000 requests/s |
| Anti-entropy waits for the copies of unavailable groups | Back after 40 s |

A goroutine dump found the last cause, after profiles had not: 119 anti-entropy passes shared the copy slots with six catch-ups.

The target of 15 s is missed on one core. Not built: letting a member with a [proven disk](watermark.md) vote before it copies the logs. It would remove most of the
remaining work, but changes a safety rule and does not cover a power loss. [A later change](full-restart.md) omits the copies without that proof.

The simulation's restart scenario had a third of the backlog of its stall until that change. With the same backlog, and half the cost for each read, it missed 15 s in 2 of 60 runs. With the smaller one the old code passed too, so separate
scenarios cover the release, the seal and the number of copies. The priority over anti-entropy has only the benchmark.

## Hedges

Frames had not lowered the share of hedges: 11% with real processes, and 6.9% in the simulation with log-normal jitter. The old counter also included late copies for which no standby was left.
A margin that grows by 1/8 with each premature hedge and falls by 1/1,024 with each write gives 1% to 2%, and 0.9% in the simulation. There the p99 with a slow disk was 0.86 to 1.10 times the healthy one, in eight seeds.
A slow node could hide in that margin, so 12 consecutive late acknowledgements now start its avoidance.

Two standbys cannot make a quorum, so a hedge before any acknowledgement is nearly useless. Removing it broke a fencing test that needs the record on a given member. It now waits 5 s and needs budget.
In the simulation of one overloaded process, the old client sent 11% more copies. It also committed 40% more there, apparently because its hedges shifted load to the two idle standbys. A cluster with many processes has no idle nodes.

## Opening connections gradually (removed)

150 processes of 5 databases ran against 5 nodes, with the dial rate divided by 24, so that a node saw what it would among 120. 30 of them crashed.

| Client | Start | Takeover | p99 of single seconds during it |
|---|---|---|---|
| Gradual | 2.4 s | 10.2 s | 19 to 81 ms |
| On first use | 5.2 s | 10.2 s | 10 to 34 ms |

It shortened a start that meets its target anyway, and kept commits on the control connection for up to a minute.

## No free descriptor

Before a dial, the client checks that it can open five descriptors, and otherwise uses another connection to that server. Reacting to a failed dial instead would mark a healthy node as failed.
A server to which it has no connection at all stays unreachable.
