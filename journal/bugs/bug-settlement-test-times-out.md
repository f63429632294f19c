# The test of settlements failed under load

**Found by** CI, in which `TestNextTransactionSettlesUnknownOutcome` failed once. That output was cut, so the cause below is that of the failures that could be reproduced.

## How it showed

With the race detector and without a limit on its cores, the test passed 24 runs on a busy machine. Confined to three or four shared cores, it failed in several runs with "settling it has failed: cluster is unavailable".

## Cause

Four subtests settled 80 commits each at the same instant, through proxies in the test's own process, and beside up to five other tests. A trace of each attempt showed round trips of about 1 s. A settlement takes several, each attempt starts again, and the whole has 10 s. The error was what the manual promises for such a cluster, so the test asserted a speed.

Wrong guesses: that an empty record of a log's move was in flight when the proxies began to refuse, and that the transfer window had lost a wake-up.

## Fix

The subtests take turns for their settlements, and the test runs beside no other of its package. Each subtest keeps its 80 concurrent settlements and every assertion. It then passed 16 of 16 runs on four shared cores.

## Cost

The package's tests take about 30 s longer.
