# Hosts as failure domains

## Problem

Release 0.1.0 knew only racks, and took a node without one for a rack of its own. On three hosts with three nodes each, 198 of 288
groups had two replicas or three members on one host, and the status was `healthy`. Separating the replicas is not enough,
because a commit record goes to any three of a group's five members.

## Options

| Option | Outcome |
|---|---|
| One member per host, so groups of three on three hosts | Not built. Such a group has no standby. With nine nodes, every restart of one would either stall commits or acknowledge two copies, which P6 allows only a cluster of three nodes. A slow disk could not be hedged |
| Five members, and the client picks three hosts for each record | Not built. On three hosts the member that is alone on its host is in every commit, and the loss of any host stops all commits |
| Replicas on three hosts, and at most two members on a host | Chosen. Any three members span two hosts. Three members survive a host, and they are a majority, a commit quorum, and the three sources that each wiped member needs |

The price is that a record's three disks can be on two hosts until its checkpoint. It survives one host, but not always a host and another disk.
So a second member on a host also has a small penalty, unless even load needs it there: five or more equal hosts have one member each.
Without that exception, the first node of a fourth host would join every group.

## Decisions within it

- **The rule is a constraint, not a preference.** While one of three hosts is down, its stripes stay on two copies. A third copy on a surviving host would cost
  half as much space again, and two full copies for each reboot.
- **A failed disk's replicas go to a new member at the promote timeout** if every standby shares a host with another replica.
- **Hosts of sizes n, 1 and 1 get groups of four.** Five would put three members on the large host. Its loss stops the groups until it is replaced, and loses nothing.
- **Fewer than three hosts are refused** by `cluster init` and `node drain`. Such a cluster of release 0.1.0 keeps working, and is `degraded`.

## What identifies a host

| Identity | Outcome |
|---|---|
| The address without its port | Used. It is known before a node starts, but misses a machine with several addresses |
| `/etc/machine-id`, the host name | Not used. A disk image copies them, and containers have their own |
| The kernel's boot ID, in the heartbeat | Used as well. Until all nodes of a rebooted machine have registered, those with different addresses count as two hosts |
| `host=NAME` | Overrides both, for virtual machines on one server and for several machines behind one address |

The boot ID is ignored for loopback addresses, and if all active nodes have the same one. Otherwise no local cluster, and no set of containers on a
laptop, could be `healthy`. No placement protects such a cluster from the loss of its machine.

## Wrong guesses

**Placement alone would be enough.** Two scenarios of the simulation lost an acknowledged commit with a correct placement:

- A checkpoint needed any two shard holders, and the leaving replica is one. On three hosts a replica always moves within its host, so both could be there.
  A batch now needs two hosts (`TestRegressionCheckpointNeedsTwoHosts`).
- A host that returns from a snapshot has two old disks in one group, and each counted the other among its three sources. A restarted member on the same host now counts
  only once all members have answered (`TestRegressionRestartedHostMergesFromOtherHosts`). It also counts while a member is down, or a power loss that kills one node would block the group.

**Any move that lowers the penalty is as good as another.** The planner moved a replica away from a standby on its host, which copies shards, instead of moving the standby.
A replica now moves only if that gains more. The table starts from the placement of 0.1.0 (`go test ./internal/protocol/placement -v -run ColocatedGroups`):

| Hosts × nodes, racks | Groups | With too many copies on a host | Replicas copied at first | Replicas copied now |
|---|---|---|---|---|
| 3 × 3, none | 288 | 198 | 195 | 185 |
| 5 × 3, none | 480 | 187 | 570 | 179 |
| 6 × 4, 3 | 768 | 0 | 614 | 0 |
| 10 × 12, none | 3,840 | 1,033 | 2,617 | 983 |

## An upgrade with real processes

The binaries of 0.1.0 stored 200 small databases on nine nodes with nine addresses, in mount namespaces with three boot IDs. After the upgrade the status
named 198 groups, and was `healthy` 5 s later. With the three nodes of one boot ID wiped, all 200 databases exported correctly.

## Random tests

The planner's model passed 6,000 histories with uneven hosts, racks, address changes and placements of 0.1.0. In one experiment the simulation's nodes
shared four hosts: 596 of 600 seeds passed. The other four had lost and drained all but two hosts, and stayed `degraded`, as they must.

## What remains

An operator can restart a node on a host that already has two members of one of its groups. The monitors accept it, because it may hold the last copy of something.
The group is `degraded` until they have moved a member.
