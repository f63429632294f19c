# `backup create` advised the deletion of an intact series

A model that tested backups found this by reading. If the storage could not read the manifests of a database that the cluster lacks, `create` said to delete its objects, which can be the only copy.
The error for damage includes failures that pass. For those, `create` and the service now report only the failure. It has no cost.

**Test.** `TestCreateAdvisesNoDeletionOfAnUnreadableSeries`.
