# A size limit failed the reads beside a cursor

A model that tested transactions found it, in the rollback modes. After an `INSERT` beyond the limit, the connection's open cursor and its later statements gave `SQLITE_FULL` too.

A small transaction's writes stay in a queue until the second phase of its commit, and the limit was checked there. SQLite keeps an error of that phase until the connection's last statement has ended.
If a transaction grows the file beside another statement, the first phase now applies the queue. The refusal then leads to an ordinary rollback. Such a commit could not be part of a group anyway.

`TestSizeLimitFailsOnlyTheWriteBesideCursor` fails without the fix. The fix costs that commit one more call of the engine.

## What remains

For up to 4 s after `limit set`, a client may not know the limit. The nodes then refuse the record, in the second phase. `TestKnownBugNewSizeLimitFailsReadsBesideCursor` shows it.
Storing such commits in the first phase would avoid that. It was not built, because an error between the phases would then [report a stored commit as failed](bug-failed-commit-is-stored.md).
