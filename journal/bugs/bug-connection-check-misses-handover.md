# A connection's check passed after its database was handed over

**Found by** CI, in which `TestDjangoRecoversFromAHandoverToADrainingServer` failed once with a 500.

## How it showed

A second process took the database with `takeover=1`, committed and closed it. Django's next request ran `PRAGMA picket_check_connection`, got `ok`, and then failed its `INSERT` with "the database was handed over". Go's pool kept such a connection too.

## Cause

After its release, the owner looks for its successor every 20 ms, and only then records the failure. The check read that record without waiting, whereas a transaction waits for the attempt to end.

Wrong guess: that the reopened connection had joined the failed ownership, because the log had three errors.

## Fix

Whatever reports a database as usable first waits for a running handover attempt. The check now calls `checkHandover`, as a transaction does. An attempt raises the process's failure count before the release, so that the Go driver runs the check.

`TestConnectionCheckFailsOnceTheSuccessorHasOpened` refuses the owner's requests until the successor has committed. Both of its cases failed without the fix.

## Cost

During an attempt the check waits for its outcome: typically one poll, and 4 s if the requester has died. Each pooled connection of a Go process runs one more check after an attempt.
