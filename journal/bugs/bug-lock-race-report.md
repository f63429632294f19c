# The race detector failed a test of the lock queue now and then

Found by a model that ran the full CI. One run reported a race on `committer.transaction` in `TestLockQueueAdmitsConnectionsThatRetryOutsideIt`, and 20 repetitions did not. A model that tested transactions found the cause.

The accesses were ordered. One connection releases the write lock within its commit's call, with an atomic of Go. The next takes it with an atomic of C, which the detector does not see.
The end of a callback usually orders the two, so the report needed the second connection to start before the first one's callback had returned.

The engine now loads the lock word before it starts a transaction of the volume, and refuses a connection that the word does not name. In WAL mode, a stream of frames starts only after the same check.
A first version applied that to the agent's workers too, and failed a writer whose lock table another worker had overwritten. There the engine's own record of the writer decides.
The cost is one load for each write transaction.

With a sleep of 2 ms after `releaseWriteLock` in `finishSerialCommit`, that test shows the report without the load.

In the agent, `TestSharingUnderFaults` gave a similar report between a group and the next serial commit, which only an atomic in shared memory ordered. A transaction of the volume now starts under `commitMutex`.
