# The status said `degraded` while opens failed

Found by a model that checked recorded histories.

## How it showed

Two of five nodes restarted while every monitor was down. Five of 20 opens failed with `SQLITE_IOERR`, and the status said `degraded`, under which only full disks make operations fail.

## Cause

The status counted each replica that answered. Clients reject the replies of a process that the map does not register.

## Fix

A replica counts only if its process is the registered one. The count of voters already had that condition.

## Cost

None. The outage itself [remains](bug-running-majority-does-not-vote.md).

## Tests

The case `two unregistered replicas` of `TestEvaluate` fails without the fix.
