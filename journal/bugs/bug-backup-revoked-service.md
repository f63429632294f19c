# A revoked backup service received commits for 9 s

A model that tested backups found 70 of 100 later rows in the backup of a revoked service. Nodes listed its announcement for 5 s more, and owners kept a destination for another 5 s after an empty list.

A node now checks the announcer's certificate when it lists the services, and lists a revoked one without its identity. Owners of 0.3.0 already drop such an entry, so no message changes.
Omitting the entry would not do, because an empty list is what a restarted node sends. The check is not a field of `transport.Peer`, which is the key of the server's memory budgets.

An owner uses a list for a second, so commits of the first second after the revocation can still arrive. An owner that reaches no node keeps its list. Nodes of release 0.3.0 still list a revoked service, so beside them it gets commits for several seconds.

**Cost.** A node checks the revocation of each service for each list, of which a busy client asks three nodes for one a second. That was not measured.

**Tests.** `TestNodesDoNotNameARevokedService` and `TestServiceWithoutAnIdentityGetsNoRecord`.
