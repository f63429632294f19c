# A read waited for a stalled read-ahead, and then for its own timeout

Found by incident seed 2032002635 at `0df293b9`, one of about 9,000. It has been shown only in the simulation.

**How it showed.** During a recovery with a paused node, a read without a lease failed after 51 s. The simulation allows 40 s for P4, and the manual about 30 s.

**Cause.** The read waited 30 s for a read-ahead request with its block. That failed, so the read sent its own request, which took 21 s more to fail.

**Fix.** A read waits at most 5 s for a read-ahead request. It and all later reads then bypass that request. The seed's read fails after 26 s.
Returning the error of the read-ahead was rejected: an overloaded node refuses such requests first, so a read would fail that can succeed.

**Cost.** A block is requested twice if its read-ahead takes over 5 s. Each wait has a timer, whose cost was not measured.

**Test.** `TestReadsStopWaitingForAStalledRequest` fails without the fix.
