# The space of a large rewrite

## Problem

`VACUUM` writes every page as a chunk, and the checkpoint writes it again to the shard log. The pages then stayed in the write buffer, and so in the log, until
memory ran short or the node was idle for five minutes. Each replica held the database three times.

## Measurements

`VACUUM` of 1,049 MB on five nodes on tmpfs, one run each. Three copies are 3,147 MB, and the ratio is those plus the growth of the nodes, over those. The nodes start at 5,252 MB, with a second database.

| Step | Peak, MB | Ratio | 35 s after the close, MB | Ratio |
|---|---|---|---|---|
| Before | 11,918 | 3.12 | 8,428 | 2.01 |
| Dense runs fold at 4 MiB or 1/32 of the shard, and the part's reply waits up to 250 ms | 9,328 | 2.30 | 5,628 | 1.12 |
| At 2 MiB or 1/64, and a quarter of that after the last part | 9,044 | 2.20 | 5,528 | 1.09 |

The chunks account for 2.0. The rest is about 130 MB of spare and dead log segments on each node, so a smaller database has a higher ratio.

Not built: writing whole blocks in place, without the log. A power loss could tear the same block on all three replicas. The chunks would still have it, but
the audit would report damage until the next open.

## Related runs

- After an import of 40,000 databases of 8 KiB, 60 rewrites of a 50 MB table took 0.5 to 1.3 s each. A small commit after each took at most 80 ms.
- 133 threads that each rewrite 8 MB peak 843 MiB above the same program on local files, and 893 MiB in WAL mode. With their cache of 556 MiB, the documented rule allows 865 and 935.
