# `restore-map` took the map of a node that had missed a restore

Found by a model that tested restores.

## How it showed

The monitors and four nodes were restored from snapshots, and the fifth node was not. The monitors later started empty. `monitor restore-map` installed the fifth node's map, and so brought back the discarded history.

## Cause

The command took the highest map version. Restored monitors use versions again, so the highest can be of the lost history.

## Fix

The command reads the map of every node, and refuses if the newest map does not descend from two or more of them. A node's map shows that in two ways:
the newest map has a registration that it would know and lacks, or it registers that node at a version which the node's own map has not reached, and lacks the node's last start in that map.

One such node is no evidence, because it may have registered with the empty monitors.

The first version asked only whether a node's own map registers its running process. A model that tested it still got the lost map after the restored nodes had restarted.
It also found that the command refused maps of release 0.1.0, whose registrations have no version, and that the message named only one of the two histories as the one to stop. The second version refused the documented restore of the monitors and two nodes, whose maps were only older.
`Node.Predecessor` could not show that, because a restart of the monitors clears it. Another model got the lost map after nodes were restored at new addresses, so the command also asks the addresses in the maps of the configured nodes.

## Cost

One more request to each node. The command also refuses beside two restored nodes that have registered with restored monitors, or whose starts from before their snapshots the newest map has dropped.
It cannot see a history whose nodes are stopped, which is one reason why it needs `--force` then. It succeeds with `--force` once they are stopped.

## Tests

`TestMapOfANodeThatMissedARestoreIsNotRestored` fails without either comparison, or without those addresses. `TestContradictsRows` covers release 0.1.0, and `TestMapIsRestoredBesideOlderDisksOfItsHistory` the older maps.
