# A backup service stopped after its servers were replaced

A model that tested the operator's tools moved each node and monitor to a new address, one at a time, and kept `client.json` current. The running service then recorded nothing more, and was unhealthy until its restart.

Each round fetches the cluster's history, and asked only the addresses that the configuration had at the start. Applications fetch the map from its own nodes, and read the file again.
`run` and `create` now ask the servers of the current file, and then the nodes of their map.

**Cost.** Each round reads the configuration file.

**Test.** `TestServiceOutlastsTheServersOfItsConfiguration`.
