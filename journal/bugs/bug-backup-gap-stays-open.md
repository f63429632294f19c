# A gap in the backup stayed open far beyond its delay

A model that ran suspicions from reading saw a gap wait 40 s for 1,600 idle databases after a restart. One that tested backups saw a gap wait a minute after an outage of the bucket.

Each pass was charged to the limit of 40 a second, also if it uploaded nothing, and the round's passes kept the service from looking for gaps. Now only a pass that uploads or fails is charged. Gaps go first, by their age, and those that
arriving records reveal take turns with the round. A failed write to the bucket no longer backs off the database.

**Cost.** After a start, the comparisons run as fast as 16 concurrent requests allow.

**Tests.** `TestGapsPrecedeComparisonsAfterAStart` and `TestOutageOfWritesCausesNoBackoff`.
