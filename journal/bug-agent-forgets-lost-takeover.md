# The agent took a lost database back, or ignored `takeover=1`

Found by a model that tested `share=host`. After a restart of the old server's agent, its workers took the database back from the new server. And a job's `takeover=1` had no effect if the server had lost the database after an earlier job's exit.

The record of a loss lived in the agent, and was also stored when no worker with the parameter was left to end it.

Each session now has a file in the agent's directory, with a line for each loss. The worker holds its lock until its exit, and a later agent reads the files that are still locked. A reopen that finds another owner records the loss too, which covers a crash.
The first worker with the parameter discards a record that no such file backs.

Keeping the names in the worker's memory would not suffice: an idle worker has no session with the new agent, so another worker could take the database back.
The first version wrote the file only at each heartbeat and at the session's end. A worker without connections leaves a draining session earlier, which by reading explains one failure of the test in a full run. A drain now writes the file first.
The cost is a descriptor for each session on both sides. Deleting the directory deletes the records.

`TestLostTakeoverLastsAsLongAsItsWorker` and `TestTakeoverIgnoresALossAfterTheEndOfItsWorkers` show it.
