# Tests that checked less than they once did

Found by a model that read the history.

## The rule for P5

The checker timed only the last kill before an open. A contender's kill therefore restarted the limit, and was a violation beside a live owner. Pauses were never timed.
Events now name their process. The time runs from the owner's own kill, pause or close, and nothing restarts it. It omits the intervals in which another fault prevents an open.
The first version did so at every time scale, and for any contender's pause. A model that reviewed it showed that it was then weaker than the old rule, which allows nothing up to 4 s. So does this one now.
 `TestTakeoverIsTimedFromTheOwnersFault` has a valid and an invalid history for each of them.

## Restored

| Test | Restored | Result |
|---|---|---|
| `TestReaderProceedsBesideContinuousCheckpoints` | Three transactions, read while the owner commits | Passes |
| `TestRegressionShardsOfFormerOriginAreDropped` | The drain and the health check | Passes |
| `TestOverloadAddsNoCopies` | Twice the capacity | Passes |
| `TestConcurrentOperationsSurviveCrashes` | Two seeds | Passes |
| `TestScriptedFaults` | Part of `make test`, with snapshots | Passes |
| `TestTrafficPerNodeIsIndependentOfTheClusterSize` | 48 nodes | Failed, also on 0.2.0 |

The last one lost a fixed node, which no process of the smaller cluster happened to use: 0 probes per node against 6.6. It now loses a node that a process uses at each size, and gets 33.7 against 7.5.

## Left as they are

The status check lowers a checkpoint's size to that of a later one that one member has seen. A checkpoint is sent only after its batches, so the shards are truncated by then.
The traffic test sums the probes of anti-entropy over its stages, because their period is longer than a stage.
