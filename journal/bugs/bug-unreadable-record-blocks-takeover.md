# One unreadable record blocked a takeover

Found by a model that ran nodes on loop devices with bad sectors. An owner died, one of its records was unreadable on one node, and the record's other holders answered last.
Every open failed with `no member returned the record`, for up to 44 s. Release 0.2.0 opened within 1 s.

## Cause

A takeover and a catch-up read the first members that answer, and all members only after `StatusCorrupt`. Since [a failed read is no longer taken for corruption](bug-failed-read-taken-for-bad-content.md),
its reply has `StatusInternal`, so each attempt chose the same members. A reader without a lease never asked further members for a payload.

## Fix

- Either status makes the next attempt of a takeover or a catch-up wait for all members.
- A client may leave out a member with an unreadable copy if the others are still a majority, since any majority would have done. An uncommitted record that only this member has then blocks no open.
- A reader without a lease asks the remaining members for the missing payloads. The checksum proves a payload, and the reader takes nothing else from those answers.

A catch-up still leaves out only a corrupt source. It may count its own log instead, on the ground that the source is the group's one bad disk, and a failed read does not show that.
Chunks were already read from any member by clients, and a catch-up's failure on a chunk takes the same path as one on a record.

## Cost

None while all copies are readable. Otherwise the second attempt waits for a silent member, as after a corrupt copy.

## Tests

`TestTakeoverReadsAroundUnreadableRecord`, `TestCatchUpReadsAroundUnreadableRecord` and `TestReaderReadsAroundUnreadableRecord`.
