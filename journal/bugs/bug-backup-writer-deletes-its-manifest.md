# A damaged download made a writer delete the only restore point

One of about 100 fresh seeds of `TestClaimsHoldOnAFaultyBucket` ended with a database without any point. Two `create` commands had run beside a prune, while a gateway flipped bits in downloads.

The cause was found by reading, because the seed's faults depend on timing. On S3 a writer reads the descriptor after each write, and deleted its object if that differed.
A flipped bit thus passed for another backup. The prune had meanwhile seen the new manifest, and deleted the earlier points.

The object is now deleted only if the descriptor has a valid checksum and another salt. Otherwise the write fails, and the object stays.

**Cost.** One more read after such a failure. An object stays in a backup that has replaced the writer's if its descriptor is unreadable at that moment.

**Test.** `TestWriterDeletesItsManifestOnlyFromAnotherBackup`.
