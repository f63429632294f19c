# Concurrent large commits take a node beyond its documented memory (open)

**Found by** a model that tested heavy use by several tenants. 64 processes that each rewrite a database of 5 MB took a node to 855 MiB, for which the manual allows 498 MiB.

**Cause.** Unanswered requests are bounded only per connection, at 32 MiB.

**Attempts.** Beyond 48 MiB of unanswered chunk writes per identity, the server read nothing from a connection until its chunk was answered. The peak fell to 625 MiB, in one run.
The same rule for every request above 64 KiB gave 624 MiB, so the remainder has another cause, which was not profiled. Neither is in the code, because neither meets the bound.
By the code, a refusal in place of the pause could fail commits.

**Test.** `TestUnansweredRequestsTakeBoundedMemory` is expected to fail.
