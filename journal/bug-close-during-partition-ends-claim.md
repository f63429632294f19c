# A server that was cut off took its database back

Found by a model that tested takeovers, with `share=host` and `share=process`. A server with `takeover=1` lost the network, a new server opened the database, and the old one closed its failed connection.
After the partition, its next open asked for a handover, and the new server's connections failed. No data was lost.

## Cause

The close recorded a loss only if the nodes reported another owner. During a partition they report nothing, and the close ended the [claim](bug-agent-misses-lost-takeover.md) all the same. A process without an agent had no claim.

## Fix

A claim ends only at the close of a usable database whose lease is valid. A process without an agent follows the same rule.

## Cost

After a close during an outage, or of a failed database, `takeover=1` has no effect for that database until the server has opened it with that parameter and closed it again, even if no other server has owned it.

## Test

Both cases of `TestCloseDuringAPartitionKeepsTheClaim` failed before.

## A later close ends the claim

A model that tested the fix let the old server open and close the database after the partition, while the new one had no connection. That close ends the claim, and the old server's next open takes the database back. The first of those opens would have to turn the claim into a loss if another server has owned the database meanwhile. That was not tried.
