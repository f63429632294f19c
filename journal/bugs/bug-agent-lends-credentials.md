# A worker got the access of another certificate

Found by a model that tested `share=host`. A worker with a read-only certificate for `public/` read and changed `secret/payroll`: after the credential files had been replaced, and from a container with its own files at the same paths.
The same model found that a renewal was ignored when the agent's first worker had used a copy of the configuration in another directory.

The agent read the credentials from its own view of the first worker's paths, and took any new content there for a renewal.

The worker now opens its files and passes the descriptors. The agent checks the key and the signature, and shares a manager only between equal identities, which include the permissions. That manager follows the paths of all its workers.

Equal identities do not suffice: a worker with a revoked certificate would live on another's renewed one, and the servers tell clients only of revoked servers. So the agent presents each certificate that the manager does not use to the servers, at the start of a session and then each second.

A tester of this fix found that a new process with the manager's own revoked certificate still read cached rows for the rest of the lease. So each session but a manager's first starts with that check.

Two other designs were dropped. A manager for each certificate would make the workers of one application compete for leases during every renewal.
A manager with the oldest certificate of its workers would fail everybody's commits when that one is revoked.

A session costs one more round trip to the agent, a TLS handshake with a server (up to 5 s in an outage), and one read of two files each second. A worker with an older certificate than the others costs a TLS handshake each second, and cannot start during an outage.
The agent cannot see a renewal in another mount namespace until a worker presents it.

`TestReplacedCredentialsEndTheEarlierAccess`, `TestWorkerHasTheAccessOfItsOwnFiles` and `TestRenewalAndRevocationApplyToEachWorkersOwnFiles` show it.

An owner that was already running read its cached pages until its lease ended. That has [its own fix](bug-revoked-owner-reads-cache.md).
