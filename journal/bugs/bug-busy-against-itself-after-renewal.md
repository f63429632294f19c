# After a renewal, a process was busy against itself

Found by a model that tested the guards. A process had a database open, `picket cluster renew` replaced its key, and an open through a new link to the same configuration gave `SQLITE_BUSY` with the process's own ID.

Configurations share a manager if a hash of their settings and credential files is equal, and the registry kept only the hash of the first load. Before it looks a new path up, it now hashes each manager's files again.
That also covers a revocation, which changes the authority's file. The old hash stays, for copies that were made earlier. Hashing only the certificate's name would have given a manager to a configuration without a valid key.

The cost is a read of those files at the first use of each path. `TestLinkSharesADatabaseAfterARenewal` shows it.
