# An open at the end of a handover gave `SQLITE_CANTOPEN`

Found by a model that checked a record of clients' requests. The old owner opened a connection for each request, and got `volume or transaction is closed` in 19 and 13 of 400 handovers. Release 0.2.0 gave none.

## Cause

A handover closes the volume, which takes a round trip, and only then records the database's failure. An open in between saw a closed volume without a failure, and an unknown error maps to `SQLITE_CANTOPEN`.

## Fix

Such an open waits for the end of the handover, as the start of a transaction does. It then opens the database anew, and gets `SQLITE_BUSY` with the new owner. The wait is that round trip.
[The read of the header](bug-handover-during-open-names-outage.md), the other step of an open without a lock, already waits in the same way.

## Test

`TestOpenAtTheEndOfAHandoverIsBusy` holds the last release.
