# A reader that had lost its pin was told that the database is corrupt

Found by simulation seed 750000110. A checkpoint had passed a large commit, whose chunks a reader had pinned. Restarts ended the pin on all members but one, and that one's copy was then damaged.
The read had to fail, but its error said that the database is corrupt, although the stripes had every block.

## Cause

One corrupt copy among the answers made the error a corruption, whatever the other members had said.

## Fix

A chunk that the log still needs is on a majority. If a majority does not have it, a checkpoint has freed it, and the error is only that of a lost pin. The seed and the checker are unchanged.

## Cost

None.

## Test

`TestCorruptCopyOfFreedChunkIsNoCorruption`.
