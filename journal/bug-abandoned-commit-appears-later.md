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

**Cost.** The next `mode=ro` transaction of that process tries to open the database for writing once, as after any unknown outcome.

**Tests.** `TestUnknownOutcomeOutlastsATakeover` and `TestSuspendReportsUnknownOutcomeAfterAnyFailure`.
