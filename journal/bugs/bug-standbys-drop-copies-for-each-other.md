# Two standbys dropped the third copy for each other

A model that reviewed [the fix for deleted rows on a standby](bug-standby-keeps-deleted-rows.md) noted this from reading, and a unit test confirmed it.

## How it showed

A replica was down, and both standbys had a copy of a shard and all its hints since version 0. In one round, each dropped the hints that its copy covered, and then the copy,
because the other had listed hints from version 0. The loss of the two running replicas then lost the shard.

## Cause

A node listed consecutive hints as one range. A range from version 0 thus meant either that the database had given up its earlier content, or only that the peer could restore it.
The second is no reason to drop a copy, since the peer can rely on that copy at the same time.

## Fix

A batch from version 0 is listed by itself. If it ends above a copy's version, no checkpoint depends on that copy, whatever the peer does next.

## Cost

One more range in a list for each shard whose hints start at version 0.

## Test

`TestStandbysDoNotDropTheirCopiesForEachOthersHints`.
