# A fold's own truncation counted as damage

**Found by** a model that ran the shard store's tests with 600 seeds, of which two reported a truncated file although every block was intact.

**Cause.** A fold truncates the file of a shard that has shrunk, and then logs the smaller extent. After a crash between the two, the node compared the file with the earlier extent, and verified the whole shard as truncated.

**Fix.** The comparison omits the slots that the shard no longer needs.

**What remains.** A shard that grows again before its next fold can still cause one needless verification.

**Cost.** None.

**Test.** `TestCrashDuringFoldOfShrunkShardIsNoTruncation`.
