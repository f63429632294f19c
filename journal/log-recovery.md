# Log format and recovery

## Problem

After a restart the log has to tell three things apart: a torn last write (normal), the old contents of a recycled file
(must never replay), and lost durable entries (the node must stop counting as a merge source). It must do so without
file system metadata on the commit path.

## Options

**Numbered files with a header and a seal**, as in most logs. Recycling needs a rename and a directory sync, a missing
first or last file is hard to notice, and an entry cannot be larger than a segment, which conflicts with the 16 KiB
segments that tests and the simulation use. Rejected on paper.

**One byte stream and a manifest** (chosen). Position divided by segment size gives the segment, and a manifest lists the
file of each. Recycling is a background write of the manifest; a test asserts that the steady state creates no file and
syncs no directory. Entries span segments, and a sequence number is simply a position. The manifest has two copies that
are both written before a revision takes effect. Alternating between them would be cheaper, but a corrupt newer copy
would then silently select an obsolete file list.

## Rules

| Rule | Without it |
|---|---|
| * Each open starts a run, whose number is in every checksum, and records where the previous run ended | A new entry ends where an intact entry of a torn batch starts, and that entry comes back |
| * Only the first entry of a batch proves that a gap before it is damage | A torn write whose later sectors survive is reported as damage |
| * Open syncs what it has replayed | A killed process leaves a batch in the cache, the node acts on it, and a power loss removes it |
| * Open syncs the newest manifest copy, and overwrites it last | Two interrupted saves tear both copies |
| * A release waits until all earlier appends are durable | The original is gone, and its copy was not written |
| The damage flag stays in the manifest until the owner has reacted and the damaged segments are released | A second crash hides the damage |
| * Chunks are freed only when the checkpoint is durable in the other log | The checkpoint is lost and so are the chunks |
| * Chunks carry the identifier of their database | `DropGroup`, then the same name again, revives them |

For each row marked *, removing the code makes a test fail. The manifest row at first did not: a manifest of one sector
cannot tear, so it got a test with a large one.

Compaction reorders entries, so replay must not depend on their order. A lock object is always written whole and the last
one wins. For a record the highest epoch wins, and a checkpoint trims it whether it comes earlier or later. A copy is made
under the database's lock and only of a live entry, so it never follows its own tombstone.

## A bug that the crash tests missed

The simulation panicked in 7% of its seeds. A segment whose entries had all been freed before their flush was released,
and the flush then had no file. The crash tests flushed after every few entries, so no segment ever died that early.

## Limits

- Corruption of the last batch before a crash looks like a torn write. A clean close records the exact end. Otherwise
  the merge covers it, as it does an old copy of the disk.
- Damage costs the rest of its batch, because replay resumes at the next batch.
- If both manifest copies are lost, the log restarts empty and damaged.
