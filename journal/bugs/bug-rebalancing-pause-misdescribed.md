# Rebalancing did not pause as the manual said

**Found by** a model that checked recorded histories against the promises. Release 0.3.0 behaves in the same way.

## How it showed

With one of seven nodes down for 30 s, an added node got 18 of 64 groups. The manual said that such a move pauses after the promote timeout.

## Cause

The planner pauses rebalancing only while a standby holds the role of an absent node, because that imbalance ends with its return. One stopped node causes no promotion before it is lost.

## Result

Only the manual has changed, so the earlier promise is not kept. The move endangers no copy, and a pause for every stopped node would keep added space from full disks. There is no new test.
