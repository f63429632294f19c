# A rolling deploy left the new Django server failing every write

Found by a model that tested the connectors. The old server had not written since its start, and drained one POST. With `takeover=1` it took the database from the new server, and exited. Every later write of the new server failed.

Connections to a database that another process has opened must fail, because their caches and transactions are stale. Django's SQLite backend calls every connection usable, and the example keeps them forever, so none was replaced.
The example now closes, before each request, a connection for which `PRAGMA picket_check_connection` fails. That PRAGMA contacts no node. The same check recovers from a reverted deploy and from a takeover during a pause.

I rejected a rule that an older process may not ask a newer one: it compares the clocks of two machines, and would forbid the return to an old server that is still running.
The new server's writes therefore still get `SQLITE_BUSY` until the old one exits. An application that has copied the earlier example must add the check.

`TestDjangoRecoversFromAHandoverToADrainingServer` shows it.
