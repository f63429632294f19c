# The backup missed a loss of commits

Models that tested and fixed the backup left three cases in which lost commits expired without a message.

- The restored disks were newer than the newest point, and the database passed the lost LSNs before the next pass. Runs name a timeline but no tick, so that looked like a gap and an election.
  A service now stores the cluster's latest history position. A cluster that lacks it has been restored.
- The storage could not read the lost commits during that pass. After a restore of disks, such an object now counts as lost.
- The manifest that recorded the loss was deleted or corrupt. An empty marker now repeats its time. So an unreadable manifest need not stop a prune either.

Treating each gap across an election as a loss was rejected, because each restart of a cluster would then stop prunes. A tick in each run would not do: the tick that reveals the loss follows the last commit.

A loss is still missed if no service has stored a position since the snapshot of the disks, as with the last seconds before a stop. The bucket and the cluster are then as after a gap.
A prune still stops if neither it nor the next pass can read a manifest, and the preceding point has another timeline or does not exist.

## No fix within the backup

Let the log end at LSN n on one timeline, and the database be beyond n on the next. Either the record at n has survived and a gap follows it, or a restore has lost it and later commits have reused its LSN.
If a later commit has overwritten its rows, the two differ only in the chained checksum, which nobody can recompute without the records of the gap. The nodes have trimmed those.
So each rule errs on one side. The unrestored case of `TestLossIsFoundAfterTheDatabaseHasPassedTheLostLSNs` and the known bug's test give a pass the same evidence, and need opposite answers.
A stored position that the cluster lacks proves a restore, but not that it concerns this database, which is why [the false notice](bug-backup-false-loss-notice.md) remains too.

Both need the nodes to keep each database's LSN and checksum at every change of the timeline, in its checkpoint. That changes the commit path and the nodes' format, and was not attempted.

**Cost.** A service lists, writes and deletes one empty object every 2 s while the cluster's history advances. A database that changes after a restore of disks, before a service runs, gets a notice even if it has lost nothing.

**Tests.** `TestRestoreOfDisksIsALossOnlyForChangedDatabases`, `TestLossIsFoundAfterTheDatabaseHasPassedTheLostLSNs`, `TestUnreadableLogObjectHidesNoLoss`, `TestLossOutlastsItsManifest` and `TestUnreadableManifestStopsNoPruneWithinATimeline`.
`TestKnownBugLossBeforeTheNextHistoryPositionIsMissed` and `TestKnownBugUnreadableManifestBeforeAnElectionStopsPrunes` show the rest.
