# The idle copy of a cloned owner read stale rows

## How it showed

A model that tested the core started one machine twice from a memory snapshot. One copy committed for 35 s, and the other kept its lease and read the old balance.

## Cause

Both [clones](../cloned-owners.md) renew with one token and epoch. A renewal compared only the member's checkpoint with the owner's last commit, and small commits cause a checkpoint only after about a minute.

## Fix

A renewal names the owner's last commit. A member that has a later record under that epoch returns the position, and the owner fails unless it has sent that record.
The members of a moved log answer the same question, in the message that they already got for their clocks.

Returning the highest commit that any renewal has named would need no second group. It does not suffice, because a copy that commits and stops before its next renewal would go unnoticed.
A home member now does that too, in the field of its checkpoint. A copy that reached no holder of a moved log had otherwise read old rows until the next checkpoint. It costs a node two integers for each lease.

## Cost

A renewal grows by one integer for each lease, and by a claim for each member of a moved log. Nodes of release 0.3.0 do not answer, so the check needs one upgraded holder of the record.

## What remains

A read sends no message, so the idle copy reads the old rows until its next renewal: 2 to 3.3 s by default.
No protocol without a round trip in each read transaction avoids that: until a message arrives, the copy is in the state of an owner that has no clone, which must answer.
The hypervisor's [generation counter](bug-resumed-node-votes.md) could end the lease of a resumed copy, but the original machine gets no signal, and can be the idle one.
The lease does not depend on the group of a moved log. A copy that reaches its home group, but no holder of the record, learns of it from the writer's next renewal.
If the writer dies before that, only the moved group knows the commit. A lease that needs that group's answers would close the gap, but `RenewResult` has no status for a moved log, and nodes of release 0.3.0 could give none.
`TestKnownBugIdleCloneReadsUntilItsRenewal` and `TestKnownBugIdleCloneWithMovedLogReadsBeyondItsRenewal` show the two cases.

## Test

`TestRegressionRecordOfCloneEndsReads` and `TestRenewalOfCloneEndsReads` in the simulation. `TestRegressionForgottenLogAdmitsNoStaleClone` loses the replies with such a position, so that it still fails without the comparison of checkpoints. The programs were not run from a memory snapshot again.
