# The first open with reacquire=1 waits for a running commit

A model that tested the connectors found it beside a commit that waited for its write rate. The open took 7.6 s, and five other kinds of open did not wait.

The first such connection reads the schema between two commits (`trackSchema`), so that it can later recognize a replaced database. It takes the mutex that orders commits, and a commit holds that during its wait.

It is open. Letting the running commit read the schema would leave the connection without that state if the commit fails or the database is taken over, and a replacement could then go unnoticed.
Reading the schema beside the commit needs a second mutex in every commit. A commit that began without a tracked schema can also end on a poller, where it must not read one. No fix was built.

**Cost:** that open waits for the running commit, which a write rate can make arbitrarily long. Later opens do not wait, and no data is lost.

`TestKnownBugReacquiringOpenWaitsForCommit` shows it with a commit whose record is held.
