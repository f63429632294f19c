# Repair overwrote the last intact block

## How it showed

A model that tried the known weaknesses on real processes let replica C miss a checkpoint, so that a standby stored the hint, and corrupted the changed block on A and B.
C returned while the standby was stopped for 8 s. Afterwards the block was lost on all three, with every node running.

## Cause

C's older block and the hint could still build the block. C accepted a peer's lost block once the hints had failed to restore it, and a round in which the standby
was silent listed no hints, which counted as such a failure. After that C had the new version, and never read the hint.

## Fix

A replica with content accepts a lost block only in a round in which every other member has answered, and each of them, like the node itself, had read its hint log.
A node that was still reading that log used to answer with an empty list. It now reports its list as not inspected.

The same rule changed two more places:

- A standby or a demoted replica that copies a shard in order to drop its hints never accepts a lost block. It did not try its own hints first.
- A damaged version that no peer has is discarded only if a peer has the checkpoint's version *intact*. Any listed replica used to suffice.

An empty replica still accepts a lost block beside a silent member. It destroys nothing, and gives the other blocks their third copy.

## Cost

If both current replicas have lost the same block and a member is down, the lagging replica stays behind until that member returns or is replaced.

## Test

`TestLostBlockWaitsForSilentHolderOfHint` in `internal/node/repair`.
