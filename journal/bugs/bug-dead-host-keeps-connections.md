# A dead app server's connections refused its successors

**Found by** a model that read the fix for [the shares of connections](bug-connections-end-nodes.md).

**Cause.** A server noticed a host that had died without closing its connections only by TCP's probes, after 5 minutes. Until then they counted for the certificate's share.

**Fix.** A refusal makes the server send an empty frame on every client's connection, and close those that have acknowledged nothing 5 s later. The kernel of a paused process still acknowledges.
Shorter TCP probes were rejected, because they are most of an idle cluster's packets.

**Cost.** While a server refuses connections, one packet for each connection every 5 s. A successor can still be refused for those 5 s.

**Test.** `TestConnectionsOfDeadHostGiveWayToSuccessors`.
