# Resent records had late times, and the list showed no gap

A model that tested [the resending of records](bug-backup-gap-after-kill.md) restarted a service after 100 s without a bucket. `list` showed one interval, but `--at` gave 3 rows where 50 had been committed.

A service lets a client antedate a record by at most a minute, so all older ones got the same time. They are now marked as late, like recovered records, so `list` shows a gap before them.
Raising the limit was rejected, because it bounds what a client can do to the history.

**Cost.** Those commits are in every later state, but cannot be restored one by one.

**Test.** `TestRecordsBeyondTheMaxAgeAreLate`.

## A paused service

Another model paused a service for 75 s. The request that had waited in its socket was dated to its arrival, and `list` showed an interval over the whole pause. Such a request is now late too, at the cost of a gap in the list. `TestRecordsOfARequestBeyondTheMaxAgeAreLate` failed without that.
