# A replaced node's old process kept voting

Found by a model that tested leases and commit logs, and in part by one that tested the operator's procedures.

## How it showed

- A node was cut off from the servers and replaced under its DNS name. An owner kept its connection to the old process, which acknowledged commits. A takeover through the new process lost them.
- A paused process resumed after its replacement had died. The monitors registered it again, it voted without a catch-up, and an open lost commits.
- A second process with the same `address` was not refused, and the two registered in turn.
- The first case also allowed two owners at once: one renewed its lease on the old process, and a contender got a majority with the new one. The simulation shows that.

## Cause

Quorums were counted in node IDs. A registration raises the generations, but a process accepts a higher generation, and a certificate and an address can be those of two processes.

## Fix

1. An endpoint carries the registration from the sender's map, and the transport turns any other process's reply into a refusal. Every reply already had the boot ID. That one check covers
   commits, leases, shard batches, hints, pins, catch-up sources, repair, purges and audits. A connection to an earlier process is closed, so that the name is resolved again.
2. The monitors register a process only if its heartbeat has a map with the current registration. A registered process that is sent another registration exits without installing that map. So a process that has voted is never registered again.
3. The monitors refuse a process at the same address if they have heard the registered one since its start. A new process waits 1 s for that to show, unless its watermark proves that the registered one has ended, or that one is down.

Safety rests on the first two. The third is a matter of timing, and a wrong answer only replaces the process.

## Options and wrong guesses

| Option | Outcome |
|---|---|
| The receiver's registration in each route | Not built. It changes the wire format, and misses the listings that have no route |
| A connection for each boot ID | Not built. A client with an old map would leave an idle connection behind at each restart |
| Closing the connection at every mismatch | Not built. It would fail the request for the newer map on the same connection |
| Waiting 3 s for silence at every start | Not built. It slows each restart |

The first version failed `TestRestartOfAllMembersCopiesNoRecord`: a catch-up polled a starting member under its previous registration. The same function compared endpoints to
recognize its sources, which would have counted a restarted source twice. No other code compares the endpoints of two maps. The status reads reports from any process, and compares their boot IDs itself.

## Cost

No format or message changes. A client or node of release 0.2.0 has no such check until it is upgraded.
A node that starts without a watermark while the map calls it up registers 1 s later, as after a power loss of all machines. A peer uses a restarted node only once it has the map with that registration.
A running process exits if restored monitors have forgotten its registration, and its supervisor starts it again.

## Tests

`TestPromiseReplacedProcessAcknowledgesNoCommit`, `TestPromiseReplacedProcessRenewsNoLease`, `TestPromiseReplacedProcessNeverVotesAgain` and `TestPromiseSecondProcessAtTheSameAddressIsRefused`
in the simulation each have a mutation that removes their rule. `TestOnlyTheRegisteredProcessAcknowledges` covers the real transport.
