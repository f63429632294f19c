# No lag covers the share of a stopped backup service

This bug is open. Seed 910045 of `TestClaimsHoldOnAFaultyBucket` found it, in about 1 of 24 runs. Both running services had a small `lag_seconds`, their `assigned_databases` added up to all five names, and the backup lacked a snapshot.

**Cause.** Each service computes its share from the leases in its own latest listing, and its lag covers only that share. Member 0 had been killed, and its lease was still live.
Member 1 had listed members 0 and 1, and had four names. Member 2 had listed all three, and had one of those four. The snapshot belonged to member 0, whose passes had failed.
So each lag was true of its own share, but no metric showed that a name was in neither.

**Why it is open.** A live lease says nothing about its holder's lag, so a service can bound another's share only in one of these ways. They were considered, and none was built.

- The members exchange their lags and listings. That needs a new message or object, which release 0.3.0 does not send, so each lag would be `+Inf` during an upgrade. It also adds a round to the normal lag.
- Each member compares all databases with the bucket. That multiplies the reads by the number of services, which are meant to divide them.
- A member reports `+Inf` once a peer stops renewing its lease. That only shortens the interval, because the peer can have been far behind when it was killed.

**The checker** took a complete sum for complete coverage. It still requires that sum. With two services, it now takes no claim from the lag for a name whose highest-ranked member is a stopped service that a listing since the claimed time can have shown.
The claims of `create`, `list` and `verify` for that name, and those of the lag for all other names, are checked as before.

**Cost.** None; the service is unchanged.

**Tests.** `TestKnownBugLagOmitsTheShareOfAKilledService`, and `TestMemberTrackerExemptsOnlyTheShareOfAStoppedService` with the members of the failed run.
