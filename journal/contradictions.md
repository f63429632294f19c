# Contradictions between the documents

A model that listed the promises of release 0.2.0 found twenty places where two texts disagree. The product was changed wherever the stronger text can be kept.

| Texts | Result |
|---|---|
| Restored disks are in the fault model, but four cases hide commits | Two kinds of case are fixed. The others are a known issue with [a proof](bug-restored-disks-hide-commits.md#no-fix-exists) |
| Three copies of each commit, but two in a cluster of three nodes | The README omitted P6's exception. Without it, such a cluster would stop with any one node |
| P4 needs a majority of a stripe's replicas, but a read uses one | The manual now says which operations need the majority. A read is safe with one, because the lease excludes other writers and the request names the version |
| P4 needs a lease, but exclusive and read-only connections read without one | [Exclusive connections check it now](bug-exclusive-mode-hides-transactions.md). A reader asks the majorities instead |
| The next open settles a failed commit, but a reader does not | A reader [settles its own process's](bug-reader-skips-settlement.md). Another process's failed commit looks like one in flight, and fencing it would evict a live owner, so P3 now says "open for writing" |
| Commits continue without one host, but groups of four stop | [Only two nodes remain then](bug-running-majority-does-not-vote.md#four-members-on-three-hosts). The table of failures has that row |
| A transaction changes one database, but some local files are exempt | [Its own entry](bug-refused-transaction-is-stored.md) |
| An application changes only its open, but some SQL must change | The first sentence was wrong, and links to the differences |
| Opens, reads and deletes work on full disks, but some do not | [Its own entry](bug-full-disks-have-no-way-out.md) |
| P5's limit allows for outages, or does not | [The rule is replaced](bug-weakened-tests.md) |
| A killed export leaves no file, except without `O_TMPFILE` | The changelog omitted the exception. A killed process cannot remove a named file, and without that flag every file has a name |
| A third member votes again, except after a restart of all servers | The changelog omitted the exception. Restored monitors cannot be told from restarted ones |
| Deleted rows and names are gone in a fixed time, or have exceptions | The two short texts omitted them |
| The rule for a prefix; lists with `--read-only`; repeating a delete; a delete beside a reader | The help texts were wrong, and the product does what the manual says |
| Names with control characters | The product refuses them before it stores anything. The page on SQLite omitted that |
| Three or five monitors, but an example with one | The example has three |
| The result code for an incompatible protocol | The table of errors lacked `SQLITE_CANTOPEN` |
