# A conflicting node stops new clients that know only the monitors (open)

**Found by** a model that restored a [weakened test](bug-weakened-tests.md#before-release-030). It has been shown in the simulation.

**How it showed.** After a restore outside the procedure, a node that had missed it returned. A new client with only the monitors' addresses could open nothing until that node stopped. Its error names the conflict.

**Cause.** A leader cannot tell whether it or that node has the history to keep, so it serves no map. A client that also knows a running node gets the map there, and `cluster init` lists nodes in each client's configuration.

**Why it stays.** No fix was built. A map from restored monitors could send a new client to the history that the operator then discards.

**Cost.** None, because nothing has changed. The bug keeps such a client from every database until the operator stops that node or updates `nodes`.

**Test.** `TestKnownBugConflictStopsAClientThatKnowsOnlyMonitors`.
