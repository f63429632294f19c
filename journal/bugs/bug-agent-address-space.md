# Under an address space limit, the agent refused its third worker

**Found by** a model that tested heavy use. The agent inherits `ulimit -v` from a worker. Under 8 GiB it refused the third worker, and if the last one left little, a large transaction aborted it.

**Cause.** The agent mapped all 8,192 channels of each session, 2.6 GiB, and left its heap no reserve.

**Fix.** It maps 16 channels at the start, and doubles them on demand. It refuses a mapping that would leave the heap less than 192 MiB.

**Cost.** A worker whose further connection needs a refused mapping loses its session, and so its running transactions. The heap itself can still outgrow a limit, as in any Go program.

**Test.** `TestAgentUnderAddressLimitServesFurtherWorkers`.
