# A full backup storage stopped prunes

A model that tested the operator's tools filled a backup's disk, and put a bucket above its quota. No prune could erase a deleted database, so the backup stayed stopped. Release 0.3.0 had freed the space.

A prune wrote before it deleted: the [record of an erasure](bug-backup-restore-omits-snapshots.md), and on S3 the probes that [check the bucket](bug-backup-prune-deletes-needed-data.md).

- If the record cannot be written, the prune deletes what precedes the series' first deletion, and tries again. That point substitutes for the record meanwhile: a restore to an earlier time fails for that name.
- If a probe cannot be written, the prune continues. It needs no conditional write, and sorts each listing itself. Without the probes nothing confirms an empty listing, so it then deletes nothing of a series without points.

Deleting the layers before their manifests was rejected, because `list` would show points that no restore can return. Creating the record's directories in advance helps neither a bucket nor a disk that was full before the upgrade.

**Cost.** After a failed write, a prune lists the series again.

**Tests.** `TestPruneOnAFullDiskErasesADeletedDatabase`, `TestPruneWithoutWritesDeletesTheBlocksOfADeletedDatabase`, `TestInterruptedPruneOnAFullDiskHidesNoErasure`, `TestPruneFreesABucketAboveItsQuota` and `TestPruneWithoutProbesDoesNotRelyOnAnEmptyListing`.

## What remains

While the storage still refuses writes after those deletions, the name stays, and so do the points of a later database with that name. Without the first deletion or the record, a restore of all would omit the first database silently.

A service that starts on such a bucket exits, because it must not add points to a bucket that it has not checked.
