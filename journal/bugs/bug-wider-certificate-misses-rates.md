# A wider certificate missed the write rates of its added names

**Found by** a model that read the fix for [foreign limits](bug-foreign-limit-prefixes.md).

**Cause.** The servers select the limits for a connection's certificate, and send them only when they change. A process that got a wider certificate kept the earlier selection.

**Fix.** A selection names its prefix. Before a write to a name outside it, the client asks the lock group for the limits again.

**Cost.** One comparison of a prefix for each write, and one round trip after such a change of the certificate.

**Test.** `TestWiderCertificateLearnsTheWriteRatesOfAddedNames`.
