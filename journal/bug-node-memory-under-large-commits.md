# Concurrent large commits took a node beyond its documented memory

**Found by** a model that tested heavy use by several tenants. 64 processes that each rewrite a database of 5 MB took a node to 855 MiB, for which the manual allows 498 MiB.

**Cause.** Unanswered requests were bounded only per connection, at 32 MiB. A heap profile showed that each running chunk or batch also has an encoded copy, and one in its log's buffer.

**Fix.** A large request of the bulk class reserves its size before it is read, and keeps it until its reply. From 36 MiB, or 24 MiB of one identity, the server reads no further one. Waiting connections take turns in their order of arrival.
Commits of small records and renewals are in other classes, and never wait for this memory.
A log's two buffers now grow only to the 16 MiB that can be pending, not up to twice that, and a large heap gets 96 MiB for its garbage in place of 160 MiB.

**Failed attempts.** The first stopped reading a connection only after its request had been read, beyond 48 MiB. Each connection could still hold one, and the peak was 625 MiB. A refusal in place of the pause could fail commits.
Ranking bulk frames last let one identity's incomplete frames of another class starve them, which an existing test showed.

**Measurements.** One run each of that load for 20 s, on three nodes of a busy machine. The nodes' peaks were 571 to 794 MiB before, with 383 commits, and 431 to 461 MiB with the reservations alone, with 438 commits.
With four identities, the reservations alone gave up to 541 MiB. Three runs with the smaller buffers gave up to 498 MiB, and three with less garbage too gave 398 to 425 MiB. The load leaves the read cache empty, for which the manual allows 82 MiB of its 498.

**Cost.** One identity has at most 24 MiB of large writes in progress on a node, which bounds its rate on a slow disk. A large read waits behind a waiting write of its process, and a chunk can wait behind batches, despite its priority.
A node with more than 160 MiB of live heap collects up to 1.7 times as often. The effect on latency was not measured.
Requests of up to 64 KiB are still bounded only per connection.

**Tests.** `TestUnansweredRequestsTakeBoundedMemory` and `TestBufferGrowsOnlyToThePendingLimit`.
