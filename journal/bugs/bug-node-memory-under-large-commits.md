# Concurrent large commits took a node beyond its documented memory

**Found by** a model that tested heavy use by several tenants. 64 processes that each rewrite a database of 5 MB took a node to 855 MiB, for which the manual allows 498 MiB.

**Cause.** Unanswered requests were bounded only per connection, at 32 MiB. A heap profile showed that each running chunk or batch also had an encoded copy, and one in its log's buffer.

**Partial fix.** A log's two buffers grow only to the 16 MiB that can be pending, not up to twice that, and a large heap gets 96 MiB for its garbage in place of 160 MiB.
A node with more than 160 MiB of live heap therefore collects up to 1.7 times as often. Neither the latency nor the peak was measured with these changes alone.

**First attempt.** The server stopped reading a connection after its request had been read, beyond 48 MiB per identity. Each connection could still hold one request, and the peak was 625 MiB.

**Second attempt, undone.** A large request of the bulk class reserved its size before it was read, and kept it until its reply. From 36 MiB, or 24 MiB of one identity, the server read no further one.
With the partial fix, the peaks were 398 to 425 MiB. A model that tested the change found two outages, which are worse than the excess memory:

| Load | With the bound | Release 0.3.0 | Cause, by reading |
|---|---|---|---|
| 40 processes commit 8 MB each, and a disk write takes 75 ms | 21 of 80 commits fail | 0 of 117 | Requests waited in the socket, before the admission queue. They lost their priority, and none was dropped after its caller's timeout |
| 20 to 28 processes commit 2 MB each over a slow link. Another server with their certificate commits 200 KB | Its commits take up to 6.1 s | 0.07 s | Incomplete frames counted with their whole size, so 12 slow ones took the identity's share |

**Fix.** Chunks have a budget of 40 MiB, and parts of batches and hints one of 48 MiB. The server reads such a frame only while the unanswered ones leave space. Four things differ from the second attempt:

- A checkpoint that waits for a fold takes no memory from a commit, and the budget of chunks exceeds what their log can write at once.
- Records and reads have no budget, and no identity has a share of its own.
- The node drops a chunk that has waited 5 s, as its queue does, and a part after 1 s.
- An incomplete frame counts for at most 100 ms. Frames that take longer can therefore exceed a budget, by at most one for each connection.

Only four chunks at a time have an encoded copy. Without that, the peaks were 479 to 541 MiB.

| Load, on a busy machine | Before | After |
|---|---|---|
| 64 processes rewrite 5 MB: the highest peak of each run | 763 to 825 MiB in four runs | 479, 487, 492, 498 and 539 MiB |
| Their commits, in three alternating pairs of runs | 420, 419 and 623 | 536, 394 and 715 |
| 48 processes commit 5 MB each, and a disk write takes 150 ms; two runs | 58 of 216 commits fail | 0 of 212 |
| The slowest commit of 200 KB beside those | 0.84 s | 1.29 s |
| 40 processes commit 8 MB each, and a disk write takes 75 ms | 9 of 107 commits fail | 0 of 132 |
| 28 processes commit 2 MB each at 100 Mbit/s. The slowest commit of 200 KB from another server | 0.06 s | 0.05 s |

The last two rows were measured before the limit on encoded copies.

**Cost.** A node stores at most 48 MiB of parts at a time, not 128 parts, which can slow checkpoints on a disk with a high latency.
While a budget is full, a process's other bulk requests wait behind its own chunk or part, for up to 5 s or 1 s each. Beyond about 450 waiting connections, the limit on incomplete input closes some.

**What remains.** One of the five runs exceeded the manual's 498 MiB by 8%. Smaller budgets were not tried, because one connection could then fill them.

**Tests.** `TestUnansweredWritesTakeBoundedMemory` and the other tests of its file. `TestBufferGrowsOnlyToThePendingLimit` covers the buffers.
