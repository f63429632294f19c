# A restart of the backup service left a gap in the log

The manual listed this gap, and a model that ran suspicions from reading measured 4 to 8 s. An owner dropped its records when the nodes no longer listed the service, and looked up a new address only when it had new records.

It now keeps asking the nodes while it has unsent records, keeps them for a minute, and gives those of a removed member to the rest of its group.

Two gaps remain, and `TestLogHasEveryCommit` expects both. A process that starts or exits while no service runs cannot deliver its commits. A large transaction is not forwarded at all, because its record only refers to chunks on the nodes.
Closing either needs a service that reads the log from the nodes before they trim it, which was not attempted.

**Cost.** For a minute after the last service stops, an owner keeps up to 32 MiB of records, and one close can wait 0.5 s.

**Test.** `TestRecordsOutlastTheRestartOfAService`.
