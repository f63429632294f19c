# Moving, evicting and suspending a database

## Problem

Only an owner's cooperation or death freed a database. One stuck transaction blocked its tenant until someone killed the process, with all its other tenants.
On 420 machines the p99 of a commit was 844 ms, and 137 ms without the slowest tenth of the app servers, from which nothing could move a database.

## Stopping the renewals

| Option | Outcome |
|---|---|
| Refuse the owner's epoch | The owner takes a higher one |
| Shorten the lease | The owner still reads from its cache. A mutation of the simulation does this, and the stale lease is found |
| Refuse its token, on disk and for good | Not built. An owner of 0.3.1 cannot tell this from an outage. After a command that dies, it would have neither a lease nor a failure, and its process could not reopen the database. It also needs a stored format and a rule for pruning |
| Refuse its token in memory, for one lease after the last request, and copy that in catch-ups | Chosen. It changes no expiry, so it cannot affect safety. The command's barrier is the durable part. A restart of all nodes costs the command one more lease |

A current owner that hears of its eviction fails its lease and releases it, as a close does. That alone takes a stuck transaction from the rest of a lease to 1 s.
One member's word suffices for it, because only a party that may write the database can have sent the request.

A member answers an evicted owner's renewal with a new status, which 0.3.1 ignores. `StatusStaleEpoch` would have made that owner request a new epoch at each refusal.

**A wrong guess:** that the barrier alone tells the old owner. In the simulation an owner with a moved log got `SQLITE_BUSY` for a lease after the command, instead of failing.
It seals the log's group only after a grant, and the eviction refused that grant. The command now adds a record at home if its barrier was elsewhere.

## Moves

| Option | Outcome |
|---|---|
| The members reserve the database, and the command returns at the owner's release | Not built. Until the destination opens, the old owner cannot tell a move from a dead requester, and its transactions wait. It also needs a second path for evictions |
| The command opens the database, and its release names the address | Chosen. It costs one more takeover, without a checkpoint. Every operation is then one open |

The command's own lock has no address. With the destination's, a command that died would look like a finished move.
A move to the current owner, and `--owner` for another one, return when a majority names that holder. Its open may still fail, and the earlier owner then continues.

## Idle owners

Nodes never call clients, so an idle owner learned of a request from its next renewal, after up to 3.7 s.

| Option | Outcome |
|---|---|
| More frequent renewals | They are already most of an idle node's work |
| A pending request for each database | 40,000 requests to repeat, and one more for each open |
| A pending request for each process and node, whose answer has no content | Chosen. It needs no authorization by name, and no queue on the node: the process repeats it and then renews. It adds one small message in 6 s, on the connection that a node reads in batches |

The watch's ID was first drawn from the client's generator. That changed the ranks of the nodes in each scenario, and so failed a test whose disk usage depends on them. It is now the client's seed.

## Suspensions

| Option | Outcome |
|---|---|
| A field of the lock object | A command that dies leaves it on a minority, from which a catch-up spreads it beside a later owner |
| A new kind of record, and a field of the checkpoint | Release 0.3.1 refuses the unknown payload, also after the resumption. Members would have to read payloads |
| A flag of each position | Chosen. Records, checkpoints, catch-ups and listings carry it already, and a takeover decides it. The checksum omits it, so that 0.3.1 verifies those records |

If each member refused by its own last position, the two that have missed a resumption and one stopped node would make an outage. So a current client decides from a majority, and members refuse only older clients.
The nodes of the shards know no lock object, so the pins are not refused. A read transaction starts with the probes, which are.

## Certificates

Any certificate that may write a name may move, evict and suspend it. It can already delete the database, or take it with `takeover=1`, so a further role would protect nothing.
A router then needs only a certificate for its prefix, and not `admin.json`. The backup runs with client certificates, also read-only ones, so the nodes cannot tell it from an application by its role. A client declares itself administrative, and a suspension is no access control.

## `picket sql`

It checks `--if-user-version` without the lease first, so a repeated migration disturbs only the owners that still need it. It checks again in the transaction.
An authorizer refuses `COMMIT`, which would store half of a script. Its release reserves the database for the previous owner's address, because another server's open would otherwise win against an owner that only polls.

With three commands at once, 2 of 24 runs gave an owner with `reacquire=1` an `SQLITE_IOERR`. Only the start of a transaction could reopen the file, and a handover between that and the first lock failed it.
That check, and a reopen that is overtaken by the next handover, now give `SQLITE_BUSY`, after which SQLite starts again. The command itself never hands over.

## Measurements

`go test ./test/sqlite -run '^$' -bench Move`, on a shared 32-core VM at a load average of 40 to 120. Milliseconds until the next owner's first commit, with the start of the command's process except in the first row:

| Owner | Runs | Median | Maximum |
|---|---|---|---|
| Committing, from its last commit | 9, and 7 at the higher load | 126, 186 | 191, 242 |
| Idle | 9, and 7 at the higher load | 157, 273 | 392, 460 |
| In a transaction | 3 | 1,149 | 1,207 |
| Stopped | 3 | 8,656 | 9,643 |

With the extension of 0.3.1 in a transaction, `db evict` took 10.0 and 10.3 s. 780 seeds with commands passed. They had 2,712 evictions, and 423 commands that died.
A shortened lease, a missing barrier and a missing check of suspensions each failed within 30 of those seeds.

A model that tested the commands found that `--owner` fenced another owner whose lease had lapsed, and reported success for one that it had spared. It now reads the lock first, and returns an error.
