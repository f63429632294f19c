# The disk cache, run-ahead and rebuilds on 42 machines

**Questions, written before the runs.** On one machine the nodes and the disk cache share a disk, and a miss has no round trip.

1. What do a warm disk cache and run-ahead gain when a miss crosses a network?
2. The guaranteed repair rate raised the p99 of commits fifty-fold where five nodes share a disk. What are the rate and the p99 when each node has its own?

A tenth of the fleet answers both: 12 storage and 30 application machines.
