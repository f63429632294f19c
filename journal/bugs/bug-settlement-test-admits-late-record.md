# The settlement test could admit a failed commit's record

## How it showed

`TestNextTransactionSettlesUnknownOutcome` failed once in CI: in the variant whose records no node may store, 23 cases found their commit stored.

## Cause

By reading; the failure was not reproduced. The proxies stopped refusing records as soon as the last `COMMIT` had returned. A frame of the last attempt could still be on its way, and the nodes then stored it.
The outcome of those commits is unknown, so the product may report either.

## Fix

The proxies keep refusing each database's epoch that they have refused before. A settlement takes a new epoch, so a record that it wrongly sends again would still fail the test. No assertion changed.
