# The verification missed lost blocks of a clone

A model that tested failure domains damaged one page of a clone's run file, let a merge read it, and restarted the node before the patch. The status was `healthy`, and a later read from that node found 57 lost blocks.

The merge marks the blocks only in memory, and writes intact pages whose deltas lack the lost ranges. The verification and the scrubber read a shared window for only one of its users, and checked only the pages of the others.

They now also read each block that a user's own deltas change. That finds such blocks in the files of earlier releases too, which a checksum of 0 in the merged delta would not: a later delta replaces it.
The cost is one read for each changed block of a shared window.

The test is `TestVerificationFindsMergedDamageInSharedWindow`.
