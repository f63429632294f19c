# Access control

## A prefix ends at a separator

A certificate with the prefix `tenants/1` listed `tenants/10` and deleted `tenants/1234`, because a node compared bytes.

| Option | Result |
|---|---|
| `add-client` refuses such a prefix | Rejected: issued certificates would keep their reach |
| Any separator may follow the prefix | Rejected: `tenants/acme` would reach `tenants/acme-corp` |
| The name equals the prefix, or `/` follows it, or the prefix itself ends with one of `/-_.:` | Chosen |

Reading every request type also showed that a monitor's certificate could read and write all databases. It now reaches none.

## Revocation

Release 0.1.0 read revocations from `authority.crt` at the start of a server, and had none for nodes and monitors.

| Option | Result |
|---|---|
| Servers watch `authority.crt` | Rejected: the operator would still copy a file to every machine |
| A list in the cluster map | Rejected: it needs the monitors' quorum, and a leaked admin or monitor key could change it |
| The authority signs each line, and both ends of every connection exchange their lines | Chosen: the list only grows, needs no trusted sender, and reaches clients, which must refuse a revoked node too |

A server's list precedes its first reply, so a restarted node has it before the map that lets it serve. Certificates are checked when a
connection opens and when the list grows, never for a request. Three consequences were not in the first plan:

- An immediate revocation of a role and prefix would cut off every other holder of them. So the identity now includes the name. A renewal cannot add
  the name to an old certificate, since its predecessors would then escape a revocation; only a revocation does.
- A node whose own key is revoked can connect to nobody, and so would go on accepting that key. The command therefore also contacts revoked servers, and a
  refusal carries the list.
- A client treats `ErrUntrusted` as permanent. A revoked server gives another error, so that it counts as one failed node.

etcd 3.7 has no hook for a certificate check on its peer port.

| Option | Result |
|---|---|
| `CRLFile` | Rejected: it lists serial numbers, and `renew` keeps no record of those |
| A TLS proxy before the port | Rejected: a member also receives Raft messages on the connections that it dials |
| `AllowedCNs`, with a common name that each revocation changes | Chosen: etcd's source applies it to both directions. The embedded etcd restarts to take the new list, which costs one election |

## Idle connections and incomplete frames

A server stopped accepting at 1,024 unfinished handshakes, each of which could last 5 s. It allocated a frame's whole size on reading the header.
One run each, on a local cluster of three nodes on a busy machine:

| Load | 0.1.0 | Now |
|---|---|---|
| `picket db list` beside 3,500 idle TCP connections for each node | Fails after 10.75 s | 0.07 s |
| Resident memory of a node, from about 38 MiB, with 200 incomplete frames of 8 MiB | 1,651 MiB | 193 MiB |

A higher handshake limit only moves the failure, and waiting for a first byte is defeated by one byte. So a new connection evicts the oldest of the largest group,
where a group is a host's connections with, or without, a ClientHello. The accept loop still waits for a processor, so that a burst of real clients queues in the kernel.

| Option for frames | Result |
|---|---|
| Grow the buffer as bytes arrive | Rejected: a peer can send all but the last byte |
| Close connections above a limit | Rejected for large frames: 300 checkpointing clients would be disconnected. Chosen for small frames, which must never wait, and for the input of waiting connections |
| Reserve the size, and stop reading until that succeeds | Chosen for frames above 64 KiB. The smallest waiter goes first, one identity gets two thirds at most, and a holder that stalls for 2 s while others wait is closed |

A small frame that arrives whole touches none of this. The number of authenticated connections has no limit, and unread replies are limited for each connection only.
