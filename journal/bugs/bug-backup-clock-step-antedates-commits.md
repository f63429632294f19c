# A forward step of a service's clock antedated commits

A model that fixed the backup found this by reading. A client derives an upper bound of the service's clock from the last reply, and the service took the difference from its own clock as the request's delay.
After a forward step of up to a minute, the next request's commits were early by that step, so `--at` could return a later commit.

Replies now carry the clock without its steps since the start of the service, and the delay is measured on that clock. It has no cost.

**Test.** `TestStepOfTheServiceClockAntedatesNoRecord`, which passes both clocks as arguments. No test steps a real clock.
