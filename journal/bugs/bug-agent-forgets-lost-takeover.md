# The agent took a lost database back, or ignored `takeover=1`

Found by a model that tested `share=host`. After a restart of the old server's agent, its workers took the database back from the new server. And a job's `takeover=1` had no effect if the server had lost the database after an earlier job's exit.

The record of a loss lived in the agent, and was also stored when no worker with the parameter was left to end it.

The first fix gave each session a file in the agent's directory, with a line for each loss. It left [four ways to take a database back](bug-agent-misses-lost-takeover.md), and claims have replaced it.
Keeping the names in the worker's memory would not suffice: an idle worker has no session with the new agent, so another worker could take the database back.

`TestLostTakeoverLastsAsLongAsItsWorker` and `TestTakeoverIgnoresALossAfterTheEndOfItsWorkers` show it.

The fix's cost is that of those claims.
