# One member's error was taken for the group's

Found by models that tested the stripe store, the commit logs, the operator's commands and the certificates, and by a simulation seed.

| Trigger | Result |
|---|---|
| One replica corrupt, one with an expired certificate, one paused | A checkpoint wrote a lost marker over both intact copies |
| One address reused by another node | Opens gave `SQLITE_CANTOPEN`, and a commit in an outage failed the connection for good |
| A commit that met a revocation | The connection stayed failed with the new key |
| One monitor with an expired certificate | `node drain` failed beside a leader |
| Two replicas without a reader's pin, and a bad block on the third (seed 7002679) | `database is corrupt` |

## Cause

`ShortfallError` wraps every member's error, so `errors.Is` means "any member". `IsRejected` therefore ended the retries for one rejection.
`isCorruptEverywhere` meant only "some member said corrupt, and no timeout has passed".

## Fix

- A shortfall wraps a rejection or a full disk only if such members alone prevent the quorum. That corrects every caller at once, the result codes included.
  `AwaitSuccesses` waits for the responses that decide this, or one dead member that answers first would turn a wrong certificate into a timeout.
- `ReadFromAny` returns `ErrNoCopy` only if every holder has answered with a corrupt or missing copy. The lost marker and `ErrCorrupt` need that error.
- A failed commit suspends the lease for every cause but a conflict, which proves a clone of the owner even from one member.
- The map is called untrusted only if most seeds are, and a command only if all monitors are.

The other uses of `errors.Is` on a shortfall were read. They only choose the next attempt (`StatusLeaseHeld`, `StatusStaleEpoch`, `StatusNotReady`,
`StatusStaleGeneration`, a catch-up's `StatusCorrupt`), for which "any member" is right.

A first test for the seed was a scenario with restarted replicas. It passed without the fix, because the reader pinned the shard again, so it became a unit test.
The seed itself passes on 0.2.0 with only the change to `ErrNoCopy`, and logs the same failure as a lost pin. Later changes give it another history.

## Cost

A process with an untrusted certificate waits for the timeout if half of its seeds are down.

## Tests

`rejection_test.go` in the simulation, `TestShortfallWrapsOnlyDecisiveCauses`, `TestOneCorruptCopyBesideLostPinsIsNoCorruption`, `TestCommandReachesLeaderBesideUntrustedMonitor`.
