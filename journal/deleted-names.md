# Deleted names

## Problem

A name's LSNs never fall, so a deleted name kept its lock object on five nodes and a header on each shard replica. Catch-up, anti-entropy, repair and the audit listed them all.
`picket db delete` also probed every group.

## Options

| Option | Result |
|---|---|
| An immutable volume ID in shard keys and checksums | Not built. It changes every shard message, the file names and the checksums, and needs a migration. It would still need a floor for epochs, and a rule that tells a purged ID from a lost one |
| A floor for epochs and LSNs in each group | Chosen. A new database outranks every remnant of an old one, so the version checks of reads, batches, repair and trims stay as they are. A tombstone of 0.1.0 needs no conversion |

docs/architecture.md has the rules. These first designs were wrong. I found each by reasoning, and the first four now have a mutation in the simulation.

- **Start the log with a checkpoint at the floor.** A checkpoint has no epoch, and counts even on one member. A creator that died after one copy would later trim the commits of
  a successor that started lower. Starting at the epoch orders the creators, but one that finds an uncommitted barrier would not skip at all. So the skip is first decided as a record.
- **Drop a lock object that no catch-up source lists.** A source with an undetected old disk then deletes a live database. A denial needs a floor above the state, from half of the members.
- **Let an old owner look for a higher LSN, as before.** After a purge there is none, and it continued a log without a start.
- **Build on any tombstone.** During a purge it may be on two members only, and the others lack the records too. The next takeover found a gap.
- **One floor.** Floors spread slowly, so a replaced member could deny a database that the others had created under a lower floor. The second floor is a value that all members have had.
- **Drop an empty shard when the home group agrees.** Its peers copy it back within seconds. A node remembers the verdict for three minutes, and asks before it copies a shard that it lacks.

The search of every group finds records behind a lost move. Only an abandoned or accepted disk loses a move, so the map now records those, and other clusters skip the search.

## Measurements

Five nodes with 160 groups on one shared 32-core VM, at a load average of 60 to 90. The CLI imported and deleted 100,000 databases of 8 KiB, 5,000 at a time. One run each; figures are per node.
"Before" is `2281947`. Its command skipped the search of every group after 20,000 names, to save time. "After" also has the other changes of that day.

| | Before | After | Empty cluster |
|---|---|---|---|
| Lock objects, 200 s after the last delete | 100,000 | 0 | 0 |
| Live bytes in the commit and shard logs | 10.7 MB | 6.9 KB | 3.4 KB |
| CPU time in an idle minute | 19-20 s | 0.2 s | |
| `picket status`, which audits | 1.3 s | 0.03-0.05 s | 0.07-0.12 s |
| Restart of the cluster | 55 s | 2 s | 1 s |
| CPU time until 10 s after it | 64-66 s | 0.24-0.33 s | 0.2 s |
| Anonymous memory then | 199-232 MiB | 12-14 MiB | 10-13 MiB |
| `db delete` of 5,000 names, median | 74 s | 10 s | |
| `db import` of 5,000 files, median | 5.1 s | 7.4 s | |

Without a restart the nodes kept 44-51 MiB. A cluster of 0.1.0 with 101 deleted names had purged them 125 s after its upgrade.

## Costs

- In a group that has purged a name, a creation takes two more flushed round trips. That is probably most of the import's difference above; the load varied too.
- The floor grows by the LSNs of each purged database. Shard files hold 48 bits, and the deletion of a broken log adds 2^32, so one group allows about 65,000 of those in a row.
- If all five copies of a lock object are lost, the floors at first dropped its shards. [Such a group now keeps them, and its tombstones](purge-and-watermark-review.md#lost-lock-objects).
- A shard that is dropped loses its fence. Only the lease deadline then stops an old owner's batch, which no new database would read.

With transient databases in every seed, 800 seeds passed, with 8,634 acknowledged copies of a skip's checkpoint. None of this is model-checked.
