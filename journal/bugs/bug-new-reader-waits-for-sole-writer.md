# In WAL mode, a new connection waited for a whole commit

Found by a model that tested the clients. While the only connection's commit waited for its write rate, a second one's first read took 13 s with a `busy_timeout` of 1 s.

A sole connection saves no old versions of its pages, so its commit kept others from opening the WAL from its start to its end.

The volume is unchanged until the record is sent. So the commit now decides again just before that: it saves the versions if another connection has opened the WAL, and otherwise excludes opens from there on.
Returning `SQLITE_BUSY` instead was rejected, because an open beside any short commit would then fail without a `busy_timeout`.

A new connection can still wait for one record's quorum. `TestNewReaderKeepsItsSnapshotBesideTheUploadOfASoleWriter` shows it.

The cost is that such a commit saves the old versions of its pages for the new reader. The speed was not measured.
