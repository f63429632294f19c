# A monitor accepted another cluster's directory if `cluster_id` was missing

Found by reading, in the search for other cases of [the nodes' bug](bug-foreign-data-directory.md).

## Cause

Release 0.1.0 wrote no such file, so a monitor wrote its own ID into every directory without one.

## Fix

Without the file, the monitor reads etcd's database before it starts etcd. A map entry of a later format than 1 proves that the file was lost, and the monitor refuses to start.
A second record of the ID, as on the nodes, would not have protected the directories of release 0.2.0.

## Cost

A 0.1.0 monitor that has run beside upgraded ones holds their entries. At its upgrade it must be emptied, or be given the file, as the error says.
A directory that only release 0.1.0 has used names no cluster anywhere, and is still accepted.

## Tests

`TestMonitorRefusesTheDirectoryOfAnotherCluster`. `TestDataOfEveryReleaseOpens` opens a directory of release 0.1.0.
