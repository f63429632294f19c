# A prune deleted commits that the cluster had lost

A model that tested backups found three ways around the protection of lost commits.

- Disks were restored to the state of the newest point. `create` said `unchanged`, because it compared the database with that point and ignored the log after it.
  A pass now finds the end of the log first, also without a change of the timeline. A point that records a loss is never followed by the lost records.
- An application committed once before the service's pass, and the printed `--at` returned 1 of 30 lost commits. The time was that of the last run whose LSNs the new history had reused.
  It is now that of the last run of the lost history.
- S3 answered the read of one manifest with 500. A prune skipped it as damaged, although it recorded the loss. The prune now fails.
  A pass that cannot read the newest manifest cannot compare it with the database, so the prune does that. Failing the pass was rejected: one bad sector would end the database's backups.

A [marker](bug-backup-misses-loss.md) has since replaced the rule for unreadable manifests.

**Cost.** Each pass of a listed database also reads the directories of its log. Lost commits keep the older rows of their database beyond the retention, until `--discard-lost`: no prune can both keep them and erase those rows.

**Tests.** `TestCreateFindsARestoreOfAllDisksToTheNewestPoint`, `TestRollbackToTheNewestPointIsRecordedAsALoss`, `TestLossTimeIsTheEndOfTheLostHistory`, `TestPruneDoesNotPassAnUnreadableManifest` and `TestPruneFindsTheLossThatAnUnreadableManifestHasHiddenFromAPass`.
