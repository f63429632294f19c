# A second SIGTERM ended a draining agent at once

Found by a model that tested the clients. A transaction that was 2 s into its 5 s gave `SQLITE_IOERR`, with nothing stored. Release 0.3.0 has it too.

Every `picket` command restores the default action after its first signal, and `agent.pid` names a draining agent until its exit.
The agent now keeps handling `SIGTERM`. `SIGKILL` and a second `SIGINT` still end it at once. The fix has no cost.

`TestDrainLetsATransactionUseFurtherDatabases` repeats the signal, and failed before.
