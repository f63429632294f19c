# A first commit was taken for a purge

A `snapshot create` failed with `its name was purged` during changes of the membership, although nothing had been deleted. A model found the cause.

## Cause

A lease that meets a new node process probes its home group. It read its own last commit only after the answers had arrived.
If the name's first commit finished in between, every answer showed a name without a database, while the owner had one. A purge gives the same answers.

## Fix

The check gets the position from before the probes, as the check for a restore beside it already did. A reacquisition still reads its position after the grant,
because that fences the previous epoch: any record with a quorum in the home group is then on one of the members that have answered.

## Test

`TestFirstCommitDuringVerificationIsNoPurge` holds the answers until the commit has returned, and fails with that message without the fix.
