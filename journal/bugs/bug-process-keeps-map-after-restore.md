# A running process kept its newer map after a restore of all servers

Found by a model that reviewed the code. After every machine had returned to a snapshot, new processes worked, and one that had kept running failed on most databases until its restart.

## Cause

A client accepted only higher map versions. The restored cluster also reuses versions, so even a later update left rows of the lost history in the client's map.

## Fix

If a map request is answered by a process that the client's map does not register, or by a monitor with a lower version, the client fetches that server's whole map, at most once a second.
It adopts that map if it has the same version and other processes, or if two of its processes answer that the client's map lacks. Its leases then fail and its readers drop their logs, as after `accept-old-disk`.

Accepting any lower version was rejected: a node that is merely behind would fail every lease. Trusting the leader was rejected too, because a paused one answers once more after it has been replaced.
Two replaced processes that still run, cut off from the monitors, could cause a false detection. That fails the leases and loses nothing, since the nodes check the generation of each request.

## Cost

Nothing while the replies match the map. If updates have already replaced every row that differs, the client sees no restore, and each lease [checks its own history](bug-process-continues-lost-history.md).

## Tests

`TestRunningProcessFollowsARestoreOfAllServers`, with a lower and with a reused version.
