# A worker in another time namespace read stale rows

Found by a model that tested `share=host`. With the agent paused and the database taken over, a worker whose `CLOCK_BOOTTIME` was behind the agent's still read from the cache.

The glue compared its own clock with a lease deadline in the agent's.

The worker now reads its clock before its last packet of the handshake, and the agent answers with its own. The difference is an upper bound of the offset, and the glue adds it.
So a worker's lease is shorter by the time of that packet. A read after that goes to the agent, which has the exact deadline.

`TestLeaseEndsForAWorkerWithAnotherBootTime` shows it with an agent whose clock is an hour ahead.

The cost is one addition in each check of the lease, and a call to the agent for reads in that last part of it. Neither was measured.
