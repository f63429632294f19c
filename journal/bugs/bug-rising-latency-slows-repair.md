# A latency that keeps rising slows repair (open)

**Found by** a model that restored a [weakened test](bug-weakened-tests.md#before-release-030). It has been shown only in that unit test.

**How it showed.** The latency of commits rose by 1 ms each second, whatever repair did. Repair then had 0.14 of its 8 pages in progress, which is about its lowest share.

**Cause.** The [baseline](../rebuilds.md) is the median of up to 16 windows, and so about 22 s old. Repair takes any rise of a quarter since then for its own effect.

**Why it stays.** The first version used the latest pauses, and passed this test. But queues that repair had built outlasted those pauses, so it raised its share on a saturated node. Repair keeps its documented minimum.

**Attempt.** Keeping only the last two windows while the share is at its minimum gave 0.28 pages in that test, which expects more than 4: the baseline ages again as soon as the share rises. It was undone.

**Cost.** None, because nothing has changed. The bug keeps repair at an eighth of the time, with one page in progress, while the latency rises.

**Since 0.4.0** it concerns only rebalancing and drains, because missing copies have a [guaranteed rate](../guaranteed-repair-rate.md).

**Test.** `TestKnownBugRisingLatencyKeepsRebalancingSlow`.
