# A server took a database back if no agent had recorded the loss

Found by a model that tested the clients. With `share=host` and `takeover=1`, a worker of the old server took the database from the new one in four cases:
the old agent was drained or killed before the new server's open, it was killed just after the handover, or its directory was deleted. No data was lost. Release 0.3.0 has it too.

## Cause

The agent [recorded a loss](bug-agent-forgets-lost-takeover.md) after it had happened, in a file of its directory. That needs a running agent, and the directory.

## Fix

The record now precedes the loss. A worker gets a claim before its open returns, and only a deliberate release of the lease ends that. While any worker has a claim, the server asks for no handover.
The files of losses, their counts and the special case of a reopen are gone.

A claim was at first a lock on one byte of the agent's directory and of its parent. That was [unsafe](bug-foreign-lock-disables-takeover.md) and [slow](bug-claims-delay-worker-exit.md), and a file for each worker has replaced it.

A flag in the worker's memory was rejected, because other workers cannot see it. So was a lock on `client.json`, which a deploy replaces.

## Cost

A database that is in use when the agent ends [counts as lost](bug-close-during-partition-ends-claim.md#cost) if another server opens it next. Each worker keeps one descriptor, and the agent one for each worker.

## Test

All four cases of `TestIdleWorkerKeepsItsServerFromTakingADatabaseBack` failed before. `TestDeliberateReleaseAfterARestartOfTheAgentIsNoLoss` shows that a claim ends.
