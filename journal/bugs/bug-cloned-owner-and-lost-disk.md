# A lost disk hides the commit of a cloned owner

Found by a model that read this journal for admitted faults, and shown in the simulation. It was not tried on the programs, because it needs a copy of a running process.

## How it shows

Two [clones of one process](../cloned-owners.md) send different records for one LSN. A, B and C acknowledge the first. D and E store the second, whose commit fails.
The first clone commits nothing more, and C then loses its disk. C copies the second record from D and E, and the next open keeps that one.

## No rule can choose

After the loss, A and B hold one record, and D and E the other, with the same epoch and token. If C had received the second record first, that commit would have succeeded, and the same four disks would remain.

A refusal was first rejected, because it would have made the database unreadable for good. That overlooked that both records are intact, so an operator can choose.

## Fix

A record is discarded only if a majority of the members provably has not acknowledged it. Takeovers, readers, catch-ups, anti-entropy and the audit share that rule in `commitlog/dispute.go`.

| Option for C | Outcome |
|---|---|
| Copy neither record | Wrong: a takeover on C, D and E sees only the failed one. A mutation shows it |
| Do not vote | Not built. One database would cost its whole group a member |
| Store a permanent mark of damage | Not built. C reads only three of four members, so it would also condemn a record that three members still hold, or whose owner continues |
| Store a marker record at that LSN and epoch | Chosen. It needs no new message or log entry. A successor, a checkpoint or a higher epoch supersedes it as any other record |

`db export --commit` reads the database with either record. `db resolve` is a takeover that prefers one, and writes it again under its own epoch.

## Member changes

A model that tested the fix drained A and B of five nodes, with no lost disk. D and E were then a majority of three, so the database opened with the failed commit, and the status was `healthy`.

The rule assumes that a commit is on a majority of the current members. The catch-ups after a removal normally ensure that, but D and E keep their own record.
Those catch-ups now fail while the remaining members do not decide the LSN, so the next removal waits for `db resolve`. The members vote meanwhile.

The first attempt failed only a catch-up whose sources left the LSN undecided. That changed nothing here: the removed member is a source, and with it the LSN is decided.
A condition in the planner was rejected without a build, because each member change would need a new audit.

A member that is lost during that wait is not replaced, and `db check` needs its answer. Its node must start on an empty directory; see `TestKnownBugDisputeKeepsLostMember`.
Letting `db resolve` omit that member was rejected by reasoning. It may hold the only batch of the other commit, and a lost node can return. Its replica would then have the kept commit's version with other rows.

A swap at first lost one copy: the new member stored an empty marker, and the former one deleted its log. Two drains after a lost disk so deleted the successful commit.

| Option | Outcome |
|---|---|
| The new member waits for the operator | Impossible, because `db resolve` needs its answer |
| The former member keeps its log until then | Not built. It does nothing for lost disks, and one database would stop every replacement in its group |
| The new member inherits its predecessor's record | Rejected by reasoning. Both can be sources of one catch-up, and the new member may have acknowledged the rival before it lost a disk. Either case counts a witness too many |
| A log with several records for one LSN | Not built. It changes the index on the commit's path |
| The marker's payload holds all records | Chosen. Every catch-up reads a member that has the commit, as its record or in its marker, so a majority always does |

Markers now differ from each other, so the audit recognizes one by its previous checksum. It also had to list a database whose members all have the same marker.

## Cost and limits

A restarted member cannot prove that it never had a record. So two commits that have both failed can need an operator too.
A marker omits a record of which its sources have only corrupt or unreadable copies, so that its member still votes.
While a member is down, a database with such records can be unavailable. A disputed move of the log counts as undecided even if another group has its successor.

## Tests

`TestNoMajorityChoosesRivalOfCommit` enumerates three records on three to five members, with every set of sources and every majority.
`TestLostDiskBesideClonedOwnerNeedsOperator` and `TestLostDiskOfFailedCloneIsNoDamage` run the simulation.
`TestShrinkWaitsForResolutionOfDispute` and `TestReplacedMembersKeepDisputedCommits` cover member changes.
