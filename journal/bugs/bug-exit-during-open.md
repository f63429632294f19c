# An exit during an open hung or kept the lease, and a lack of descriptors aborted the host

Found by a model that tested the extension's hosts. No commit was lost.

| Case | Cause | Fix |
|---|---|---|
| `exit` from a signal handler during the first open hung, in 7 of 80 runs. Release 0.2.0 did not | The destructor called into the runtime, whose start holds a mutex in the interrupted thread | The destructor does nothing until the start has ended. No database can be open before that |
| An exit beside an open kept the lease, in 84 of 196 runs | The exit skipped opens in flight, and admitted new ones | It refuses new opens, and waits up to 2 s for the others |
| A first open with 1 to 4 free descriptors aborted the host | The runtime cannot fail to create its epoll instance, and only the queue's eventfd was checked | The start needs six more free descriptors |

Canceling an open in flight was rejected, because its grants could arrive after their release.
Two tests passed without their fix at first. Timers rarely hit the start, so the host now raises the signal from the start's `sigaction`. And the runtime raises a low soft limit on descriptors, so the test lowers the hard one.

A model that tested the fix showed that it also refused the open of a library whose destructor runs after the extension's, which 0.2.0 allowed. The thread that runs the exit may now open a database, because the process cannot end during that open.
As in 0.2.0, the lease outlasts the exit unless the destructor closes its connection.

## Cost

An exit takes 2 s longer while an open waits for another owner or for the cluster.

## What remains

The Go runtime aborts if it cannot create a thread. The first open therefore creates and ends 16 threads, and fails if it cannot (`TestThreadLimitFailsTheFirstOpen`). That does not cover a limit that is reached later.
The runtime creates threads on demand, one for each blocked system call, so no reserve would suffice, and one in each worker would itself use up a shared limit. It has handed a processor to the new thread before the call, so waiting for a free one would hang the host.
`TestKnownBugThreadLimitAbortsTheHost` shows it. Another thread of the host can also take the descriptors between the check and the start.
If it leaves three or four, the host aborts (`TestKnownBugLossOfDescriptorsInFirstOpenAbortsTheHost`).

## Tests

`TestCHostExitsDuringOpen`, `TestLaterDestructorOpensADatabase`, and `start_with_few_descriptors` in `TestHostAtItsLimits`.
