# A shortage of descriptors ended a node

Found by a model that tested limits. Under `ulimit -n 1024`, 1,000 idle connections without a certificate made two of three nodes exit.

## Cause

A server admitted 1,024 handshakes whatever its limit was. The failed `open` of a new segment, or of a directory for its flush, then counted as a failed write.

## Fix

Handshakes get at most an eighth of the limit. `disk.Directory` repeats the opens whose failure would stop the node for up to a minute, after which a restart is the better remedy.
That is one place for all four logs and the shard files. Keeping the directories open would not have covered new segments. Opens for reading fail at once, since another replica can answer.

## Cost

With a limit below 8,192, fewer clients can be in their handshake at once.

## Tests

`TestUnauthenticatedConnectionsLeaveMostDescriptors`, `TestWritersOutlastShortageOfDescriptors`.
