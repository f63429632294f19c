# `reacquire=1` took an unchanged database for a replaced one

Found by a model that tested `share=host`. After a change of an FTS5 option, or a `DELETE` that made `auto_vacuum=FULL` move a page of `sqlite_schema`, the next reacquisition failed for good.

It compared a hash of the schema's pages and of the FTS5 options, which was refreshed only with the schema cookie. Both change without the cookie.

It now compares a hash of the rows of `sqlite_schema`, and of the node sizes of R*Trees. FTS5 notices a change of its options by a counter of its own.
So the options no longer help to detect a replacement with the same schema and cookie, which can be missed anyway. Readers keep the stricter hash, since a difference only makes them load the schema again.

`TestReacquisitionAfterAMoveOfSchemaPages` shows it.

The cost is that a replacement which differs only in its FTS5 options is no longer detected. The speed was not measured.
