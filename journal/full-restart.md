# A restart of all nodes

The figures are single runs of `fleet overload --fault restart`: five nodes on one core, 1,064 databases and 14,000 commits/s. The machine's load average was 95 to 190 on 32 cores.

## Problem

Goodput returned 27 s after the restart, and 40 s in [an earlier run](overload.md). The target is 15 s. Each of the five members read every payload of every log, and the two standbys stored them.
The simulation missed the target too, and its backlog had been cut to a third.

| Option | Outcome |
|---|---|
| Vote at once with a [proven disk](watermark.md) | Not built. There is no proof after a power loss, or after a restart of the monitors |
| Copy no record that three other members hold | Chosen. The result equals a history in which those three have acknowledged it, so it needs no trust in the node's own disk |

The rule has three conditions, each with a mutation: three copies, the same epoch and checksum, and no member change in progress.
A catch-up also no longer reads its own payloads, which the replay has just verified.

| Change, added in order | Real processes | Failures of the simulation with the full backlog |
|---|---|---|
| None | 27 s | 6 of 6, also at `2281947` |
| Omit such records in a group without a majority, and wait 0.5 s for a fourth source | 19 s | 16 of 36 |
| Omit them in every catch-up. Clients skip their early retries | 15 s | 22 of 60 |
| Read the fourth member's headers for each log instead. Anti-entropy omits too | 14 s | 0 of 60 |

**The target is still missed.** Four later runs, with the other changes of that hour, took 19, 19, 21 and over 22 s. The one whose requests I counted had about as many as the run of 14 s, and served them more slowly.
I did not find out whether the shared machine or another change caused that.

Counts by request type showed what the profiles had not. The nodes refused about 110,000 probes and seals while they served about 45,000 reads of headers.
Each new operation started its pauses at 1 ms, and each new map ended them.

Wrong guess: that only an unavailable group matters. A standby that came late copied everything, and delayed the opens as much.
Waiting for a fourth source failed because that member often answers at once, with a refusal: it lacks the newest generation. Its headers need no generation, since they only show that a copy exists.

The run of 14 s took about 3 s for the starts and replays, 6 s for headers and refused requests, and 4 s for the opens. One summary for each group could replace the headers. That was not built.

## Databases that took 10 s longer

Without a reopen, a few owners were refused their own lease until it had expired. Such an owner had been granted a higher epoch, but could not adopt it while its log's group was unavailable.
An audit then starts anti-entropy, whose merge made the member forget the lease's holder. A renewal restores the holder only under the lock's epoch.
I inferred that sequence from the request counts, and `TestAntiEntropyKeepsHolderOfLease` reproduces it. A voter now keeps the holder if the merge leaves the lock's owner unchanged.

## Review of the admission queue

Reading the queue, the dropped requests, the retained payloads, the read cache and the hedges showed no wrong result and no deadlock.
Polls for checkpoints, up to 2,500 a second here, and a catch-up's reads of chunks counted as recoveries, and so throttled catch-up and repair. Compaction could keep the read cache filled. Both are fixed.
