# Contradictions between the documents

A model that listed the promises of release 0.2.0 found twenty places where two texts disagree. The product was changed wherever the stronger text can be kept.

| Texts | Result |
|---|---|
| Restored disks are in the fault model, but four cases hide commits | Two kinds of case are fixed. The others are a known issue with [a proof](bugs/bug-restored-disks-hide-commits.md#no-fix-exists) |
| Three copies of each commit, but two in a cluster of three nodes | The README omitted P6's exception. Without it, such a cluster would stop with any one node |
| P4 needs a majority of a stripe's replicas, but a read uses one | The manual now says which operations need the majority. A read is safe with one, because the lease excludes other writers and the request names the version |
| P4 needs a lease, but exclusive and read-only connections read without one | [Exclusive connections check it now](bugs/bug-exclusive-mode-hides-transactions.md). A reader asks the majorities instead |
| The next open settles a failed commit, but a reader does not | A reader [settles its own process's](bugs/bug-reader-skips-settlement.md). Another process's failed commit looks like one in flight, and fencing it would evict a live owner, so P3 now says "open for writing" |
| Commits continue without one host, but groups of four stop | [Only two nodes remain then](bugs/bug-running-majority-does-not-vote.md#four-members-on-three-hosts). The table of failures has that row |
| A transaction changes one database, but some local files are exempt | [Its own entry](bugs/bug-refused-transaction-is-stored.md) |
| An application changes only its open, but some SQL must change | The first sentence was wrong, and links to the differences |
| Opens, reads and deletes work on full disks, but some do not | [Its own entry](bugs/bug-full-disks-have-no-way-out.md) |
| P5's limit allows for outages, or does not | [The rule is replaced](bugs/bug-weakened-tests.md) |
| A killed export leaves no file, except without `O_TMPFILE` | The changelog omitted the exception. A killed process cannot remove a named file, and without that flag every file has a name |
| A third member votes again, except after a restart of all servers | The changelog omitted the exception. Restored monitors cannot be told from restarted ones |
| Deleted rows and names are gone in a fixed time, or have exceptions | The two short texts omitted them |
| The rule for a prefix; lists with `--read-only`; repeating a delete; a delete beside a reader | The help texts were wrong, and the product does what the manual says |
| Names with control characters | The product refuses them before it stores anything. The page on SQLite omitted that |
| Three or five monitors, but an example with one | The example has three |
| The result code for an incompatible protocol | The table of errors lacked `SQLITE_CANTOPEN` |

## Release 0.3.0

Another model listed the contradictions of that release. In most of these the wording changed and the product did not, so the table says which.

| Texts | Result |
|---|---|
| The promises hold under any faults of the model, but known issues lie inside it | The promise stands, and those are open bugs |
| Opens, deletes and restarts work on full disks, and a power loss needs no operator, but some do not | Both promises stand. [Fixed in part](bugs/bug-full-disks-have-no-way-out.md), and the rest is a known issue |
| A deleted clone's rows are erased, but stay in a relative's files | [Fixed in part](bugs/bug-deleted-clone-stays-in-relatives.md), and the rest is a known issue |
| No earlier owner writes, except after a restore of all servers | [Fixed](bugs/bug-survivor-reads-beside-restored-state.md) |
| A recovery lists the damaged databases, but not those with lost chunks | [Fixed](bugs/bug-damage-list-omits-content.md) |
| No cache is shared, but `ATTACH` joins an in-memory database | [Fixed](bugs/bug-shared-cache-ignores-uri.md) |
| A certificate sees only its prefix, but lists all limits | [Fixed](bugs/bug-foreign-limit-prefixes.md) |
| Every database outlasts the loss of a zone, or only with two zones of several nodes | Wording. One remaining node cannot hold a commit that survives its own loss |
| A returning node causes no copy, but some shards are copied | Wording, and a known issue. Without the copy a shard would stay on one replica, or its hints would fill the disks |
| No routine change fails a commit, but a limit does | Wording. Failing commits is the purpose of a limit, so it has left that list. Its effect on other transactions is a bug |
| A restore gives any time, but in a gap an older state | Wording. The gaps are a known issue |
| Rebalancing pauses for a node that is down, but continues | Wording. It pauses only while a standby holds such a node's role, which one stopped node does not cause. A pause for every stopped node would keep added space from full disks |
| Skip no release, or skip some after a stop | Wording. The rule is for a rolling upgrade |
| `SQLITE_BUSY` at an open means another owner, or a restart of the nodes | Wording, and a known issue |
| Applications are unchanged, but some SQL must change | Wording. The first sentence links to the differences |

## Where a fix of release 0.3.1 refuses or delays more

A model that compared the two manuals listed these. Each removes a loss, a wrong answer or a way to stop another tenant, so it stays.

| Change | Reason |
|---|---|
| A commit needs two hosts and two zones | [One failure domain could hold all copies](bugs/bug-copies-in-one-failure-domain.md) |
| With group commit, `sqlite_dbpage`, `sqlite_schema` and the backup API wait for pending commits | [They showed commits that failed](bugs/bug-first-page-shows-pending-commit.md) |
| `backup create` downloads the newest state first | It built on damaged objects, and reported success |
| Connectors refuse a statement beside an unfinished write | [Its success preceded the commit](bugs/bug-other-connectors-hide-failed-commits.md) |
| A write in C beside a statement that has got `SQLITE_BUSY` can give `SQLITE_LOCKED`, and so can an SQL function's write after a wait | [It succeeded and was never stored](bugs/bug-blocked-write-defers-commits.md) |
| One certificate has a share of a server's connections and pins | [It could take them all](bugs/bug-pins-of-one-certificate.md) |
| A live owner refuses an open after 2 s at the earliest | [An agent's closed database was called locked](bugs/bug-retained-lease-refuses-open.md) |
