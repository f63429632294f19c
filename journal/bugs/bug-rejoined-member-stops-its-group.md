# A rejoined member that restarted stopped its group

The simulation found this with zones. **Part of it is open.**

## How it showed

A draining node left its group, two other members failed, and the planner added that node again. It restarted before its catch-up. With one of the two disks lost and the other after a power loss, the group waited for `node abandon`.

## Cause

A new member counts its own copy only if it has all that it has acknowledged in [its slot](../member-changes.md). The only evidence for that was the running process's own catch-up.

## Fix

The [watermark](../watermark.md) proves the same for a disk. The generation of the last catch-up on a proven disk now counts as that of the running process.

Recording each first vote in the map was not built then. It would also cover a power loss of a member that has never voted, but each new member would need the monitors before its first vote.

## Cost

None was measured. No message or format changes.

## What remains

The group still waits if the rejoined member has lost power. Nothing then tells its disk from one that has lost a vote of its earlier membership. `TestKnownBugRejoinedMemberThatLosesPowerStopsItsGroup` shows that.

Release 0.4.0 has fixed the case of a member that has never been in the group: it is [passive](../member-changes.md#a-passive-new-member) until its change ends.

## Tests

`TestRegressionRejoinedMemberWithProvenDiskRestoresItsGroup` was expected to fail. `TestRuleRejoinedMemberWithOldDiskHidesNoCommit` fails if the stored generation counts without the proof.
