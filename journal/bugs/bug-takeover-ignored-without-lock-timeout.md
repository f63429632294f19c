# `takeover=1` had no effect with `lock_timeout=0`

A model that tested the clients combined the recipes for routing and for rolling deploys in one URI. Every open gave `SQLITE_BUSY`, and the owner was never asked.

The open reached its deadline before it sent the request. A handover needs several round trips, so an open that requests one now takes `lock_timeout=0` as the default timeout.
Once the process has lost the database it requests none, and the open fails after one round trip, as routing needs. Refusing the combination was rejected, because the manual recommends both parameters.

Such an open can now wait for the lease plus 10 s. `TestTakeoverWithZeroLockTimeoutRequestsHandover` fails without the fix.
