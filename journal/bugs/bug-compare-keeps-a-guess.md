# The repair of replicas that differ needed a guess

A model that tested the upgrade from 0.3.0 found both before the release.

| How it showed | Cause | Fix |
|---|---|---|
| After all steps of the changelog, exports and restores had half of a commit | The changelog asked for `db compare` only after a drain or a disk replacement. Release 0.3.0 could copy a wrong block in every move, such as to an added node | It asks every cluster that has had snapshots or clones |
| `db compare --keep` destroyed both right copies | The manual said to keep the node that had had the shard the longest. No command shows that, and none showed the contents | `db export --replica` reads a shard from one node and stores nothing. The manual has the operator check each content before `--keep` |

## Cost

One flag, and one export for each content.

## Tests

`TestReplicasWithEqualChecksumsAreComparedAndRepaired` exports from each replica before the repair.
