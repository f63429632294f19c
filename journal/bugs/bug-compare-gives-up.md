# db compare gave up too early

A model that reviewed the command noted both from reading, and the simulation confirmed them.

| How it showed | Cause | Fix |
|---|---|---|
| One unreadable shard ended the comparison, and it printed none of the differences | The first error canceled all readers, and the command dropped the result | The others continue. It prints their differences, and then how many shards failed, with the first ten causes |
| `--keep` failed on a large shard | It read the whole shard again after each attempt, all within 5 minutes | Later passes read only the pages that differed. The timeout starts after the first pass, and again when fewer blocks differ |

## Cost

With a stopped node, the command now waits for the timeout of each of its shards, eight at a time.

## Tests

`TestComparisonContinuesAfterAShardHasFailed` and `TestKeptReplicaReplacesABlockOfALargeShard`.
