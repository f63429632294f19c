# An idle process never found the cluster again

Found by three models, which tested recorded histories, the commit logs and the operator's commands. A process without an open database gets no map updates.
After all nodes of its map had been replaced, every open failed until its restart.

## Cause

The seeds were asked only for the first map. Later requests went to a random node of the stale map.

## Fix

When map requests have had no answer for a second, the client asks the seeds in the background. It also asks them once before it gives up on untrusted
members, whose addresses other nodes may have now. The monitors follow the first five nodes among the seeds: 120 silent nodes would have taken a minute.

A model that tested the operator's commands later moved the monitors too. The process had read its seeds once, so an updated `client.json` did not help. Each pass over the seeds now reads that file, and keeps the first addresses if it is unreadable.

Drawing the target of each request from the seeds too was rejected by calculation. With 120 stale nodes in `client.json`, the leader would be drawn once in 30 s.

## Cost

In a total outage, a process makes one pass over its seeds at a time.

## Tests

`TestIdleProcessFindsNodesAtOtherAddresses` and `TestIdleProcessReadsAddressesAgain`.
