# Connections failed around a restart of the agent, although no other server had the database

Found by models that tested `share=host`, and that followed up on each other's leads.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A short transaction failed in a drain if it used a second database or connection | That one waited for the next agent, which waited for the transaction | A connection or thread with a running transaction stays in its session | `TestDrainLetsATransactionUseFurtherDatabases` |
| Deleting the directory failed connections for good | The next agent took the draining one for another server | It waits for a lease with the connection's own epoch | `TestConnectionWaitsForAnAgentWhoseDirectoryIsDeleted` |
| A worker's death during the agent's first open failed all idle connections | The canceled open left a barrier outside the lineage | The agent finishes an open that has its lease | `TestKilledOpenLeavesOtherConnectionsUsable` |
| `PRAGMA journal_mode=DELETE` failed until another statement ran | It takes its lock without a transaction | The `PRAGMA` reopens the files | `TestConnectionLeavesWALModeAfterARestartOfTheAgent` |
| Any warning of `picket agent --detach` failed the open | All output counted as an error | Only the program's error line or its exit status does | `TestWarningDoesNotFailTheStartOfTheAgent` |

A tester found the second fix incomplete: the draining agent could commit during that wait, so the presented log position was stale. The glue now repeats a refused reopen if the position has changed.

A reopen at the exclusive lock was rejected for the fourth: SQLite takes that lock at each close too, which would start an agent.

A transaction that waits for another thread [has its own fix](bug-drain-fails-waiting-transaction.md).
An open that fails in an outage after its barrier can still end the lineage.

The cost is that the agent finishes an open whose worker has died, and that a connection can wait for a draining agent's lease where it failed at once. The speed was not measured.
