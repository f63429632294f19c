# `healthy` in groups that survived no restart

A model that tested the core found this regression of [the copy rule](bug-copies-in-one-failure-domain.md).

## How it showed

A cluster of three nodes had a fourth that could take no group, because its disk was nearly full or it was stopped. The status was `healthy`, and every commit failed while one of the three restarted.

## Cause

With four active nodes a commit needs three disks. The status looked only at the members of each group, and all three were up.

## Fix

A group of three that may not commit on two copies is `degraded`, and a warning says what to do.

## Cost

The status is also `degraded` for the moment between the registration of a fourth node and its first groups.

## Test

`TestEvaluate`, with a fourth node that is no member.
