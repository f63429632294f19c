# Equal checksums were taken for equal content

## How it showed

A model that tested leads from reading found that eight constant bytes in a blob make the XXH3 of its page depend only on the sum of two other fields.
XXH3 XORs each word with a public secret and multiplies the halves, so a half that equals the secret cancels the product. A transfer between the two fields then keeps the block's checksum.

With real processes, five disk replacements at `healthy` lost half of that commit or gave it to a snapshot, a reader kept its old block, and a backup omitted the block.

## Cause and fix

The rule is now: a checksum detects damage, and nothing is skipped because two checksums are equal. The model that fixed the first three rows found the others by reading, and showed them in unit tests.

| Place | What went wrong | Now |
|---|---|---|
| A rebuild from a local relative | It kept the relative's block | The receiver sends SHA-256 digests, and compares the bytes that it gets. A block that the source has lost stays lost |
| A reader after a checkpoint | It kept its cached block | The replica lists digests |
| A backup's increment, and the skip of `restore --all` | They omitted the block, or the database | The indexes hold digests. A state with records after its point is extracted for the comparison |
| Chunks | A large transaction that changed a block after its early upload got the same chunk ID, and the members kept the first chunk. A checkpoint took an outdated block from the spill file | A mark, see below |
| Deltas with copies | After a takeover, or in a reader, a change was omitted if the replica's block had the checksum of that change or a later one. The checkpoint then stored the old block | The replica's versions decide |
| The replay of a hint | An older delta was applied to a later block | The block's stamp decides. If it cannot, the replica copies the block, or applies the union of all hints as one batch |
| The disk cache | After a lost write, an older content of the block passed | GMAC under a random key |
| `import --skip-existing`, and the verification of imports and exports | A different file counted as imported | SHA-256 |
| The schema of a connection with `reacquire=1` | Not shown | 64 bits of SHA-256 |
| The chain of records | After a restore of disks, two owners can have one epoch, so two chosen commits could have one position. Not shown on a cluster | A mark |

A delta can be encoded in many equivalent ways. A *mark* ends a range at each of 8 offsets, which come from the SHA-256 of the owner's random token and the payload.
Each chunk has one, and so does an owner's first record with deltas, on whose checksum all later ones depend. Release 0.3.0 decodes both, so no format or cluster version changes. [A later fix](bug-clones-commit-equal-change.md) gave every record a mark.

## Options that were rejected

| Option | Verdict |
|---|---|
| Seed XXH3 by the name | A tenant knows its name, and clones share the seed |
| Skip a block by its stamp | Stamps are upper bounds after a copy, and mean nothing across a restore of disks that nobody has noticed |
| A new checksum for records and chunks | Every node and client must understand it first, and 64 bits of any public hash allow a birthday search |
| `hash/maphash` for the disk cache | Built first. The simulation gives the runtime constant hash keys, under which different blocks collided, and a tenth of the seeds read wrong bytes |
| Repair differing replicas by majority | After two replacements the majority is wrong. `picket db compare` lets the operator choose |

## Earlier releases

- A peer of wire version 4 gets no checksums and no relatives from a newer node, and its own are discarded. It copies every block, so a node of release 0.3.0 that rebuilds from a newer one does not share files with snapshots.
- A backup series gets a base after the last point of release 0.3.0. The earlier points stay as they are, and release 0.3.0 cannot read the new ones.
- `picket db compare` finds replicas that differ. Nothing can find a block that is wrong on all three.

On a cluster of release 0.3.0, one disk replacement left one wrong replica, and the backup lacked the transfer. After a rolling upgrade, `db compare` listed and repaired that block, and the next `backup create` had the transfer.

## Cost

Each block pass of a backup makes the nodes read one copy of the database, instead of 0.4% of it. Indexes grow from 0.2% to 0.8% of the data.
An increment of two blocks in 244 MiB took 0.43 to 0.75 s instead of 0.07 to 0.21 s, in three runs each on a loaded machine with five local nodes.
A rebuild of a snapshot or clone reads it on both nodes. A reader's revalidation makes a replica read the cached blocks, and no longer covers those that the log changes.
A large commit computes a SHA-256 of each chunk for the upload and for the checkpoint.

## A regression of the fix

The first fix failed a hint whenever the stamp could not decide, and relied on a copy from a peer. A model that tested it showed that this needs no collision: a counter that later commits change in place gives
the same case. With an interrupted copy and both current replicas lost, the hints were the last copy, and the shard stayed unreadable. Every copy beside a writer ends in that state too, so a disk replacement copied the shard again and again. The union of the hints is right for every version in between, so it needs no such decision.
It costs one read of all hints for each 4,096 to 8,192 changed blocks. `TestHintsFollowAnUnfinishedCopy` and `TestHintsFollowACopyBesideAWriter` show it.

## What remains

XXH3 still detects damage. [Another page](bug-chosen-rows-hide-damage.md) has what chosen rows can hide from it.

## Tests

`collision_test.go` in `internal/node/shardstore`, `internal/client/volume`, `internal/backup/archive` and `test/backup`; `TestDamagedDiskGivesMissesAndRecovers`; `TestVerificationAcceptsOnlyAnEqualCopy`. Package `deltatest` builds the collisions.
