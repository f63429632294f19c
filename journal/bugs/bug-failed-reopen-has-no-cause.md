# `PRAGMA picket_last_error` was empty after a failed reacquisition

Found by a model that tested the core. Without an agent, a connection with `reacquire=1` whose database had been deleted gave `SQLITE_IOERR`, and the `PRAGMA` gave no cause.

A failed reopen has no file in the engine to keep its cause, and the glue kept it only with an agent. By reading, an earlier error of the old file hid it there too, and a failed start of the agent left none.
The glue now keeps the cause of every failed reopen, and prefers it until a reopen succeeds. The fix has no cost.

`TestLastErrorHasTheCauseOfAFailedReacquisition` shows the first case.
