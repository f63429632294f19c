# A refused reopen made the other connections report `SQLITE_CORRUPT`

Found by a model that tested transactions. A connection in WAL mode with `reacquire=1` came back to a database that had left that mode, beside a pending commit that grew the file. From then on, the process saw the old size.

The reopen opened the WAL before it checked the header. The first WAL publishes a head with the volume's size, and that head belonged to no group, so it never became durable.

The reopen now checks the header before and after, and the first WAL gives `SQLITE_BUSY` while a group exists. The cost is one read of a cached header.

`TestRefusedReopenLeavesPendingCommitsIntact` shows it after a restart of the agent, which takes the same path.
