# The structure of the storage node

## The problem

A review of 0.1.0 found that the node's safety rules could be tested only through a whole simulated cluster. The checks of epoch,
lease and clock sat between mutexes and store calls, and the count of a catch-up's sources was inside the loop that received their replies.
Log entries were coded by the wire structs' own methods, so a new field in a message would have changed the disk format unnoticed.
The change had to keep the behaviour, and add no allocation, lock or system call for each record.

## Decisions

**The rules are functions of values** (`node/acceptor`). The node passes in the stored lock and the time, and stores what the rule allowed.
Two other shapes were considered and not built:

| Option | Why not |
|---|---|
| A state machine that takes messages and returns a list of effects | The list is work for each record. A lease may also start only if its lock was stored, so a failed append would need a second message |
| Rules that call the store through an interface | Every table test would need a fake store, and the rules would depend on the log's sequence numbers |

The price is that the node still orders the checks. The simulation's mutations cover that order, and the tables cover each boundary.
The conflict rule left the store: `GetSlot` returns what is stored for an LSN, under the one lock that the old check took.
`TestAcceptedRecordAllocatesNothing` measures 0 allocations for all rules of one record.

**A catch-up's quorum is a function of the answers so far** (`node/catchup`). Each reply becomes one of six answers, and the loop only asks whether
to wait for another. A case such as "swapped twice, three members blank" is now one row of a table.

**The disk types have their own encoders, but the wire structs' memory layout.** Separate structs would repeat every field in two conversions and
isolate the format no better. The golden bytes were derived from the layout, and passed on the old encoder before it was replaced.
A field that a message gains is not stored until someone lists it in `layout.go`.

**The write-ahead log has its own errors.** The stores add the reply's status where an error leaves them. Translating once in the request handler was
rejected, because catch-up and repair read the local store and remote ones through the same code, and test both for the same statuses.

**The version is negotiated by ALPN**, which costs no round trip. A client encodes requests before its handshake ends, so a new field in a request must
depend on the cluster version in the map. The connection's version can select the layout of replies. A server now explains a request that it cannot decode, so
the client no longer matches the reply's text. `crypto/tls` has no exported type for a received alert outside QUIC, so alerts are compared with
what `tls.AlertError` prints for their numbers.

**`go:linkname` is limited to Go 1.26 by a build tag.** The transport's tests pass with the fallback. Its speed was not measured.

**The durations are in one table** (`protocol/servertiming`), with a test of their order. Those of one store or of log messages stay beside their code,
because no other process depends on them.

## Evidence that the behaviour is unchanged

The simulation hashes the messages of a seed, so equal hashes are stronger evidence than a passing run.

| Step | Seeds with a different hash |
|---|---|
| Rules and quorum extracted | 18 of 40 |
| The same, with two reworded errors also applied to the old code | 0 of 40 |
| Durations moved | 0 of 40 |

The first result was not the expected one: the hash also depends on the text of a refusal. The other steps change such texts, and were checked by the tests alone.

## Refusals between releases

Measured once with the binaries of 0.1.0, on three nodes and one monitor on loopback. Every server logged the rejected connections, with the offered version.

| Command | 0.1.0 client, new servers | New client, 0.1.0 servers |
|---|---|---|
| Open in the `sqlite3` shell | 38 ms | 36 ms |
| `picket status` | 57 ms | 51 ms |
| `picket db list` | 66 ms | 50 ms |
| `picket node drain` | 10.2 s | 28 ms |

The old command retries for as long as an election may take, and then prints the same cause. The new one stops at `transport.ErrIncompatible`.

## Names

Older pages of this journal use the earlier terms: merge for catch-up, reconciliation for anti-entropy, evacuation for compaction,
survey for inventory, settled for converged, and version and begun for `AppliedLSN` and `MaxWrittenLSN`.
