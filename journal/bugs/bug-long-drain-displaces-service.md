# A long drain let a worker displace the supervised agent

Found by a model that tested the agent, after the [fix](bug-drain-fails-waiting-transaction.md) that lets a drain take 10 s. No release has it.
After such a drain, a worker started its own agent before the service manager's restart. The service then exited with `another agent is running` for as long as any worker ran.

## Cause

`StartDetached` counted its 10 s from its own start, so the drain used them up.

## Fix

The 10 s now start when `agent.pid` is unlocked. Adding the drain's timeouts to them was rejected, because workers would wait 20 s after a crash too.

## Cost

If no service manager restarts a foreground agent, workers wait for its drain and then 10 s. Each waiting worker holds a shared lock on `agent.pid` once, for one system call. A start of the service at that instant fails, and is repeated by its manager.

## Test

`TestLongDrainLeavesTheStartToTheService` failed before.
