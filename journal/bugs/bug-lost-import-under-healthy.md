# The test of a killed import failed now and then

Found by CI: `TestLostShardOfAKilledImportIsListed` waited two minutes for a damaged database, and the status stayed `healthy`. A loop with `-race` repeated that 6 times in fewer than 35 runs.

## Cause

The test assumed that a restart gives every member the log. A catch-up omits a record that three others hold, so the import's commit stayed on the three members that the client had chosen at random.
If those were the replicas of shard 0, which the test destroys, the commit was lost too. The other shards were then ahead of the log, which [nothing reported](bug-use-after-accepted-loss.md).
So the test had a random step, and one of its outcomes showed a real bug. The first guess, a race between the kill and the commit, was wrong: the held checkpoint follows the commit.

## Fix

The audit and `db check` report that state. The test now chooses the members that get the records, and requires the right report for both outcomes.
Without the fix, its case `commit is lost` fails as CI did.
