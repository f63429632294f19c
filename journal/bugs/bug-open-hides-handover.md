# An open during a handover said "volume or transaction is closed"

Found by a model that tested the clients with competing servers. An open with `reacquire=1` gave `SQLITE_IOERR` with that cause, instead of naming the handover.

Such an open reads the schema without a lock, so a handover can close the volume under it. The engine now replaces that error with the database's failure, in opens, reopens and all other calls. The fix has no cost.

`TestOpenNamesAHandoverThatClosesItsVolume` shows it.
