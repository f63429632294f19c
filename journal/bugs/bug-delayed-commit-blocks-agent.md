# A commit that waited for its write rate stopped every database of the server

Found by models that tested `share=host` and read the reports of others. After `SIGTERM`, the agent waited for the running call, and no new agent could start. After a kill of its worker, the commit kept the write lock.
With the agent in another PID namespace, every new worker waited for it too.

Only the close of the database canceled that wait, and the close followed the call. A new session waited for the ending sessions of its process ID, which is 0 for all processes of another namespace.

A commit now has its session's context until its record is sent. Waits for other workers' groups end with the session.
A new session no longer waits at all, because [each open and transaction waits for abandoned commits](bug-abandoned-commit-appears-later.md).

A group has other workers' commits too, so it cannot be canceled. The first version let it wait, and a tester found that all reads then waited with it. It now skips the wait, so each ended session can exceed the rate by the pending 2 MiB.

`TestEndOfASessionCancelsACommitThatWaitsForItsWriteRate` and `TestKilledWorkersGroupSkipsTheWriteRate` show it.

The cost is that a drain of the agent fails a commit that still waits for its rate after 5 s, with nothing stored. The speed was not measured.
