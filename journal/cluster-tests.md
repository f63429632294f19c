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
