# One dead node or one stalled disk failed reads without a lease

Found by a model that checked recorded histories, and by one that tested the commit log. A review pointed to the same flaw in `picket db check` and in the prefetch of an open.

## A pin on a dead replica

After a rolling restart of two replicas, the third stopped. 43 of 48 transactions of a `mode=ro` connection then failed with `SQLITE_IOERR`.
A reader kept its pin while one replica was known to have it, and a dead replica never answers that it has lost a pin.

A transaction now keeps an earlier pin only if two replicas have it, as it requires of a new one. A read whose attempt fails, with any replica saying that it has no pin,
tries a new pin. If the replicas have moved past the reader's version, it continues with the old one, whose replica may return.
Creating the same pin again was rejected: a replica that was behind would keep its old version under that ID.

## A stalled disk in the first majority

With one disk of five stalled, 9 to 17% of the reads failed after 10 s. The reader took the log from the first majority that had answered its probe. A probe needs no disk,
but a log page waits for the node's flush.

Without a seal any majority is as good as that one, because the probes only bound the LSN. The reader now asks the other members too after a failure, or after 100 ms plus twice the
duration of the attempt so far. The shortcut through one holder has the same timeout. A process remembers a member that has timed out for 10 s, and asks it last.
That also covers a disk that hangs only in reads, whose headers come from memory. All three callers share this code. A takeover still reads only the members that it has sealed, and a seal needs a flush.

## Cost

A stalled member delays about one transaction of a process in 10 s by 0.1 to 0.4 s, or by one attempt of 1 s if only its reads hang. These figures follow from the timeouts, and are not measured.
While a shard has one current replica, each transaction pins it again.

## Tests

`TestRegressionReaderReplacesPinOfStoppedReplica` and `TestRegressionLogReadsAvoidStalledMembers`.
