# A server took a database back if no agent had recorded the loss

Found by a model that tested the clients. With `share=host` and `takeover=1`, a worker of the old server took the database from the new one in four cases:
the old agent was drained or killed before the new server's open, it was killed just after the handover, or its directory was deleted. No data was lost. Release 0.3.0 has it too.

## Cause

The agent [recorded a loss](bug-agent-forgets-lost-takeover.md) after it had happened, in a file of its directory. That needs a running agent, and the directory.

## Fix

The record now precedes the loss. A worker gets a claim before its open returns, and only a deliberate release of the lease ends that. While any worker has a claim, the server asks for no handover.
A known loss adds a second claim, which nothing ends. The files of losses, their counts and the special case of a reopen are gone.

A claim is a lock on one byte of the agent's directory and of its parent. It belongs to descriptors that the worker passes to each agent, so the kernel ends it with the worker, and a later agent can end it too.
Containers that share the directory can have different parents, and only the parent outlasts a deletion.

A flag in the worker's memory was rejected, because other workers cannot see it. So was a lock on `client.json`, which a deploy replaces.

## Cost

- A database that is in use when the agent ends counts as lost until its workers have opened it again and the lease has been released. Meanwhile `takeover=1` has no effect, and `lock_timeout=0` does not wait for the old agent's lease.
- Each worker keeps two descriptors, and the agent two for each session. The kernel searches a directory's locks linearly, when a worker first opens a database of an ownership with `takeover=1`. That was not measured.
- A user who can read the parent can lock its bytes, and so make `takeover=1` ineffective. In `/dev/shm`, that user could already occupy the directory's name.
- Deleting the parent too, or an unreadable parent, loses the claims with the directory.

## Test

All four cases of `TestIdleWorkerKeepsItsServerFromTakingADatabaseBack` failed before. `TestDeliberateReleaseAfterARestartOfTheAgentIsNoLoss` shows that a claim ends.
