# The test of a fourth node failed in half of its runs

**Found by** CI, in which `TestKnownBugFourthNodeStopsCommitsBesideStoppedOne` failed after it had passed two full runs.

## How it showed

The commit that must fail gave "the outcome of the commit is unknown" instead of "cluster is unavailable", in 211 of 400 runs with the race detector.

## Cause

The test was wrong, not the product. It committed 2 s after the fourth node had joined, and its lease is also 2 s. Within the owner's last term, the record goes to two of the three required nodes, so its outcome is unknown. After that term, nothing is sent. The goroutine schedule decided which came first, and a scenario does not seed it.

Nobody had repeated the new test, on the wrong assumption that simulated time makes a scenario deterministic.

## Fix

The test also waits for one lease, and expects the same error as before. It then passed 600 of 600 runs. `TestPromiseGroupThatGrowsToFourNeedsThreeCopies` covers a commit within the term.

## Cost

None.
