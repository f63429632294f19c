# A handover failed a transaction that had already read

A model that tested the core found it with overlapping transactions in several threads: in about 2% of the handovers, a transaction's second `SELECT` gave `SQLITE_IOERR`. Nothing was lost.

A transaction that had passed its wait for the handover, but had no lock yet, was missed by the check for running transactions. It then read during the round trip of the acceptance.

The check and the attempt now hold one mutex. During a request, a transaction takes that mutex after its first lock. So either the check sees the lock, or the transaction fails before its first read.
That costs one further call into Go for each transaction while a request is pending.

`TestHandoverFailsNoTransactionAfterItsFirstRead` starts a transaction inside the attempt, and fails without the fix.
