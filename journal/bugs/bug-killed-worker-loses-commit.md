# A killed worker made another worker's commit succeed without being stored

Found by a model that tested `share=host`. It killed a worker inside a transaction of 200 MB while another waited for the write lock. In 6 of 96 kills the other's `INSERT` succeeded, and nobody had the row.
A second model found the same with an attached database and with `group_commit=1`.

There were two causes.

- The agent replaced the killed worker's file with a placeholder that claims no lock, and then discarded its pages. The repair of the lock table could release the write lock in between.
- The engine then met a second writer, dropped that one's queue, and still ran its call. Each commit path took an empty queue for a transaction without changes.

A check of the connection's failure in one handler had been tried, and left the path of the super-journal open. So the fix does not list the ways to lose a write:

- The glue counts the writes that it has acknowledged. The engine counts those that the commit would store, and refuses the commit if the two differ, until the rollback.
- The glue accepts a success only if the engine has cleared the count, or in WAL mode has advanced the snapshot.
- A second writer is refused where a write is applied, by an ordinary error. It waits instead if the first one's session is ending.
- The agent discards a file's writes before it gives up its claims.

A first attempt gave WAL mode a flag for a failed write instead of the count. It would have missed a silent drop of the frames that replace those of a rolled-back savepoint.

The cost is one increment for each write. The agent's interface has changed, so workers and their agent need the same release.

`TestFaultAtEveryCallOfTheEngine` injects four kinds of fault into each call, in both journal modes, with attached files and group commit, and compares each result with what the nodes have.
`TestNextWriterWaitsUntilAnEndedTransactionIsDiscarded` shows the order.
