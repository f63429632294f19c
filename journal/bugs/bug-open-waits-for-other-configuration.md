# An open waited for another worker's lock_timeout

**Found by** a model that tested `share=host`. While the agent had a lease for one configuration, an open with a second one and `lock_timeout=0s` waited as long as an earlier open with that second one.

**Cause.** Opens of one configuration share an attempt. A later one gave up only if another process had the lease, and took the agent's own lease for that of the shared attempt.

**Fix.** A lease that the process holds for another configuration counts as another owner's. It costs one search of the open databases when such a timeout ends.

**Test.** `TestOpenHasItsOwnLockTimeoutBesideAnotherConfiguration`.
