# Run-ahead on a private SQLite

## The problem

SQLite reads one page at a time, so each uncached page is a round trip, and a writer waits for it under the write lock. An insert with two random indexes
had 2.2 misses, and a delete of 1,000 rows 1,800. [The B-tree rules](read-ahead.md) each cover one shape of statement, and every release found new shapes.
So the statement itself now finds its pages: it runs on a *shadow* connection that gets a substitute for each missing page.

All times below are from a machine with 32 cores and a load average of 50 to 200, through a proxy that adds 2 ms. A round trip then took 4 to 9 ms. The counts are reliable.

## Which SQLite

| | The host's, in C (a prototype) | ncruces/go-sqlite3 0.39.1, translated to Go |
|---|---|---|
| Pass of an indexed insert | 21-28 µs | 24 µs (`BenchmarkPass`). It was 37 µs until the goroutine's stack grew in one step |
| Open, with a small schema | 0.5 ms | 1.0 ms. Nothing runs before the first miss |
| Memory | No limit, and part of the host's heap limit | At most 8 MiB each. 133 shadows with different schemas took 43 MB, and 1.1 GB of address space. Equal schemas share shadows |
| Invented pages | The host runs its corruption paths, and logs the errors with the SQL | Each access is bounds-checked, and a panic only discards the shadow |
| In the agent | No | Yes |
| `libpicket.so` | | 15.1 to 26.9 MB, unstripped |
| Build | | About 40 s on one core, with or without `-race`. The build cache keeps it, so patched builds pay nothing |
| Query plans | The host's | Those of SQLite 3.55 |

The private one costs no more per pass, so the other was not built into Picket. Its real price is the last row: with SQLite 3.40 as the host, one recursive query
seems to get another plan, because its passes scan a table. It kept 147 misses where the prototype had 9. modernc.org/sqlite was not tried, since it uses raw pointers and has no memory limit.

## Results

Cache misses, each a round trip that the statement waits for. The large statements start with an empty cache of 64 MiB.

| Statement | `run_ahead=0` | Default |
|---|---|---|
| Insert with two random indexes | 2.02 | 1.13 |
| With three | 3.08 | 1.19 |
| That with two and an update, after `BEGIN IMMEDIATE` | 3.01 | 2.13 |
| Update by key; query by a unique index | 0.98; 1.98 | 0.99; 1.99, with one pass in 600 executions |
| Autocommit insert in a pool of 8 with group commit | 1.83, and 95-106 commits/s | 0.002-0.004, plus 1.1 waits before the lock, and 296-457 commits/s |
| Delete of 1,000 rows with two indexes | 1,753 | 9 |
| Foreign key cascade; trigger | 658; 705 | 9; 9 |
| WITHOUT ROWID table with overflow pages | 2,056 | 10 |
| Join through an inner index; with GROUP BY | 722; 769 | 17; 12 |
| INSERT from a query | 164 | 10 |
| FTS5 match; R\*Tree join | 85; 80 | 18; 35 |
| A cursor that is abandoned after one row | 8, and 8 pages | 4, and 63 pages |
| Rows of a temporary table, or uncommitted ones | 269; 200 | 269; 209 |

### On an idle machine

An idle VM with 32 AMD EPYC cores, whose host was busy in some runs. `fleet run uncached-index --warmup 8s --duration 6s`, medians (ranges) of three alternating runs:

| | Commits/s | p99, ms | Misses | Storage CPU, µs | Client CPU, µs |
|---|---|---|---|---|---|
| Release 0.3.1 | 10,990 (10,990-11,150) | 82 (47-85) | 1.55 | 513 (446-539) | 637 (593-681) |
| `run_ahead=0` | 12,960 (12,830-14,010) | 68 (63-75) | 1.56 | 426 (417-456) | 595 (547-618) |
| Default | 12,010 (11,690-13,030) | 58 (46-60) | 1.17 | 449 (403-465) | **914 (888-926)** |

