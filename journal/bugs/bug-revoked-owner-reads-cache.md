# A revoked owner read its cache until its lease ended

**Found by** a model that tested the agent's credentials. After `revoke`, an owner still answered queries from its cached pages. A running `mode=ro` transaction did so without any limit.

**Cause.** A server closed the key's connections without a reason. A cached read needs no server, only an unexpired lease.

**Fix.** A server announces the revocation on each connection before it closes it. If the client's files still have that certificate, it ends the terms of its leases and its read transactions. A refused handshake has the same effect.
A renewal with a new key makes the leases valid again, so nothing needs a restart.

**Limits.** A process that no server reaches learns nothing, and reads until its lease ends. A running transaction can read the pages in SQLite's own cache.

**Cost.** A read transaction without a lease registers one callback. It was not measured.

**Test.** `TestRevocationEndsCachedReads`.
