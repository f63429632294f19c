# A restart reset the backup's lag, and a hung bucket was healthy

A model that tested backups saw `lag_seconds` 0.6 after a restart, while 273 of 300 databases lacked a commit that was 20 s old. Another saw `healthy` 1 after 130 s without a response of the bucket.

A new entry of the schedule started at the time of the previous listing, which is right only for a database that this listing lacked. The lag of any other is now `+Inf` until its first pass.
The time of the newest point would be a finite bound, but reading it is most of that pass. Health knew only finished attempts, and now fails when a listing or a bundle has waited for 30 s.

**Cost.** After each start or takeover, `lag_seconds` is `+Inf` until every assigned database has had a pass, which can fire the alert. No request is added.

**Tests.** `TestLagIsUnknownUntilEachDatabaseIsCompared` and `TestServiceIsUnhealthyWhileAListingHangs`.
