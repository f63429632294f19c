# A delete failed beside a snapshot whose log was lost

A model that tested the operator's tools restored disks to a time before some snapshots, whose shards remained. `db delete --with-snapshots` then said that such a snapshot was being created or deleted.

The delete opens each unfinished snapshot to settle it, and took every failure for a live creator. The regression test also showed that a second delete succeeded and left the damaged snapshot, whose lease the first had released.
A snapshot with a broken log now counts as existing, so the delete removes it, or refuses without `--with-snapshots`.

**Cost.** None.

**Test.** `TestDeleteIncludesASnapshotWhoseLogIsLost`.
