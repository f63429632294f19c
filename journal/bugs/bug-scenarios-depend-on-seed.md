# Scenario tests failed with other seeds

Found by a model that ran the scenario tests with `-first-seed 930000`, and by one that ran all of them with twenty further seeds. In each case the set-up or the assertion was wrong,
and the product behaved as designed. No run showed lost data or a wrong answer.

| Tests | Cause | Change |
|---|---|---|
| Those that call `fillDisksOfCDE`, and `TestRegressionLogsAvoidGroupThatCannotCommit` | A member that has a database's lock but none of its records raises its epoch floor in an anti-entropy pass, whose phase depends on the seed. The next new database then starts with a checkpoint, which the test blocked | `blockDataCheckpoints` admits only that checkpoint |
| `TestRestartedMembersVoteWithFullDisks` | The same floor fenced a new database on one member. Its owner took a new epoch and rewrote the refused record into the reserve, so the commit succeeded | The database is created before the disks fill |
| `TestNodesSendHeartbeatsIfAllDisksAreVerySlow` | It required that all nodes are up at one instant. The last stall took 5.0 s on two nodes and 4.9 s on three, so only a minority was down, and stayed so | After each of five slow writes, a majority must be up, and all nodes if a majority was down |
| `TestCheckpointUsesSpaceThatItsCommitsHaveReserved` | The logs took 128 KiB more after the test had set the free space, which put the disk below its reserve even with the commits counted | The free space is set once the logs are idle |
| `TestRuleTrimFollowsOwnCheckpoint` | The commit "on ABC" could reach any three members, and B then had no record | D and E are blocked during that commit |
| `TestManyContendersPollRarelyAndReadTheLogsBeforeExpiry` | It counted the reads of a node's anti-entropy pass as the contender's | It counts only the contender's |

The heartbeat test fails without `areHalfOfNodesDown`, the contenders' test without the prefetch, and the checkpoint test if `checkSpaceForBatch` does not count the commits.

A model that tested the connectors found that `TestRestartedMembersVoteWithFullDisks` still failed in some runs with `-first-seed 507`: a rising epoch floor fenced a new filler database on one of the three members that its owner could reach. `fillDisksOfCDE` now creates the three databases first, on all members.
