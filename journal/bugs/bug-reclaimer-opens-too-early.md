# The reclaimer ended a paused owner's connections in a healthy cluster

**Found by** a model that tested the fix for [uncommitted chunks](bug-uncommitted-chunks-stay.md). One disk was 88% used, and an owner was paused for 28 s in a large transaction. Its `COMMIT` failed with `another owner has taken over`.

**Cause.** The reclaimer had its own threshold, an eighth of any node's disk, below which it did not wait for the owner.

A second defect was found by reading, and was not reproduced. After a restore of the other servers, an absent member may have the only commit at the LSN of the chunks. The reclaimer's barrier would take that LSN, although no application had started.

**Fix.** The reclaimer uses the status's predicate for a nearly full disk, and only for the members of the log's group. It opens a database for its chunks only while all members of the groups with its lock and log answer and vote.

**Cost.** While such a member is down and not replaced, only an application's open frees the chunks, also on a full disk.

**What remains.** The reclaimer does not wait for a node that the group has replaced, and it frees an interrupted import or delete without this check, as in release 0.3.0. `TestKnownBugReclaimerContinuesDatabaseOfAbsentNode` shows the second case after a restore, and the first has no test.

**Tests.** `TestReclaimerWaitsForDisconnectedOwnerUnlessDiskIsNearlyFull` and `TestReclaimerWaitsForAbsentMember`.
The fix moved `TestReclaimerFreesChunksOfKilledOwner` from 9% of free space to 2%. A model that had not written it checked that: 9% must now free nothing, and has its own test, but no case was near the new threshold. One at 5% now is.
