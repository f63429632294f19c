# The backup missed a loss of commits

Models that tested and fixed the backup left three cases in which lost commits expired without a message.

- The restored disks were newer than the newest point, and the database passed the lost LSNs before the next pass. Runs name a timeline but no tick, so that looked like a gap and an election.
  A service now stores the cluster's latest history position. A cluster that lacks it has been restored.
- The storage could not read the lost commits during that pass. After a restore of disks, such an object now counts as lost.
- The manifest that recorded the loss was deleted or corrupt. An empty marker now repeats its time. So an unreadable manifest need not stop a prune either.

Treating each gap across an election as a loss was rejected, because each restart of a cluster would then stop prunes. A tick in each run would not do: the tick that reveals the loss follows the last commit.

A loss is still missed if no service has stored a position since the snapshot of the disks, as with the last seconds before a stop. The bucket and the cluster are then as after a gap.
A prune still stops if neither it nor the next pass can read a manifest, and the preceding point has another timeline or does not exist.

**Cost.** A service lists, writes and deletes one empty object every 2 s while the cluster's history advances. A database that changes after a restore of disks, before a service runs, gets a notice even if it has lost nothing.

**Tests.** `TestRestoreOfDisksIsALossOnlyForChangedDatabases`, `TestLossIsFoundAfterTheDatabaseHasPassedTheLostLSNs`, `TestUnreadableLogObjectHidesNoLoss`, `TestLossOutlastsItsManifest` and `TestUnreadableManifestStopsNoPruneWithinATimeline`.
`TestKnownBugLossBeforeTheNextHistoryPositionIsMissed` and `TestKnownBugUnreadableManifestBeforeAnElectionStopsPrunes` show the rest.
