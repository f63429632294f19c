# A node accepted another cluster's data directory

Found by a model that reviewed the code, and shown by one that followed its leads. With a damaged or missing `identity.json`, a node served another cluster's
directory, whose databases then replaced this cluster's.

## Cause

`claimDisk` wrote a new identity without looking at the rest of the directory.

## Fix

An empty directory with the name `identity-CLUSTER-NODE` repeats the identity. With it, a node rewrites a damaged file as before. With another one's, or with
data and neither record, it refuses to start and changes nothing.

Refusing every damaged file would have turned one flipped bit into a copy of the whole disk. A second file was rejected too: the simulation damages up to 24 files
of a disk, and would often hit both. No damage to content changes a name.

## Cost

A directory of an earlier release gets the entry at its first start. If its `identity.json` is damaged before that, the disk must be replaced.

## Tests

`TestDirectoryWithoutValidIdentityStaysWithItsOwner`.
