# A read before a retry missed a commit that was then kept

Found by a model that tested the clients. An `INSERT` failed during an outage. As the manual advises, the process read before it repeated the statement, through its `mode=ro` connection. It found no row, and ended with two.

A reader takes a record that a majority lacks for absent, and fences nothing. The writer's settlement, at the retry, found the record on a minority and adopted it.

The process now lists each database that has an unknown outcome, until a settlement or an open for writing. A reader of such a database first acquires it as a writing connection would, and releases it.
That settles an open writer's commit. If the writer was closed, as frameworks do after an error, it is a new open, whose barrier decides the record. If that open sees another live owner, that owner's open decides instead.
The reader does not wait for its barrier, but the owner has by then renewed its lease once.

Readers of other processes still leave the commit undecided, as P3 allows: deciding each minority record would make them fence live owners. Snapshots need no settlement.

The cost is a map lookup for each read transaction. After an unknown outcome, the process's readers of that database fail until the settlement succeeds.

`TestReaderSettlesTheUnknownOutcomeOfItsProcess` shows it with an open and with a closed writer.