An earlier single pair had 8,240 commits/s against 15,370, which did not repeat. With `--round-trip 2ms` and one connection for each of four databases, a single pair had 502 commits/s at 1,712 µs against 451 at 985.

**Wrong guess: that a pass costs 24 µs.** That holds in a loop. In a profile of 12 databases on a loaded machine, the pass itself took about 135 µs, probably because the processor's caches are cold.
Another 200 µs went elsewhere: the statement makes a further call, its miss leaves the path that needs no goroutine, and the process switches context 3.4 times more often.
The backoff counts only the pass. It also takes a miss's whole latency as the saving, although in this closed loop most of that is queueing in the nodes, which parallel misses do not shorten.
To try: start the pass from the dispatcher beside the asynchronous read, and judge small statements by the latency without queueing. A plain minimum would be wrong beside a partly warm disk cache.

## Decisions

- **The pass runs beside the read of the missed page.** That read keeps its path, errors and timeouts, and a useless pass delays it by one miss at most.
- **A pass requests only what follows the missed page.** Evicted pages before it just get substitutes. The prototype stopped there, and failed for statements larger than the cache.
  Such a statement now gains until its replay costs more than the misses. 500 deletes with a budget of 10 MiB take 0.10 misses for each row instead of 1.98.
- **The shadow commits and spills, and its file discards the leaves.** That bounds its memory. At first it discarded all pages, and SQLite found a split tree corrupt: 284 misses for the INSERT from a query.
- **NOT NULL columns get 0 or an empty value.** Removing the constraint from the schema's text would break `IS NOT NULL` in an index.
- **The first and last leaf of a table have 16 row IDs.** A range of a million made them synthetic subtrees, which SQLite cannot rebalance with their siblings, so range deletes ended at once.
- **A table with an index on an expression gets lookups instead of deletes.** If SQLite 3.55 does not find the entry that it deletes there, it searches the whole index.
  `fleet run customer --round-trip 2ms --databases 1 --processes 1` showed that: 3.48 misses for each commit without run-ahead, 3.24 with it, and 1.89 with a temporary trigger that only seeks.
- **`random()` counts from 1.** A key from SQL's own randomness is unpredictable, and each pass before the lock requested another wrong page.
- **The glue searches SQLite's list of statements, with a budget** of 16 visits for each miss, and 1,024 for a useful one. A trace callback would find the statement at once,
  but it costs every statement, and edits private state. With thousands of prepared statements, only a share of the small ones is predicted.
- **`btree/join.go` stays.** Each pass starts again, so its time is quadratic, and it cannot start at a page that the statement has read before. With a budget of 16 MiB, a join of 10,000 rows had
  1,399 misses with that file alone, 907 with both and 594 with run-ahead alone. One of 40,000 rows took 26 s with both, and had not ended after 40 s with run-ahead alone.

## What remains

- A missing node of an R\*Tree ends a pass. So does FTS5's own missing data.
- SQLite hides the bound values during a nested statement, so a query of FTS5 with parameters is predicted only after a miss outside that.
- An update of an indexed expression, or a delete in such a WITHOUT ROWID table, still starts that search. It wastes its passes, and backs off. The lookups omit cascades and partial indexes.
- A Go program that uses ncruces/go-sqlite3 itself shares that package's `AutoExtension` and `ConfigLog` with the shadows.
- The workload `index` of `fleet` makes its key with `randomblob()`, so that miss stays under the lock.
- `BEGIN IMMEDIATE` hides the later statements, so an insert and an update keep 2.3 of their 3.2 misses under the lock. Reading their rows before `BEGIN` is still 3 to 4 times as fast, because that query gains too.
- Only `sqlite3_expanded_sql` shows bound values, and it formats each byte: an update with a blob of 40 MB took 3.3 s of CPU time instead of 0.1 s. `SQLITE_STMTSTATUS_MEMUSED` now reveals a copied value first. It omits one that is bound with `SQLITE_STATIC`.
- `PRAGMA integrity_check` is not run. The prototype gained nothing for it.
