# A close ended the claim of an idle connection

A model that tested the agent found it. A worker had two connections with `takeover=1`, and its agent restarted. The worker used and closed one, while the other stayed idle.
Another server then opened the database, and the first server took it back. No data was lost.

## Cause

An agent counts only the connections that it has seen. It took that close for the worker's last one, so its release ended the claim.

## Fix

The rule: a claim stays in use while any connection of its worker is open. `OpClose` now says whether a connection of another session uses the same claim, and the agent counts those of its own.
A count of all connections in the worker was rejected without a build: two concurrent closes could reach the agent in the other order, and leave the claim in use.

## Cost

Each close with `takeover=1` searches the channels of the worker's earlier sessions. If the idle connection is closed later without having been used, no agent learns of that.
It then counts as [a close without a lease](bug-close-during-partition-ends-claim.md#cost).

## Tests

`TestCloseKeepsTheClaimOfAnIdleConnection` failed before. `TestClaimIsInUseUntilTheLastClose` fails without the agent's own count.
