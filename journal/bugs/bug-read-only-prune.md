# A prune with a read-only certificate expired nothing

A model that tested the operator's procedures found it before the release. Release 0.3.0 does not have it.

With a read-only certificate, `backup prune` of a `file://` backup deleted nothing and failed with advice about the nodes' clocks. `backup create` skipped its comparison with those clocks.

## Cause

The [check of the clock](bug-backup-wrong-clock.md) reads the nodes' time from the reply to `ListBackupServices`, which the nodes denied to a read-only peer. A denial counted as a node without a clock.

## Fix

The nodes now answer such a peer with their time and an empty list of services.

## Cost

None.

## Tests

`TestReadOnlyCertificateExpiresRestorePoints`, and `TestBackupServicesExpireAndStayWithinTheirTenant` for the empty list.
