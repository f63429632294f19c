# A monitor on an empty directory exited once

Found by a model that ran [the fault check](../fault-check.md#the-check-of-release-030s-features-together), in one of five replacements.

## Cause

After the admission, etcd compares the members with the list of the first peer that answers. A follower may not have applied the admission yet, and the start failed with `member count is unequal`.

## Fix

That error, and a failure to fetch the list, leave the directory without data. The monitor asks for the admission again, which adds no second member, and repeats the start.

## Tests

`TestNewMonitorJoinsAfterUnequalMemberLists` was expected to fail. `TestJoiningMonitorRepeatsItsAdmission` has a leader whose peers do not answer.

The fix has no known cost.
