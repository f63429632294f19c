# A lost log object looked like a gap

A model that fixed the backup listed this from reading. Only its marker showed that a log object had existed. If the bucket lost both, a restore gave the state before them, and `verify` passed.

Each pass already finds the end of the log after the newest point. The new manifest now stores that LSN, and a restore or `verify` fails if no run has a record below it.
The first version omitted deletions, which a model that tested it found: the last state of a deleted database had 2 of 10 rows.

The log after the newest point has no such manifest. So a service flags each run whose preceding record it has already stored, and a flagged run without that record is damage. The next point then stores that record as the end.
A listing is not atomic, so a second one confirms the absence. Flagging every accepted predecessor was rejected: a killed service would leave false damage.

A bucket that has lost its last objects and their markers is exactly what it was before them, so no reader can tell. The same holds before a run without the flag: the first of a service's process, or one whose predecessor was still being uploaded.

Only the audits of the service that has stored them notice that. The point that they forced stored the shortened end, so `verify` passed, and a restore to a time of the lost commits gave an earlier state.
An audit first waits for the uploads of the log that it expects. The service's next point now stores the end of that log, if it starts at the preceding point.
No evidence remains if that service ends first, or if another point precedes the audit.

**Cost.** A restore with `--at` reads one more manifest, and `verify` the directories of the segments again. A pass that closes a gap or records a deletion now reads the directories of the log too.
A restore with an `--at` after the newest point reads the directories of all later runs, and `verify` those of the bundles again.
After such a loss, `verify` fails until the preceding point expires, although the newest state is intact.

**Tests.** `TestLogObjectThatIsLostWithItsMarkerIsDamage`, `TestLostLogObjectAfterTheNewestPointIsDamage`, `TestLostBundleBeforeAStoredOneIsDamage`, `TestLossThatAnAuditHasFoundFailsVerifyAndRestore`, `TestNextPointStoresTheLogEndThatItsServiceKnows` and `TestLostLogObjectOfADeletedDatabaseIsDamage`. `TestKnownBugLostEndOfTheNewestLogLooksLikeAGap` shows the rest.
