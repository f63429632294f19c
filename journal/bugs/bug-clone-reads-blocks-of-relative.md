# A forged batch could expose a relative's blocks to a clone

A model that reviewed the journal noted this from reading, and a unit test confirmed it. It needs a client that sends its own messages with a certificate for the clone.

A node copies a clone as a fork of a local relative, and stores the differences. Beyond the clone's size, the shared files still hold the relative's blocks, with checksums that are valid for the whole family.
A batch that raised the size without those blocks made them readable. Verifying each block before a reply would not have helped.

A replica now refuses a batch, a fork or a replayed hint that raises the size unless it has each added block whole. Every owner has always sent those.
A reply also has zeros in place of a lost block, whose bytes can be the relative's.

The tests are `TestBatchCannotExtendACloneOverTheBlocksOfARelative` and `TestLostBlockOfACloneRevealsNoBytes`.

## Cost

A replica checks the indexes of the blocks that a batch adds, and reads nothing for that. No format changes. The time was not measured.
