# A lost log object looked like a gap

A model that fixed the backup listed this from reading. Only its marker showed that a log object had existed. If the bucket lost both, a restore gave the state before them, and `verify` passed.

Each pass already finds the end of the log after the newest point. The new manifest now stores that LSN, and a restore or `verify` fails if no run has a record below it.
The first version omitted deletions, which a model that tested it found: the last state of a deleted database had 2 of 10 rows.

The log after the newest point has no such manifest, and only the audits of a running service check it. The point that they force stores the shortened end. A bucket that has lost its last object and marker is exactly what it was before them, so no reader can tell.
A flag in each run, that its predecessor was stored, would reveal the other objects of that log. It was not implemented.

**Cost.** A restore with `--at` reads one more manifest, and `verify` the directories of the segments again. A pass that closes a gap or records a deletion now reads the directories of the log too.

**Tests.** `TestLogObjectThatIsLostWithItsMarkerIsDamage` and `TestLostLogObjectOfADeletedDatabaseIsDamage`. `TestKnownBugLostEndOfTheNewestLogLooksLikeAGap` shows the rest.
