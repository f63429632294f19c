# What the model of the movable log left out

## Problem

The model behind the movable log's rules has no unflushed writes, no cloned owners, no choice of groups and at most one lost disk.
Reading the code for each of those gave four faults, and a scripted scenario reproduced each before its fix.

| Fault | Scenario's result before the fix | Fix | Other options |
|---|---|---|---|
| A member polled for the checkpoint with probes, which answer from memory | After a power loss every open failed: "trimmed to LSN 3, above the checkpoint at LSN 0" | Poll with an empty log read, which waits for the flush | Probes that wait would put a flush into every open |
| A clone's stale record met no conflict in a group that had forgotten the log | The commit succeeded at an LSN that the checkpoint had passed | A renewal returns the checkpoint's LSN, and an owner that is behind it fails | The node cannot compare, because the owner's own checkpoint can overtake a renewal |
| Groups were chosen by load, and nodes with empty or full disks have none | Databases with intact home groups moved to a group without a majority, and their commits failed | Probe each candidate's members in that group, and flag a full commit log in every reply | One flag for "catching up" would drive processes off every node that joins a group |
| After `node abandon`, nothing leads to the records beyond a lost move | `status` counted a damaged database, and `db check` listed none | Both `db check` and `db delete` compare the log's end with the highest LSN in any group | Members could discard such records, but that hides the loss |

## Wrong guesses

A log that is forgotten while a chunk is written loses nothing: the write fails and is repeated. The first scenario with full disks passed
without a fix, because the logs still had prepared segments.

## What remains

An open cannot see a lost move, since it would have to ask every group. It succeeds with the commits before that move, as after any loss of a log's end.
A delete sends one probe to each member of each group.
