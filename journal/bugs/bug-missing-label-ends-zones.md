# One node without its zone ended the zones of the cluster

A model that tested failure domains restarted one of nine nodes with an earlier copy of its configuration. Within seconds one zone had a majority of 46 of 64 groups,
under the status `healthy`. The loss of that zone lost 3 to 5 of 30 commits.

## Cause

The heartbeat's empty zone replaced the stored one, and whether zones apply was computed from the members each time.

## Fix

The map's settings store that zones apply, and a node that names no zone then keeps its own. Only `picket node disable-zones` ends that. The field is at the end of a section, so release 0.3.0 skips it.
If a monitor of that release drops it, the next leader sets it again from the labels.

Refusing the node was the other option. It would have turned a harmless mistake into the outage of a node.

A missing `rack` or `host` had the same effect on one node, which could then get a second replica of its rack or host. It now keeps those labels too, unless its address changes.
A node that was lost or draining while the others gained zones could also end them by its return. It now counts as no zone, and loses its groups.

## Cost

A rack or host label cannot be removed at the same address, only renamed.

## Tests

`TestOnlyACommandEndsZones`, `TestMemberWithoutZoneLosesItsGroups`, and `TestRunningClusterGainsZonesAndWeights` on real processes. The simulation's seeds from 750,000,000 on restart nodes without labels.
