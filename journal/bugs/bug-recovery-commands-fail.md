# Two recovery commands failed when they were needed

## `snapshot restore` over a lost block

Found by a model that reviewed the code. The restore reads the current content only to skip equal blocks, and returned that read's error. It now writes the whole
range if a block of it is lost. With pages below 4 KiB, the truncation read the last block too, so it now cuts at a block's start. The first version of the fix left the error set, which its test showed.

Cost: the commit has up to one copy buffer of unchanged blocks for each lost one. Test: `TestRestoreReplacesLostBlocks`.

## A replaced monitor at a second address

Found by a model that tested the operator's commands. A monitor that was admitted and never started has no name in etcd, so its successor at another address did not
replace it, and etcd refused a second such member. The leader now removes the unstarted members if the cluster has its full size and no member matches by name or address.
Removing them at every admission would let two monitors that join at once remove each other.

Cost: none. Test: `TestMonitorMovesToANewAddress`.
