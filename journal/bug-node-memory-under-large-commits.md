# Concurrent large commits take a node beyond its documented memory (open)

**Found by** a model that tested heavy use by several tenants. 64 processes that each rewrite a database of 5 MB took a node to 855 MiB, for which the manual allows 498 MiB.

**Cause.** Unanswered requests are bounded only per connection, at 32 MiB. A heap profile showed that each running chunk or batch also has an encoded copy, and one in its log's buffer.

**Partial fix.** A log's two buffers grow only to the 16 MiB that can be pending, not up to twice that, and a large heap gets 96 MiB for its garbage in place of 160 MiB.
A node with more than 160 MiB of live heap therefore collects up to 1.7 times as often. Neither the latency nor the peak was measured with these changes alone.

**First attempt.** The server stopped reading a connection after its request had been read, beyond 48 MiB per identity. Each connection could still hold one request, and the peak was 625 MiB.

**Second attempt, undone.** A large request of the bulk class reserved its size before it was read, and kept it until its reply. From 36 MiB, or 24 MiB of one identity, the server read no further one.
With the partial fix, the peaks were 398 to 425 MiB. A model that tested the change found two outages, which are worse than the excess memory:

| Load | With the bound | Release 0.3.0 | Cause, by reading |
|---|---|---|---|
| 40 processes commit 8 MB each, and a disk write takes 75 ms | 21 of 80 commits fail | 0 of 117 | Requests waited in the socket, before the admission queue. They lost their priority, and none was dropped after its caller's timeout |
| 20 to 28 processes commit 2 MB each over a slow link. Another server with their certificate commits 200 KB | Its commits take up to 6.1 s | 0.07 s | Incomplete frames counted with their whole size, so 12 slow ones took the identity's share |

A further attempt needs a bound that keeps the queue's priorities and drops, and that slow senders cannot fill.

**Tests.** `TestUnansweredRequestsTakeBoundedMemory` is expected to fail. `TestBufferGrowsOnlyToThePendingLimit` covers the buffers.
