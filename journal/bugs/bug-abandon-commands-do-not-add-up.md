# Groups still wait after separate `abandon` commands

Found by a model that tested the fixes of `node abandon`. Release 0.3.0 has fixed it.

## How it showed

Three of five disks were abandoned while a fourth node was down. That node then started empty, and a second command abandoned its disk. Both said that 16 groups continue, and all of them still waited 90 s later.

## Cause

`placement.AbandonDisks` computes the number of sources from the nodes that one command names. So each command expects a copy on the disks that the other has given up.

## What remains

Nothing since release 0.3.0, whose [recovery](../recovery.md) and [history positions](../history-positions.md) replaced this mechanism. The rest of this section describes release 0.2.1.

No fix was tried. One command that names all four nodes ends the wait.

## Tests

`TestSeparateAbandonCommandsAddUp`.
