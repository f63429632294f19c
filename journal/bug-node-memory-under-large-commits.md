# Concurrent large commits took a node beyond its documented memory

**Found by** a model that tested heavy use by several tenants. 64 processes that each rewrite a database of 5 MB took a node to 855 MiB, for which the manual allows 498 MiB.

**Cause.** Unanswered requests were bounded only per connection, at 32 MiB. A heap profile showed that each running chunk or batch also has an encoded copy, and one in its log's buffer.

**Fix.** A large request of the bulk class reserves its size before it is read, and keeps it until its reply. From 36 MiB, or 24 MiB of one identity, the server reads no further one. Waiting connections take turns in their order of arrival.
Commits of small records and renewals are in other classes, and never wait for this memory.

**Failed attempts.** The first stopped reading a connection only after its request had been read, beyond 48 MiB. Each connection could still hold one, and the peak was 625 MiB. A refusal in place of the pause could fail commits.
Ranking bulk frames last let one identity's incomplete frames of another class starve them, which an existing test showed.

**Measurements.** One run each of that load for 20 s, on three nodes of a busy machine. The nodes' peaks were 571 to 794 MiB before, with 383 commits, and 431 to 461 MiB after, with 438 commits.

**Cost.** One identity has at most 24 MiB of large writes in progress on a node, which bounds its rate on a slow disk. A large read waits behind a waiting write of its process, and a chunk can wait behind batches, despite its priority.
Requests of up to 64 KiB are still bounded only per connection.

**Test.** `TestUnansweredRequestsTakeBoundedMemory`.
