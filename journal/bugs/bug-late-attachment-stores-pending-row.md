# A refused commit stored a discarded row in an attached database

Found by a model that tested transactions. With `group_commit=1`, a transaction ran `ATTACH` after `BEGIN IMMEDIATE`, and copied a pending row into a database in WAL mode. The group failed. `COMMIT` gave `SQLITE_FULL`, and the copy stayed.

A connection with attachments reads no pending commit, but that was decided at the first lock. The unchanged main database waited only in its second phase, after the attached WAL had committed.

Waiting before the final write is not always possible: with both databases in WAL mode and a local attachment, the VFS gets no call between the `ATTACH` and that write.
So a write transaction that may read pending commits replaces the pager's getter, and waits at its first page after an `ATTACH`. It also waits at the write lock of an attached Picket database, and at its own exclusive lock.

One case remains: a program reads a pending value before the `ATTACH` of a local file, and writes it there itself, with both in WAL mode. If the group fails, that `COMMIT` gives `SQLITE_IOERR`, which does not say that nothing is stored. `TestLateLocalAttachmentWaitsForAValueThatTheProgramHasRead` is its expected failure.

The cost is a check for each page that such a transaction gets. `TestPendingCommitReachesNoLateAttachment` shows it.
