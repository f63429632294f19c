# Large commits fail on very slow, overloaded disks

Open. Found by a model that tested slow disks. Flushes took 120 ms on average, and 20 processes each committed 4 MB at a time.
2 of 40 commits gave `SQLITE_IOERR` with `no reply within 10s` after 22 s, although a majority ran. On release 0.3.0, 1 of 40 did. Each release had one run. Small commits took at most 2 s.
No commit failed with 8 such writers at 120 ms, 32 at 50 ms, or 4 at 30 ms.

## Cause

This comes from reading the code. A node zeroes each log segment in synchronous writes of 256 KiB (`wal/pool.go`), which is about 2 MB/s on such a disk.
`countRefusals` (`client/cluster/transfer.go`) counts a timeout and `StatusOverloaded` as refusals, so the client does not repeat the transfer.

## What remains

No fix was tried. Repeating those transfers could also delay the error of a commit in an outage.

## Cost

None. The failed transactions must be repeated.

## Test

`TestKnownBugLargeCommitsFailOnSlowDisks` is expected to fail. It uses the smaller segments and chunks of the simulation.
