# A renewal in a container needed a worker's restart

**Found by** a model that compared the manual with its earlier promises. If a worker's key was not among the agent's files, `renew`, install and `revoke --keep-current` failed its running transactions.

**Cause.** A worker presented its files only at the start of its session.

**Fix.** Such a worker's heartbeat thread presents them again when they change. A revocation can follow within that interval, so the agent waits up to 1 s for a new certificate before it takes its own for revoked.

**Rejected.** A descriptor of the worker's directory would need no wait, but would open the container's whole file system to the agent.

**Cost.** Three `stat` calls every 200 ms in such a worker. An agent with such a worker ends cached reads up to 1 s after a revocation.

**Test.** `TestRunningWorkerPresentsItsRenewal`.
