# A node that resumed from a memory snapshot voted without a catch-up

Found by a model that read the design. It has not been reproduced on a virtual machine. **Part of it is open.**

## Cause

A resumed process lacks the commits that it has acknowledged since the snapshot, and so does its watermark. It votes until a heartbeat reply names a later position.

## Fix

The protocol cannot tell the restore from a pause, because the process is in a state that it has really had. The hypervisor can. Linux maps its VMClock page at `/dev/vmclock0`, in which a counter changes when the guest is loaded from a snapshot.
The node compares that word before each request. After a change it refuses the request, discards its watermark and exits, so its successor catches up as after a power loss.

Without the generation counter it uses the disruption marker, which a live migration changes too. The layout was checked against the kernel's patches for `vmclock-abi.h` and one other reader of the page.

## Cost

One load from memory for each request.

## What remains

Without that device, or without permission to read it, nothing in the guest differs from a pause. The node logs a warning if the device exists and is unreadable.

## Tests

`TestResumedMachineDoesNotVote` changes an injected counter in the simulation. `TestMachineGenerationFollowsVMClockPage` maps a file with the page's layout.
`TestKnownBugResumedMachineWithoutVMClockHidesCommit` shows what remains. It pauses a process, lets a second one with the same boot ID and disk acknowledge a commit, and resumes the first.
