# An open that was handed over named an outage as its cause

Found by a model that checked recorded histories. An open with `takeover=1` gave `SQLITE_IOERR` with `cluster is unavailable`, 6 times in a history without any server fault.

## Cause

SQLite reads the header during its open without a lock, so that read does not delay a handover to the next requester. The handover canceled it. In one more case, the successor's checkpoint had already freed the chunk that it read.

## Fix

A failed read waits for a running attempt of a handover, and returns that cause if the database was handed over. Every read of a database file or a WAL passes that place.

## Cost

None for a read that succeeds.

## Tests

`TestHandoverDuringOpenIsNamedAsCause`.
