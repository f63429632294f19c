# One certificate took all pins of a node

**Found by** a model that tested heavy use by several tenants. 16,384 read transactions of one read-only certificate made the readers, exports, snapshots and backups of other tenants fail.

**Cause.** A node had one limit for all pins.

**Fix.** `quota.Pool` counts them by identity, and gives one more only to an identity that has less than four times the free amount. A fixed limit per identity would let two identities take all.

**Cost.** The total rises from 131,072 to 163,840, or by about 16 MiB, so that a single certificate keeps its documented number.

**Tests.** `TestPinsOfOneIdentityLeaveRoomForOthers`.
