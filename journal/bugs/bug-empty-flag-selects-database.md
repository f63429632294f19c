# `db compare --keep NODE --snapshot ""` changed the live database

**Found by** a model that tested the operator's tools.

## How it showed

An empty `--snapshot`, as from an unset variable of a script, made `--keep` replace replicas of the live database. That cannot be undone. `--keep ""` only compared, and `db export --commit ""` made an ordinary export.

## Cause

These commands took an empty value for an absent flag.

## Fix

A flag that is given is validated. `db compare` uses the `--snapshot` flag of the other commands. The earlier refusal of an empty `--replica` had not looked for the same mistake in these flags.

## Cost

None.

## Test

`TestReplicasWithEqualChecksumsAreComparedAndRepaired`. Each of its three new assertions failed without the fix.
