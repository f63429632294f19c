# Copies in deltas

## The problem

An insert into an index page shifts half of its cell pointers by two bytes. As byte ranges, that was half of a small transaction's record.

## The encoder

For each changed range it searches one word within 64 bytes of its position in the previous content, and extends a match both ways. The distance between two probes doubles, so a new row costs a few searches.
`go run ./bench/deltas`, one run: 808 bytes and 2.09 µs per commit without copies, and 429 bytes and 2.22 µs with them. The owner's conversion to final values, below, is not in that time.

## Where copies may go

A copy is right only on its exact base, but a replica may have any content between two checkpoints, and a write-back in place is repeated after a power loss.

| Option | Outcome |
|---|---|
| In commit records only | Chosen. The owner converts them to final values as it updates its cache, so batches, hints and the store are unchanged |
| Also in batches, the write buffer and run files | A prototype without any safety is `e37b2cb`, and the next commit removes it |

The prototype composes copies per byte. These are KB per commit that three replicas wrote to shard files, run files and shard logs: 14 databases with a random text key on tmpfs, one run each, in four periods of 25 s.

| Period | 1 | 2 | 3 | 4 | Commits in all |
|---|---|---|---|---|---|
| Final values | 23.1 | 30.2 | 32.4 | 34.0 | 350,000 |
| Copies | 14.0 | 17.7 | 20.0 | 22.1 | 270,000 |

At equal numbers of commits that is a gain of about 30%, on a figure that is already below half of its target of 80 KB. A safe version would give some of it back.
It would have to log each block's final values before a write-back, keep readers away meanwhile, and send another batch to a replica that is not exactly at the base.
Uniform and Zipf keys were not measured with the prototype.

## The cost of the chosen option

A successor or a reader has only the records. It compares a replica's checksum with that of each change to the block, and applies the later ones.
The first checkpoint after a crash, and a clone beside a live owner, must therefore read every block that has a copy in the log.

I had accepted that this checkpoint fails if no replica has such a block. A [review](stripe-review.md) showed that it stops the whole database, and fixed it.
