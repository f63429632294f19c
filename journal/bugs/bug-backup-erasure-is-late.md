# A deleted database stayed in the backup beyond the retention

A model that tested backups found the rows of a deleted database in a segment that it shared with the next database of its name. A prune deleted only whole segments. It now rewrites one that has records from both sides of a base or a deletion.

A model that ran suspicions from reading damaged the newest manifest before the deletion. The pass then had no name, and never recorded the deletion. It now takes the newest intact manifest, and fails if there is none.

**Cost.** A prune downloads each segment that may span a base or a deletion, and uploads its remainder. A pass that finds a damaged newest manifest lists all points. Neither was measured.

**Tests.** `TestPruneErasesTheRecordsBeforeABaseFromALaterSegment` and `TestDamagedManifestDoesNotPreventAnErasure`.
