# A lost disk hides the commit of a cloned owner

Found by a model that read this journal for admitted faults, and shown in the simulation. **This is open.** It was not tried on the programs, because it needs a copy of a running process.

## How it shows

Two [clones of one process](cloned-owners.md) send different records for one LSN. A, B and C acknowledge the first. D and E store the second, whose commit fails.
The first clone commits nothing more, and C then loses its disk. C copies the second record from D and E, and the next open keeps that one.

## No fix exists

After the loss, A and B hold one record, and D and E the other, with the same epoch and token. If C had received the second record first, that commit would have succeeded, and the same four disks would remain.
No rule can choose correctly in both histories.

A refusal was worked out, and not built. Two clones beside one stopped node also leave two copies against two, without any acknowledged commit, and a member that has nothing cannot prove that it never had anything.
So the refusal would make such a database unreadable for good, and lose all commits since its backup instead of one.

## Tests

`TestKnownBugLostDiskHidesCommitOfClonedOwner` is expected to fail.
