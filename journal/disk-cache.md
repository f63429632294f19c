# The disk cache

## Problem

In the `large` shape each commit reads one leaf from a node. An app server's memory holds at most a few percent of its databases, and its SSD can hold a large part of them.
The app server must stay stateless, and its disk may be full, damaged, slow or hung.

## When a block is written

| Option | Verdict |
|---|---|
| After each fetch and each commit | Reasoned: a commit changes three or four blocks, most of which the next commit changes again. With the fetch that makes five writes for one useful block |
| Only after a fetch | Reasoned: this workload updates each leaf that it reads, so the cache would stay empty |
| **When the memory evicts it** | Kept. One write for each miss, with the latest content, and none for a block that stays in memory |

It also needs no rules of its own for takeovers, clones, truncations, settled commits or readers. `blockcache` calls the lower tier under the key's lock in `Put`, `Update` and `Remove`, and the keys have the same namespaces.
So both tiers together behave as one larger block cache. A fetch looks its blocks up while it takes its snapshot, and the result passes the same check against later commits as a node's reply.

The checksum is in the index, not in the file. A checksum beside the block would accept an older version after a lost write.
