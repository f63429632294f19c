# A broken commit log gave the code of a missing database

Found by a model that checked recorded histories. After `node abandon` had left a gap in a commit log, an open for writing gave `SQLITE_CANTOPEN`, and one with `mode=ro` gave `SQLITE_IOERR`. Release 0.2.0 does the same.

## Cause

`SQLITE_CANTOPEN` was the default for every error of an open other than a lock, an outage or a failed session. A corrupt or malformed record, a failed allocation of the cache and an ended context got it too.

## Fix

`SQLITE_IOERR` is the default. `SQLITE_CANTOPEN` is kept for an error in the name, parameters or configuration, a missing database, a denied or invalid request, an untrusted certificate and an incompatible release.
No other fix was tried, and this one has no cost.

## Test

`TestOpenGivesCantOpenOnlyForTheDocumentedCauses`.
