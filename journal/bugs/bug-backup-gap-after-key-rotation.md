# A key rotation, or a restart beside another backup, left a gap in the log

A model that tested the operator's tools found both. The manual's rotation of a service's key left a gap of 1.2 to 1.7 s in 7 of 21 rotations. A restart of 10 s beside a service of another prefix or URL left one of 10.7 s. A restore to the end of a gap lacked acknowledged commits.

**Cause.** An owner [kept the records of a service](bug-backup-gap-at-restart.md) only if the whole list was empty. Another service keeps it from being empty, and so does the entry [without an identity](bug-backup-revoked-service.md), which nodes list from the revocation of the old key until the next announcement. The first case was a regression of that fix.

**Fix.** Each destination has its own suspension. One that is not listed with an identity gets no request, and its records go to a listed member of its group, or wait a minute for one.
A suspension alone would harm the other services in two ways. Its records could displace theirs, so it gets only the remaining memory. A close would time out on them, after which no close waits for any service for a minute. So a close ignores a suspended destination once the nodes have listed anything else.

The reboot of a lone service with a local directory left the same gap, because its group includes the boot ID, which tells a backup from a copy of its disk. An owner cannot tell that from a new backup. So a new group with the same identity and prefix gets a copy of the records, and the suspended destination keeps them.

A model that tested this fix found that a reboot within 5 s still left a gap, of 2.8 and 3.8 s, which release 0.3.0 did not have. The nodes still listed the old group when the new one appeared. So a group that has appeared in the last 5 s in which the old one was listed now gets the copy too, once the old one is suspended.

**Cost.** For a minute after a service is revoked or stopped, an owner keeps up to 32 MiB of records for it, within the same total as before, and keeps asking the nodes for the list. After a short reboot, the service receives up to 5 s of records twice.

**Tests.** `TestRecordsOutlastTheSuspensionOfAGroup`, `TestRecordsOutlastAChangeOfTheGroup`, `TestNewGroupGetsTheRecordsOfAGroupThatIsStillListed`, `TestSuspendedServiceGetsOnlyTheRemainingMemory`, `TestCloseAwaitsOnlyListedServices` and `TestCloseDoesNotAwaitARevokedService`.

## What remains

The same model found these. No fix has been tried.

- **Another backup gets the copy**, if its service starts during the suspension or up to 5 s before. An unencrypted backup stored a row of a database that had been deleted 12 s before it started, in 2 of 2 runs. Such records have no restore point, so the prune of a service erases them after the retention, and `backup prune` only once they are also 48 hours old. Release 0.3.0 did not have this. A fix needs an announcement that names the backup across a reboot. `TestKnownBugNewBackupGetsRecordsOfADeletedDatabase` shows it.
- **Two backups on one machine exceed the memory.** Each new group gets the copy of each suspended one, so 11 MiB of commits count as 44 of 32 MiB, and one destination is emptied. That backup lacked 14 s of commits in 2 of 2 runs. With release 0.3.0 both did. `TestKnownBugRebootOfTwoBackupsDropsRecords` shows it.
- **A process that starts or exits during a suspension** cannot deliver its commits. Four key rotations left 13 gaps of 1 or 2 commits, all within 0.6 s after `revoke` had returned. Release 0.3.0, which kept sending to a revoked service, had none. `TestKnownBugKeyRotationDropsRecordsOfAShortProcess` shows it.

A further model tested the fix of the short reboot, and found two more routes to the last two causes. Neither has a test of its own, and release 0.3.0 had neither.

- A process that closed 3.5 s after the stop waited for the old group, and the log lacked 10 or 11 commits. From 5 s on, none of 8 did.
- Two backups started 1 s after a third with the same certificate had stopped under 4 to 6 MB/s of commits. The copies exceeded the memory, and one of the two lacked 8 to 10 commits in 3 of 5 runs. That is a cost of the fix, which stays because a reboot is likelier.
