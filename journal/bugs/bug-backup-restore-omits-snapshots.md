# A restore omitted snapshots or databases, and succeeded

A model that tested backups, and one that ran suspicions from reading, found four cases with exit status 0:

- A deleted database got no snapshots, because they were selected for the newest time. They are now selected for the time of its last state.
- `--at` omitted a snapshot that was older than that time, but had a later point. Manifests now have the snapshot's creation time. Those of 0.3.0 do not.
- `--all --at` omitted databases that a prune had erased. A prune now records the latest erased deletion, and an earlier time fails. Storing each prune's cutoff was rejected, because it would refuse times for which nothing is missing.
- `--snapshot` skipped a label that had other content. That and `--all` now compare the content.

**Cost.** A restore with `--at` lists the erasures, and reads one more manifest for a snapshot. `--snapshot` and `--all` have the nodes read each snapshot whose label exists. Neither was measured.

**Tests.** `TestRestoreOmitsNoSnapshotSilently` and `TestRestoreToATimeOfErasedDatabasesFails`.
