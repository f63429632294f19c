# Tests against real processes

## Proving that the nodes reject a paused writer

A TCP proxy sees only TLS records. It cannot hold checkpoint messages while renewals pass, and it cannot show
what the node answered. `harness.MessageProxy` terminates TLS with the node's own certificate, holds requests by
type, and returns the node's status for each. The test checks that status, the `rejected_*` counters and the content.

The first five scenarios passed, but the statuses showed that every write was rejected for its deadline, which a
node checks first. The epoch and lease checks never ran. Two more scenarios add an hour to the held deadlines,
as a faulty clock would. Nodes that saw the fence then answer "epoch is fenced", and the node that missed it
answers "lease has expired".

The client's own lease check is disabled with `go build -overlay`, so the product has no switch for it. The test
waits until the proxy holds a commit sent after the lease lapsed, so a patch without effect fails the test.

## Showing that a long run does not grow

With default settings a node buffers 256 MiB of deltas, so gigabytes pass before its usage is flat, and a small
leak disappears in that. The test builds the node with 512 KiB segments instead, and reads the heap after garbage
collection rather than the resident size.

Over its 10 rounds (about 60 MB each) the peak heap rose from 22 to 30 MB and the client's resident size from 89 to
120 MB, which looked like a leak. One run of about 45 rounds showed a plateau: heap 26-33 MB without a trend,
client 97-123 MB, disk 52-60 MB. The test's limits are 24 MiB of growth on the node and 50% on the client, so it
finds a log that is not trimmed or a retained payload, but not a leak of a few bytes per commit.

### A peak that followed the machine's load

After the changes for speed the test failed 1 of 3 runs, with a disk usage that rose from 52 to 82 MB. I suspected the deltas that
folds retain, and the paced release of log files. Neither shows in these runs on a tmpfs. Sizes are in MiB, sampled after each round.

| Run | Rounds | Commit log | Chunk log | Shard log | Peak in rounds 1-3 | Later peak |
|---|---|---|---|---|---|---|
| `408b33b`, closed loop | 30 | 12-28 | 13-22 | 12-19 | 57 | 72 |
| `ce35acf`, closed loop | 30 | 21-37 | 13-15 | 13-15 | 73 | 73 |
| The same, with busy loops in rounds 1-3 | 10 | 14-25 | 14-27 | 11-14 | 51 | 73 |
| `ce35acf`, `--rate 250` | 50 | 11-18 | 13-23 | 11-19 | 50 | 58 |
| The same, with busy loops in rounds 1-3 | 10 | 11-14 | 14 | 12-15 | 48 | 47 |

The shard files grow by 12 KiB per round, as the ledger gains 50 rows. The other directories are bounded, and two of them vary:

- **The commit log** holds the commits of one `picket bench` run, which checkpoints when it closes its databases after 1 s. In a closed loop
  that is as many as the machine can make: a round had 5,400 commits with the busy loops and up to 15,700 without.
- **The chunk log** gains up to 13 MiB for a few rounds, also at `408b33b`. That fits commits of 6 MB that arrive before the previous one's checkpoint.

Together they came within 2 MiB of the limit. The test now runs the benchmark at 250 commits/s per database, which is the 4,000 commits that a round
already required. The limits and the product are unchanged. It passed 5 of 5 runs, with at most 7 MiB of growth. A node that never releases
a segment of its commit log fails it with 90 MiB. On a fast machine a round has fewer small commits than before, so a leak per commit must be about three times as large to show.

The failed run has no sizes by directory, and I did not repeat these runs on a disk.

The fixed rate was weaker, so the closed loop runs again as a second test, with the original limits. It runs before the package's parallel tests, so that its commit rate stays even.
In both the idle node must also return to its early peak. A first version allowed 2 KiB more for each further commit of a late benchmark run; a review found that weaker by up to 12 MiB.
One run on a tmpfs had 16,000 to 22,000 commits in its largest benchmark runs, against 4,000, and no disk growth above 1 MiB.

## One disk limits the parallelism

With 5 packages of 10 parallel tests each, on a machine that other work also loaded, commits took 5-13 s and three
tests failed with expired lease deadlines. Alone, the same package passed with commits of at most 4.5 s. A node
writes 25 MB when it starts, so many clusters that start together saturate the disk. `make test` now runs the
packages under `test/` one at a time.

## The 1 GB database

The first run took 146 s. `integrity_check` visits a table's pages in descending order and got no read-ahead;
the volume now detects descending scans. With the race detector the test took 325 s, so it uses builds without it.

## The order of CI

CI took 713 s on 32 cores. For 65 s it only waited for better-sqlite3 to compile on one core. The simulation (55 s) and `make dist-check`
(33 s on 11 shared cores, with a warm build cache) now run during that wait, and the linters (16 s) beside the unit tests. The tests of real processes,
about 520 s, still run alone, for the reason above. A tmpfs would let them overlap, but they would no longer use a real file system.

## Two cores

`.ci/run` ran in fresh clones on 2 cores of a 32-core VM, at `nice 5` and on a tmpfs. Other builds and tests shared those cores. It failed in three
ways, none of them in a fault test:

| Failure | Cause | Fix |
|---|---|---|
| SIGSEGV in `test/simulation` with `-race` | Go 1.26 gives a bubble's timers one race detector context (`unlockAndRun`), and two threads can run timers at once. Four goroutines that loop on `time.After(0)` crashed 3 of 3 runs with two threads, and none with one. An instrumented runtime counted 90 overlaps in one run of the scenarios | Under `-race`, `RunBubble` uses one thread: 0 overlaps. The unit tests had 1 overlap, in `lockstore`. `make test-unit` now gives their packages one thread too |
| `TestDataOfEveryReleaseOpens` found an error in a log | A harmless race in etcd's bootstrap; see [assumptions.md](assumptions.md#the-review-against-both-sources) | The monitor logs it as information |
| `TestFoldPaceFollowsMemoryPressure`, in 59 of 160 runs | Its fold raced with the store's own, and then measured two | It measures the first fold, with the same bounds: 0 of 100 |

After the fixes every step passed, but in two runs and not from start to end in one:

| Steps | Commit | Empty Go build cache | Warm cache |
|---|---|---|---|
| Demo, `dist-check`, simulation, lint and unit tests | `ec20a1b`, where the pacer's test failed; `74f4ec3` | 1,185 s | 687 s |
| `test-cluster`, and the driver on Debian's SQLite | `bd1d3fb` | | 1,787 s |

That is about 50 minutes in all. The Debian packages, golangci-lint and the Go modules were already installed. A real disk will be slower.
