# One recovery in place of accepted losses

## The problem

In release 0.2.1, `node abandon` lowered a group's number of catch-up sources, and `accept-old-disk` made an old disk a source. Everything else was inferred later:
each first open searched all nodes, the monitors searched again so that opens could stop doing so, and seven further mechanisms decided which disks such a search had seen.
Four known issues remained: a given-up disk could return, an old directory could displace the only copy, intact databases needed every node beside a damaged one, and two commands did not add up.
[The first of those fixes](bugs/bug-use-after-accepted-loss.md) links to the others.

The cause was that no single moment decided which disks count. [The design page](../docs/design/recovery.md) describes the replacement.
Its rules come from a small executable model, which had no member changes, moved logs, hints, chunks, floors, purges, readers or delayed messages.

## Where the model's rules had to change

| Rule of the model | What was wrong | Now |
|---|---|---|
| Affected members store the required LSNs | A log can move from an unaffected home group to an affected one, and moved logs are forgotten when empty | Every home group stores them |
| The required LSN is the highest version of any shard | The remains of a purged database would bring its name back as damaged, and so would the empty shards of a lost create and delete | Evidence that a home majority denies is ignored. Empty shards without a log only raise the epoch. Purges pause during an attempt |
| Nothing on epochs | Shards and moved logs refuse an epoch below a lost one, and a new database must start above old shards | The lock object gets the highest epoch on any disk |
| A node installs the map, and then lists its data | A batch or a repair's page can pass its checks before the map and reach the shard after the list. A queued repair also keeps the old registration of its source. Both were found by reading, and the page was then shown in the simulation | The node waits for earlier writes, and each copy checks its source in the current map |
| Members with the ID have caught up | The ID is outside the logs, and survives damage that has removed the union | Only the process that stored the union votes at the commit. The command waits for that |
| Members store the union | Floors are part of it, and deny the databases that it lacks. After an abort they would purge a database whose only disk returns | Floors rise after the commit |
| Named, absent, empty and old members count | Two restarted members of three wait for the third, which is only one disk. A former member can have the only copy | Waiting members and former members count too. `abandon` does not count a named node that runs on an intact disk |
| Either command may name an absent node | `accept-old-disk` for all nodes would give up the one that boots slowly | It needs `--abandon` for that |
| Two unreliable disks start a recovery | Naming two stopped nodes of five would fail leases and give up two disks, although the group serves | `abandon` needs a blocked group, as before |
| One fence | A client can read its lock object before the required LSN arrives, and then wait for the log's group | The commit fences again. No test fails without that: in the one scenario that I built, the owner and the reader refused the database anyway. I kept it because that outcome depends on rules with other purposes |
| Upgrade once no group is unsearched | A damaged database keeps its group unsearched, and operators will upgrade anyway | Clients refuse those groups until the leader has run the recovery, which it does by itself |

## Options that were rejected

- **A marker record beyond a gap, instead of a required LSN.** It needs no new field, and clients of 0.2.1 would understand it. But a marker of an aborted attempt damages a database for good, even if the missing disk returns. A required LSN is true in either case.
- **Raising the group's epoch floor.** One tenant's epoch would then become every name's. An epoch for each name costs one lock object, which is purged as usual.
- **Storing only the LSNs of damaged databases.** The leader would have to follow each log as a takeover does, beside running owners, and a mistake would be a wrong answer. The list of damage does such an estimate, but nothing depends on it.
- **One request that waits for the result.** A call ends after its timeout, and a merge can take longer. The command polls with a token.

## What got worse

- A node that is down during the command can return only empty. Before, it could bring the only copy back later. The command therefore refuses until that node is named, and lists the damage first.
- An epoch of which no disk has a trace can be granted again. Before, each loss had its own range.
- The code did not shrink: about 2,000 lines replaced 1,650. Of those, the messages and their codecs take 250, the list of damage is new, and the migration can go with the support for release 0.2.1.
- The commands need a running majority of every group, and all servers upgraded.
- The list without `--force` omits lost chunks, corrupt blocks, and the shards of a bulk load without a checkpoint. `db check` and an export find those afterwards.

## Tests

`test/simulation/loss_*_test.go`, with a mutation for the union, the required LSN, the lock object of a lost name, the epoch, the abort, the deregistration, the wait for writes and the migration.
`test/adoption/loss_fixture_test.go` opens disks on which release 0.2.1 has accepted a loss.
