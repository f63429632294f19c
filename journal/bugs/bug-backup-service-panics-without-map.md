# A backup service panicked if it started during an outage

Found by a model that checked every promise before the release. Release 0.3.0 does not have it.

**How it showed.** `backup run` on an existing backup exited with a nil pointer dereference 2 s after its start, if no server had returned the cluster map by then. No data was lost.

**Cause.** The task that stores the cluster's history position read that history before it checked for a successful round.

**Fix.** It checks first, as the other tasks do. The two other uses of the history follow a lease or an announcement, which need the map.

**Failed attempt.** The first test used a new backup, whose creation needs the cluster, so the service ended with a clear error before that task.

**Cost.** None.

**Test.** `TestServiceThatStartsInAnOutageOutlastsIt` fails without the fix.
