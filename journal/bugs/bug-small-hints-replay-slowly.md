# Small hints replayed below the minimum rate

Models that tested storage and failure domains saw a returning node fall behind beside commits on a slow disk.

## Cause

Repair keeps 4 MiB/s by limiting the pause after a page to that page's time at this rate. Every page counted as at least 256 KiB, so hints of any size could be held to 16 per second.

## Fix

A page counts with its own size. Only one without bytes still counts as 256 KiB.

## Cost

Small hints, and the verification of small shards, can now take more of a busy disk than their share, up to 4 MiB/s. The effect on commits was not measured.

## Test

`TestSmallHintsReplayAtTheMinimumRate`.
