# An import committed beyond a new size limit

A model that tested the operator's tools set a limit of 10 MiB while an import into a new database uploaded. The import succeeded with 143 MiB.

The nodes checked only the intent of a bulk load, which precedes the upload. They now check its commit as they do any record that grows a database.
That also covers clones and `backup restore`, and clients of earlier releases. The refused load keeps its space until the next checkpoint, as any other failed one.

The test is `TestRegressionLimitDuringBulkLoadRefusesCommit` in the simulation.

The fix costs no request. An import that a new limit refuses fails only after its whole upload.
