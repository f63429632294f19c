# One certificate's connections made nodes exit

**Found by** a model that tested heavy use by several tenants. 240 idle processes took all 1,024 descriptors of each node, and the nodes exited after 70 to 110 s.

**Cause.** A server accepted connections until `EMFILE`. A log that could not create a segment for a minute stopped the node.

**Fix.** Clients share half of the descriptors through a `quota.Pool`, and the handshake refuses an identity beyond its share. A log without descriptors counts as full, and retries. Other files that a node cannot create for a minute are handled as before.

**Cost.** One certificate has two fifths of the descriptors, and had all that were free. A client of release 0.3.0 reports the refusal as "server confirmed traffic class 254".

**Tests.** `TestConnectionsOfOneIdentityLeaveDescriptors` and `TestLogGrowsAgainAfterLackOfDescriptors`.
