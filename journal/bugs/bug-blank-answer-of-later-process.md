# A new member took a restarted node for one that had never voted

Found by seed 31005710 of `TestSeeds` at `2f8b3403`, one of 17,810. That seed runs without the transport's check of registrations, which the programs always have. So they do not have this loss.

**How it showed.** A commit was on three members. One of them was swapped out, and restarted on a damaged disk. The new member caught up from the two members that lacked the commit, and voted.

**Cause.** A blank node has never voted if its process is older than its membership. The new member took the answer from the new process, and that age from a map that still had the old one.

**Fix.** A blank answer counts only from the process in the map. The transport already refuses any other, but the simulation requires that a node's own checks suffice.

**Failed attempt.** A directed scenario passed without the fix. Its nodes are members from the first map on, so no process is older than its membership.

**Cost.** None.

**Test.** `TestOnlyTheRegisteredProcessIsBlank` fails without the fix. The seed passes with it on that commit.
