# The status permitted no restart beside clients of 0.3.0

A model that tested the rolling upgrade found it before the release.

With racks of three, one and one nodes, the status stayed `degraded` from the upgrade of the leading monitor on, so the manual allowed no further restart.

## Cause

A client of 0.3.0 commits on the three fastest members, whatever their racks. The new audit counts three copies in one zone, rack or host as too few. Repair adds a copy, but new commits keep arriving.

## Fix

The health stays `degraded`, because the loss of that rack would lose commits. The restart of one node leaves two copies, as in a healthy cluster.
So the audit reports such logs separately. If nothing else is wrong, the status names the cause and says that another node may restart.

## Cost

A finding has one more field in `picket/5`. The `picket status` of 0.3.0 cannot show it, so the upgrade needs the new one from the first restart on.

## Tests

`TestCopiesInOneRackAreDistinguishedFromMissingCopies` and `TestEvaluate`.
