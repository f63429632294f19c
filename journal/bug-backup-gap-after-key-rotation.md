# A key rotation, or a restart beside another backup, left a gap in the log

A model that tested the operator's tools found both. The manual's rotation of a service's key left a gap of 1.2 to 1.7 s in 7 of 21 rotations. A restart of 10 s beside a service of another prefix or URL left one of 10.7 s. A restore to the end of a gap lacked acknowledged commits.

**Cause.** An owner [kept the records of a service](bug-backup-gap-at-restart.md) only if the whole list was empty. Another service keeps it from being empty, and so does the entry [without an identity](bug-backup-revoked-service.md), which nodes list from the revocation of the old key until the next announcement. The first case was a regression of that fix.

**Fix.** Each destination has its own suspension. One that is not listed with an identity gets no request, and its records go to a listed member of its group, or wait a minute for one.
A suspension alone would harm the other services in two ways. Its records could displace theirs, so it gets only the remaining memory. A close would time out on them, after which no close waits for any service for a minute. So a close ignores a suspended destination once the nodes have listed anything else.

The reboot of a lone service with a local directory left the same gap, because its group includes the boot ID, which tells a backup from a copy of its disk. An owner cannot tell that from a new backup. So a new group with the same identity and prefix gets a copy of the records, and the suspended destination keeps them. Another backup then only receives true commits from before its service started.

A process that starts or exits during the suspension still cannot deliver its commits.

**Cost.** For a minute after a service is revoked or stopped, an owner keeps up to 32 MiB of records for it, within the same total as before, and keeps asking the nodes for the list. A service of another backup that starts in that minute can receive those records, also of a database that has since been deleted. They have no restore point there, so the prune of a service erases them after the retention, and `backup prune` only once they are also 48 hours old.

**Tests.** `TestRecordsOutlastTheSuspensionOfAGroup`, `TestRecordsOutlastAChangeOfTheGroup`, `TestSuspendedServiceGetsOnlyTheRemainingMemory`, `TestCloseAwaitsOnlyListedServices` and `TestCloseDoesNotAwaitARevokedService`.
