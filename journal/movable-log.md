# A log that can leave its home group

## Problem

In 0.1.0 a database's log was in the group that its name hashes to. A process with 133 databases therefore wrote to every node, and its records rarely shared a packet.
With the frames of [commit-stream.md](commit-stream.md) but that placement, one process at 53,200 commits/s sent 1.75 TCP segments per commit, and fell behind at 42,500 to 46,500.
With all its logs in one group it sent 0.27. Storage CPU went from 46-50 to 35-36 µs per commit, and the client's from 204-215 to 150-161. That is on five nodes, where placement by name is at its best.
The switch for the comparison is in `f0ac611`.

The rules for moving a log had been model-checked, for one database without leases, shards or chunks. This entry has the decisions that they left open.
[movable-log-review.md](movable-log-review.md) has the faults that a review then found.

## Decisions

| Question | Choice | Alternative, and why not |
|---|---|---|
| How a move is written | Every position has a field that names the group of the next LSN. Zero means home, so the records and checkpoints of 0.1.0 keep their checksums | A record kind of its own costs a round trip and an LSN for each move. With the field, a move is part of an ordinary commit |
| When a log first moves | After eight commits, in a process with at least two open databases | At the open: a connection per request would pay for the move back at each close, and a lone writer has no frames to share |
| Where a takeover's barrier points | Home | Straight to the new process's group, which would need that group's clock readings before the open can return |
| Empty and deleted databases | Their logs go home | Bulk loads and tombstones would otherwise have to be found in other groups |
| Records that the caller never asked for, such as the move at a close | They are empty, and a failed one is sent again before the next commit | Treating the failure as an unknown outcome would fail a connection that has lost nothing |
| How long a member keeps the epoch of an empty log | Six leases, which is 60 s by default | A constant of 60 s would never expire in the simulation, whose leases are short, and would be wrong for a lease above a minute |
| Leaving a group that has no majority | Not possible. The commits wait | A pointer in the lock object; see below |

## The cost of a failed group

These times are from the simulation, with eight nodes, 32 groups and a 10 s lease.

- **A group without a majority stops all of a process's busy databases**, where 0.1.0 stopped those whose names hash to it. The fleet's mean is the same, but the failures are concentrated.
  After an outage of 3 s, all waiting commits succeeded 0.22 s later (`TestStreamWaitsForMajorityOfItsGroup`). It takes three members, and so at least two hosts.
- **With two members dead and a third one slow**, each commit waits for the slow one until its log has moved. A process at first searched for another group with a probability of a quarter in each 240 ms,
  and three of six seeds were still slow after 0.75 s. A group without standbys now starts a search at once, and none of 20 seeds is (`TestStreamLeavesSlowMemberWithoutStandbys`).

The second case is the one that a pointer at home was meant for. It would save less than a second, and add a write to every takeover, so I did not build it.

## Mistakes

- A catch-up's log reads did not name the group, so they read the home group's log. The random seeds found that, and no scripted scenario had.
- The writer tracks the last committed record and the last one that its caller knows of, which differ after an empty record of its own. They were updated one after the other.
  A checkpoint between the two updates could then pass a commit that the stripes did not hold. One mutex now covers both.
- The first test of the slow member measured commits of 4 s long after the move. Two dead nodes also stop the checkpoints of some shards, and the test's client had a memory budget of 256 KiB.
