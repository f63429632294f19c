# A data directory that later releases must open

The fixture must not expire, hold a private key, or depend on addresses. A node ties its disk to a hash of the
authority file, so new certificates alone made it refuse the disk.

| Option | Verdict |
|---|---|
| Commit the authority's key | It expires, and secret scanners report it |
| Let the test rewrite `identity.json` | That format would go untested |
| Hash only the first certificate of the file; the test appends a new authority | Kept. CRLF line endings no longer change the cluster ID either |

The stored map and etcd's member list still hold the generator's random loopback addresses. Nodes replace theirs
when they register, and a single monitor has no peer to dial.

Proxies hold the shard writes of two clients, which are then killed, so commits and chunks stay above the checkpoint.
The generator checks counters to be sure that each kind of data is present.

The first archive had 715 KB and expanded to 389 MiB, nearly all preallocated log segments. With holes in place of
zeros and 3,000 rows instead of 20,000 it has 130 KB.

The fixture of release 0.3.0 was written by the programs of `35f76b0e`, before any fix changed a format. It adds zones, a limit and two backups, each with full and
incremental points, a snapshot, a deleted database and commits that are only in the log. The encrypted one has a constant secret, which protects nothing. A service sorts
its log into segments only after five minutes, so the fixture has bundles alone. A first draft with three monitors had failed, probably on their stored addresses; this one keeps a single monitor.
