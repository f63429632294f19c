# An owner that had lost its database acknowledged writes

Found by a model that tested the clients. An owner with an open cursor was paused beyond its lease, and another committed. The first one's `UPDATE` then succeeded if it changed no byte of its stale state, and so did a `DELETE` of a row that only the new owner had.
`PRAGMA picket_check_connection` still answered `ok` three leases later, and a process that closed its idle connection did not count the database as lost, and took it back.

The lease was checked at the first read lock, which the cursor kept, and when a record was sent. SQLite served the rest from its page cache. Only a statement copied the lease's failure to the database.

The write lock of either journal mode now checks the lease, and so does a commit that has no write or no changed byte. A lease that learns of a takeover fails its database at once. With `takeover=1`, a close checks a lapsed lease too, which can take 3 s in an outage.

A connection with attachments skips the check for a database without writes at the commit, since another may have stored its part by then. Its transaction had the lease at its write lock.
The cost is two reads of the clock for each write transaction. A `COMMIT` without changes can now fail in an outage.

`TestWriteWithoutChangesNeedsTheLease`, `TestIdleConnectionLearnsOfATakeover` and `TestCloseAfterATakeoverCountsAsALoss` show it.
