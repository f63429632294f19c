# Repair fell below its documented minimum

**Found by** a model that compared the manual with the code. Release 0.3.0 promises an eighth of the time and 4 MiB/s. Its lowest share was 1/16, and the manual had been lowered to match.

**Cause.** The share had been halved without the manual. Both minimums also ignored that repair pauses for 17% of the time. In the tests, repair got 7% of the time, and 3.3 MiB/s with pages of 32 KiB.

**Fix.** Both minimums include the pauses, so the lowest share is 0.15.

**Cost.** On a saturated machine, repair takes up to 2.4 times as much of the disk from commits, and ends sooner. The effect on their latency was not measured.

**Tests.** `TestRepairKeepsMinShareIfEveryPageRaisesLatency` and `TestRepairKeepsMinRateInSpiteOfPauses`.
