# A commit was read as absent, and appeared later

Found by models that checked recorded histories and tested `share=host`. A program that read before it repeated a commit stored the row twice, in three ways.

**After a kill.** The agent finished a killed worker's commit, while a new worker's open succeeded and its read took the previous head. The checker of `test/fault` had an exception for this, which is now removed.
Opens and transactions now wait for each commit whose session is ending.

Setting a flag at the end of the session would not suffice: a supervisor can see the death, and start a read, before the agent's goroutine wakes. So a commit announces itself and then polls its socket,
and a transaction that finds an announcement asks the agent, which polls too. The cost is one `poll` for each commit through an agent, and one call for each transaction that starts beside such a commit.

**After a restart of the agent.** Only the old agent knew that a commit was unsettled, so a `mode=ro` connection did not settle it. The worker now counts such commits for each database, and passes that to each new transaction until one has succeeded.
This covers the worker that made the commit. For the readers of other workers, the rule for other processes applies once that agent has ended.

**By its cause.** The rollback after a failed commit found the session ended, and replaced "outcome unknown" with "repeat the transaction". The cause of a failed commit now lasts until the next transaction.

`TestTransactionsAndOpensWaitForAKilledWorkersCommit` and `TestUnknownOutcomeOutlastsTheAgent` show them.

## After a takeover

A model that recorded histories paused an agent and its workers during a commit, which a successor then adopted. The cause still said "repeat the transaction".
If the lease had failed before the commit did, `Lease.Suspend` returned that earlier failure, which does not say that the outcome is unknown. So the connection did not keep the cause.

The error of `Suspend` now always wraps `ErrUnknownOutcome`, and the database's failure no longer replaces it during the rollback.

A model that tested this fix found a regression, which was not released. The next `mode=ro` transaction of the fenced process opened the database for writing to settle that commit, and evicted a successor that was paused beyond its lease.
If the commit's lease has failed, the reader now reads first, and opens nothing if its log has a decided record at the commit's LSN.

Two simpler conditions would be wrong. `ErrTakenOver` can follow a barrier that only a minority has, and a later open can then still adopt the commit. The volume's LSN omits the writer's own empty records, so the engine takes the LSN from the commit's error.

**Cost.** If that record is undecided, the reader reads the end of the log twice.

**What remains.** The reader still settles by an open, which evicts a successor whose lease has lapsed, in three cases: the commit has failed before its lease did, the agent has restarted and so lost the LSN, or no record at that LSN is decided. `TestKnownBugReaderEvictsSuccessorAfterALongPause` shows the first, which any pause beyond the commit's timeout causes, also in release 0.3.0.

**Tests.** `TestUnknownOutcomeOutlastsATakeover` and `TestSuspendReportsUnknownOutcomeAfterAnyFailure`.
