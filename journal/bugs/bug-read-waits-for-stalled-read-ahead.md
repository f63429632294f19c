# A read waits for a stalled read-ahead, and then for its own timeout (open)

Found by incident seed 2032002635 at `0df293b9`, one of 5,000. It has been shown only in the simulation.

**How it showed.** During a recovery with a paused node, a read without a lease failed after 51 s. The simulation allows 40 s for P4, and the manual about 30 s.

**Cause.** The read waited 30 s for a read-ahead request with its block. That failed, so the read sent its own request, which took 21 s more to fail.

## A fix that was undone

A read waited at most 5 s for a read-ahead request, and then bypassed it. The seed's read failed after 26 s.
A model that tested it scanned a table over a link of 2 to 3 Mbit/s, without a fault. The scan failed in 9 of 33 runs, against 1 before and none with release 0.3.0, because slow requests were sent twice.
A bound of 10 s still failed 3 of 16. A fix has to tell a request that makes progress from one that does not.

Returning the error of the read-ahead was rejected: an overloaded node refuses such requests first, so a read would fail that can succeed.

## Slow links

That model also saw scans collapse at 4 Mbit/s or less without the fix, and with release 0.3.0. One of 12 MiB downloaded 71 MiB, and had not ended after 150 s. The cause was not traced.

**Cost.** None, since nothing has changed.

**Test.** `TestKnownBugReadWaitsForAStalledRequest` is expected to fail.
