# The benchmark's verification failed correct pools

**Found by** a run with zones, in which one of 20 pools was not verified. A model that recorded histories reproduced that without a fault.

## Cause

Each connection counts the commits of earlier owners at its open. The pool took the count of its first connection, whose peers can commit before that.

## Fix

A pool inherits the lowest count of its opened connections. `TestPoolInheritsTheCountBeforeItsFirstCommit` failed without that. In three alternating runs of `fleet loopback pool --databases 20 --processes 2 --rows 500 --group-commit --warmup 0s --duration 1s`, 5 of 60 databases failed before, and none after.

A pool with a stored commit of unknown outcome still fails the verification, because the benchmark compares sums and has no commit IDs.

## Cost

None in the product.
