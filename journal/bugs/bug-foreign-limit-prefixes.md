# Every certificate listed the prefixes of other tenants

**Found by** a model that tested heavy use by several tenants. `picket limit list` with a prefix certificate printed all prefixes that have a limit.

**Cause.** The limits are part of the cluster map, which nodes and monitors sent whole to every client.

**Fix.** Both pass their reply through `Peer.RestrictMapUpdate`, which keeps the rows that can match a name of the certificate. Those include shorter prefixes, because the client needs their write rate.

**Cost.** A monitor encodes the reply anew for each such client, if the reply has limits.

**Tests.** `TestCertificateSeesOnlyItsOwnLimits`.
