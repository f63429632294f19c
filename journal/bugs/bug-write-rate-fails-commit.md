# A write rate made a rolling restart fail a commit

Two models, which tested the core and the operator's tools, restarted one node after another beside commits of 4 MB that waited for their write rate. Some failed after 50 to 82 s.

A commit sends its chunks again if a holder has stopped, up to five times. Each pass waited for the rate of the whole transaction, also for chunks that it did not send. It therefore lasted until the next node was down.

Only the first pass now waits. The further copies that a stopped holder causes are outside the rate, as the copies of repair are.

The test is `TestRegressionWriteRateFailsNoCommitInRollingRestart` in the simulation.

The cost is that a commit can exceed its rate by the chunks that it sends again, in up to four further passes.
