# Another local user can disable `takeover=1`

Open. Found by the model that introduced [claims](bug-agent-misses-lost-takeover.md), as a cost of that fix. No release has it.
With `share=host`, a user who can read the parent of the agent's directory, `/dev/shm` by default, can lock its bytes. An open with `takeover=1` then asks for no handover, and gives `SQLITE_BUSY` while another server owns the database. No data is lost or exposed.

## Cause

A claim is a read lock on a byte of the directory and of its parent. Such a lock needs only read permission, and `F_OFD_GETLK` does not name its holder.

## What remains

No fix was attempted. Ignoring the parent would lose the claims when the directory is deleted. A `PICKET_AGENT_DIRECTORY` whose parent other users cannot read avoids the bug.

## Test

`TestKnownBugLockOnTheParentDirectoryDisablesTakeover` is expected to fail. It takes the lock as the same user, through a read-only descriptor.
