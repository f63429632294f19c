# Journal

Each page records one decision or bug: the problem, the options, the measurements and the wrong guesses. A page describes the code of its time, and [the manual](../docs/architecture.md) describes the present.

## Decisions and measurements

- [Waiting for an absent node](absent-nodes.md)
- [Two replicas fail at once](two-failed-replicas.md)
- [Access control](access-control.md)
- [What a hook in the host may do](host-hooks.md)
- [The agent's transport](agent-transport.md)
- [Assumptions about SQLite, the kernel and etcd](assumptions.md)
- [Block passes: how to find the changes, and how to lay out the bucket](backup.md)
- [The backup's log: how owners find the service, and how a restore stays exact](log-backup.md)
- [Baseline](baseline.md)
- [Where the time goes](where-the-time-goes.md)
- [The disk cache, run-ahead and rebuilds on 42 machines](separate-machines-0.4.md)
- [One tool for every load shape](benchmark-shapes.md)
- [Checkpoint interval against takeover time](checkpoint-interval.md)
- [The client's cache, read-ahead and memory budget](client-cache.md)
- [The client's work in a commit](client-commit-path.md)
- [The disk cache](disk-cache.md)
- [Proving a position, and finding the changes since](positions.md)
- [A budget for speculative reads](speculative-reads.md)
- [The client on data far larger than its cache](client-miss-path.md)
- [Fewer round trips for cold reads](client-reads.md)
- [The structure of the client](client-structure.md)
- [Cloned owners and stopped clocks](cloned-owners.md)
- [Four questions for separate machines](cluster-questions.md)
- [Tests against real processes](cluster-tests.md)
- [Commit latency and CPU](commit-latency.md)
- [Cache misses of a commit in the client](commit-prefetch.md)
- [Commit protocol](commit-protocol.md)
- [Frames, and what they leave of a commit's cost](commit-stream.md)
- [Contradictions between the documents](contradictions.md)
- [What the fixes of release 0.3.1 cost](cost-of-the-0.3.1-fixes.md)
- [Copies in deltas](copy-operation.md)
- [What history positions and the new VFS cost](cost-of-histories-and-engine.md)
- [What the fixes of release 0.2.1 cost on the commit and read paths](cost-of-the-fixes.md)
- [Deleted names](deleted-names.md)
- [Byte-range deltas, whole blocks and compression](delta-encoding.md)
- [Deployment from the manual](deployment.md)
- [The Go driver uses no private field of mattn/go-sqlite3](driver-without-reflection.md)
- [Erasing deleted rows](erasure.md)
- [An event loop for the extension](event-loop.md)
- [A commit that completes in a callback](commit-callbacks.md)
- [Moving, evicting and suspending a database](eviction.md)
- [The fault check on real processes](fault-check.md)
- [Leases and fencing](fencing.md)
- [Ten minutes of load and faults on the quarter](fleet-plans.md)
- [The fleet at 2 million commits/s](fleet-run.md)
- [Bottlenecks at fleet scale](fleet-scale.md)
- [A Go runtime for a forked child](fork.md)
- [A restart of all nodes](full-restart.md)
- [The Go scheduler under SQLite's threads](go-scheduler.md)
- [Choosing a process's group](group-selection.md)
- [Handing calls to Go](handoff.md)
- [Handing a database over](handover.md)
- [Proving `healthy` and `drained`](health-audit.md)
- [Each history has a name](history-positions.md)
- [The Go runtime inside another program](host-process.md)
- [The host's signals and address space](host-signals.md)
- [Hosts as failure domains](hosts.md)
- [Import: a consistent snapshot of a file that must not change](import.md)
- [Transactions larger than a record](large-transactions.md)
- [Load: importing straight into the shards](load.md)
- [The lock queue](lock-queue.md)
- [Group commit](group-commit.md)
- [Log format and recovery](log-recovery.md)
- [Log compaction and the full disk](log-space.md)
- [An extensible cluster map](map-format.md)
- [One rule for the catch-ups of a member change](member-changes.md)
- [Restarts and member changes](merge.md)
- [The time of a restart, and a missing mount](restart-time.md)
- [The monitors](monitors.md)
- [What the model of the movable log left out](movable-log-review.md)
- [A log that can leave its home group](movable-log.md)
- [The structure of the storage node](node-structure.md)
- [Disks that go back in time](old-disks.md)
- [Opens and imports that reported success for data that went elsewhere](open-destination.md)
- [Making overload end](overload.md)
- [Limits and runaway tenants](tenant-limits.md)
- [Placement and member changes](placement.md)
- [A private WAL index for each connection](private-wal-index.md)
- [Review of the purge, the erasure and the watermark](purge-and-watermark-review.md)
- [Read-ahead along trees and joins](read-ahead.md)
- [Run-ahead on a private SQLite](run-ahead.md)
- [Readers without a lease](readers.md)
- [Reopening a connection](reopen.md)
- [Rebuilds on all nodes, at a rate from feedback](rebuilds.md)
- [One recovery in place of accepted losses](recovery.md)
- [A data directory that later releases must open](release-fixture.md)
- [The rates of repair and scrubbing](repair-rates.md)
- [A guaranteed rate for missing copies](guaranteed-repair-rate.md)
- [Seeds with restores and recoveries](restore-seeds.md)
- [Nodes that return, and copies of busy shards](returning-nodes.md)
- [The space of a large rewrite](rewrite-space.md)
- [A commit's path through a node](node-commit-path.md)
- [The slowest 1% of commits](commit-tail.md)
- [A node's read path](node-read-path.md)
- [When to add a read poller](read-pollers.md)
- [The large shape after the new read path, folds and cache](large-shape-progress.md)
- [Figures of earlier releases](earlier-figures.md), including the peers
- [Run files](run-files.md)
- [Scattered reads and hot pages](scattered-reads.md)
- [Shard repair](shard-repair.md)
- [Shard storage: append and fold](shard-storage.md)
- [Seeded simulation](simulation.md)
- [Temporary files: a checksum for every block](spill-files.md)
- [SQLite's call order, and commits with attached databases](sqlite-call-order.md)
- [The commit point in the rollback modes](sqlite-commit-point.md)
- [WAL mode](sqlite-wal.md)
- [The storage engine of a node](storage-engine.md)
- [A review of the stripe store, copies, hints and forks](stripe-review.md)
- [The load of many takeovers](takeover-load.md)
- [The third copy of a checkpoint](third-copy.md)
- [Finding a slow tenant](top.md)
- [Transport: threads and system calls on the commit path](transport.md)
- [Continuing after a commit with an unknown outcome](unknown-outcome.md)
- [Pins, snapshots and clones](versions.md)
- [A third member that restarts](watermark.md)
- [The write buffer, and the Large shapes end to end](write-buffer.md)
- [The cost of compaction](compaction-cost.md)
- [Zones](zones.md)

## Bugs

- [Groups still wait after separate `abandon` commands](bugs/bug-abandon-commands-do-not-add-up.md)
- [A commit was read as absent, and appeared later](bugs/bug-abandoned-commit-appears-later.md)
- [After a restore, an abandoned node freezes the map instead of exiting](bugs/bug-abandoned-node-freezes-map.md)
- [A Go open took a database after its context had ended](bugs/bug-abandoned-open-takes-database.md)
- [A short outage ended a Go program with `thread exhaustion`](bugs/bug-abandoned-opens-exhaust-threads.md)
- [Under an address space limit, the agent refused its third worker](bugs/bug-agent-address-space.md)
- [Calls beside a stopped or restarted agent outlasted their timeouts](bugs/bug-agent-calls-exceed-timeouts.md)
- [The agent took a lost database back, or ignored `takeover=1`](bugs/bug-agent-forgets-lost-takeover.md)
- [A worker got the access of another certificate](bugs/bug-agent-lends-credentials.md)
- [A server took a database back if no agent had recorded the loss](bugs/bug-agent-misses-lost-takeover.md)
- [Connections failed around a restart of the agent, although no other server had the database](bugs/bug-agent-restart-fails-connections.md)
- [ATTACH through a wrapping VFS found an in-memory database](bugs/bug-attach-finds-memory-database.md)
- [The wrong disk was given up or admitted after a loss](bugs/bug-awaited-disk-after-a-loss.md)
- [`backup create` advised the deletion of an intact series](bugs/bug-backup-advises-deletion.md)
- [A forward step of a service's clock antedated commits](bugs/bug-backup-clock-step-antedates-commits.md)
- [`backup create` reported "unchanged" after an undo](bugs/bug-backup-create-misses-undo.md)
- [A restore added the snapshot of an earlier database](bugs/bug-backup-deleted-snapshot-returns.md)
- [The erasure of one database's snapshot failed the restores of others](bugs/bug-backup-erasure-fails-other-restores.md)
- [A deleted database stayed in the backup beyond the retention](bugs/bug-backup-erasure-is-late.md)
- [A short page of a listing hid databases](bugs/bug-short-listing-hides-databases.md)
- [A full backup storage stopped prunes](bugs/bug-backup-full-storage-stops-prune.md)
- [The backup reported a loss for a database that was only opened](bugs/bug-backup-false-loss-notice.md)
- [The backup followed a discarded commit](bugs/bug-backup-follows-discarded-commit.md)
- [A key rotation, or a restart beside another backup, left a gap in the log](bugs/bug-backup-gap-after-key-rotation.md)
- [A killed backup service left a gap in each busy database](bugs/bug-backup-gap-after-kill.md)
- [The gap after a large transaction stayed open for minutes](bugs/bug-backup-gap-after-large-transaction.md)
- [A restart of the backup service left a gap in the log](bugs/bug-backup-gap-at-restart.md)
- [A gap in the backup stayed open far beyond its delay](bugs/bug-backup-gap-stays-open.md)
- [A backup service stopped after its servers were replaced](bugs/bug-backup-keeps-old-addresses.md)
- [A restart reset the backup's lag, and a hung bucket was healthy](bugs/bug-backup-lag-after-restart.md)
- [No lag covers the share of a stopped backup service](bugs/bug-backup-lag-omits-stopped-share.md)
- [The backup's log lacked every transaction in chunks](bugs/bug-backup-log-lacks-chunks.md)
- [A prune deleted commits that the cluster had lost](bugs/bug-backup-lost-commits-are-pruned.md)
- [A lost log object looked like a gap](bugs/bug-backup-lost-log-object.md)
- [The backup missed a loss of commits](bugs/bug-backup-misses-loss.md)
- [One lost reply or unreadable object blocked restores and passes](bugs/bug-backup-one-fault-blocks-restores.md)
- [Commits had late times after a partition from the backup service](bugs/bug-backup-partition-delays-times.md)
- [A prune deleted data that restores needed](bugs/bug-backup-prune-deletes-needed-data.md)
- [The repair of a damaged database dropped its snapshots](bugs/bug-backup-repair-drops-snapshots.md)
- [Resent records had late times, and the list showed no gap](bugs/bug-backup-resent-records-are-late.md)
- [A restore omitted snapshots or databases, and succeeded](bugs/bug-backup-restore-omits-snapshots.md)
- [A restore succeeded with an older or a foreign state](bugs/bug-backup-restores-wrong-state.md)
- [A revived snapshot replaced earlier states of its label](bugs/bug-backup-revived-snapshot.md)
- [A revoked backup service received commits for 9 s](bugs/bug-backup-revoked-service.md)
- [A service never recorded the second deletion of a name](bugs/bug-backup-second-deletion.md)
- [A deleted database regained a snapshot that was deleted before its last commit](bugs/bug-backup-snapshot-deletion-is-late.md)
- [A backup service panicked if it started during an outage](bugs/bug-backup-service-panics-without-map.md)
- [The backup stopped while its metrics stayed good](bugs/bug-backup-stops-with-good-metrics.md)
- [The backup service ignored a repaired database for minutes](bugs/bug-backup-waits-after-repair.md)
- [A damaged download made a writer delete the only restore point](bugs/bug-backup-writer-deletes-its-manifest.md)
- [A wrong clock expired restore points](bugs/bug-backup-wrong-clock.md)
- [A prune with a read-only certificate expired nothing](bugs/bug-read-only-prune.md)
- [One bad sector kept deleted rows in a node's log](bugs/bug-bad-sector-blocks-erasure.md)
- [One bad sector kept a node from starting](bugs/bug-bad-sector-prevents-start.md)
- [One bad sector in a table page filled a node's disk](bugs/bug-bad-table-sector-fills-disk.md)
- [The benchmark could not verify a pool after an outage](bugs/bug-benchmark-cannot-verify-pools.md)
- [A new member took a restarted node for one that had never voted](bugs/bug-blank-answer-of-later-process.md)
- [The benchmark's verification failed correct pools](bugs/bug-benchmark-fails-correct-pools.md)
- [Chosen rows made a block unreadable after a crash](bugs/bug-block-of-uncertain-version.md)
- [After one SQLITE_BUSY, later writes succeeded and were never stored](bugs/bug-blocked-write-defers-commits.md)
- [A broken commit log gave the code of a missing database](bugs/bug-broken-log-reported-as-missing.md)
- [An import committed beyond a new size limit](bugs/bug-bulk-load-ignores-new-limit.md)
- [After a restore of all servers, another import was taken for the lost one](bugs/bug-bulk-load-position-omits-content.md)
- [After a renewal, a process was busy against itself](bugs/bug-busy-against-itself-after-renewal.md)
- [SQLITE_BUSY came before busy_timeout had ended](bugs/bug-busy-error-precedes-timeout.md)
- [A catch-up can discard the last intact copy of a block (open)](bugs/bug-catch-up-discards-intact-block.md)
- [`db check` listed a database that repair was restoring](bugs/bug-check-ignores-hints.md)
- [`db check` listed a conflicting commit that had failed](bugs/bug-check-lists-failed-commit.md)
- [`db check` listed a name that was being cloned again](bugs/bug-check-lists-recreated-clone.md)
- [`db check` needed a node that was abandoned](bugs/bug-check-needs-abandoned-node.md)
- [`db check` listed nothing for a block that every replica had lost](bugs/bug-check-omits-bad-blocks.md)
- [Chosen rows hid a lost write](bugs/bug-chosen-rows-hide-damage.md)
- [Reads after a large commit exceeded the memory budget](bugs/bug-chunk-reads-exceed-memory.md)
- [Claims delayed a worker's exit by up to 10 s](bugs/bug-claims-delay-worker-exit.md)
- [A forged batch could expose a relative's blocks to a clone](bugs/bug-clone-reads-blocks-of-relative.md)
- [A snapshot or clone beside a stopped replica had two copies](bugs/bug-clone-with-two-copies.md)
- [A lost disk hides the commit of a cloned owner](bugs/bug-cloned-owner-and-lost-disk.md)
- [Both copies of a cloned owner got success for an equal commit](bugs/bug-clones-commit-equal-change.md)
- [A server that was cut off took its database back](bugs/bug-close-during-partition-ends-claim.md)
- [A close ended the claim of an idle connection](bugs/bug-close-ends-claim-of-idle-connection.md)
- [A host that closed its descriptors after the load hung](bugs/bug-closed-descriptors-after-load.md)
- [The first open hung without stdin, stdout or stderr](bugs/bug-closed-standard-stream-hangs.md)
- [Commits failed until a whole shard was copied](bugs/bug-commits-wait-for-shard-copy.md)
- [db compare gave up too early](bugs/bug-compare-gives-up.md)
- [The repair of replicas that differ needed a guess](bugs/bug-compare-keeps-a-guess.md)
- [Concurrent `cluster add-node` commands wrote the same node](bugs/bug-concurrent-commands-share-node-id.md)
- [A conflicting node stops new clients that know only the monitors (open)](bugs/bug-conflict-stops-new-clients.md)
- [A connection's check passed after its database was handed over](bugs/bug-connection-check-misses-handover.md)
- [One certificate's connections made nodes exit](bugs/bug-connections-end-nodes.md)
- [Connectors reported success without a stored commit](bugs/bug-connectors-drop-failed-commit.md)
- [Python, Node.js 22 and the shell still hid failed commits](bugs/bug-connectors-still-hide-failed-commits.md)
- [A renewal in a container needed a worker's restart](bugs/bug-container-renewal-needs-restart.md)
- [A VFS that copied a journal's name crashed the host](bugs/bug-copied-journal-name-crashes.md)
- [Copies were counted without their failure domains](bugs/bug-copies-in-one-failure-domain.md)
- [The copy of a shrinking shard was incomplete](bugs/bug-copy-of-shrinking-shard-incomplete.md)
- [One corrupt byte passed as the mark of an erased entry](bugs/bug-corrupt-byte-passes-as-erasure.md)
- [A creation after a loss reused LSNs without the full search](bugs/bug-creation-after-loss-reuses-lsns.md)
- [A database that was created after a lost delete lost all its commits](bugs/bug-creation-below-lost-delete.md)
- [better-sqlite3 13 and PHP's `fetchAll()` returned the row of a failed commit](bugs/bug-current-connectors-drop-errors.md)
- [A PRAGMA showed the header of a failed commit](bugs/bug-cursor-keeps-failed-header.md)
- [A recovery listed no damage for a database that had lost content](bugs/bug-damage-list-omits-content.md)
- [`db check` omitted a damaged database that had shrunk](bugs/bug-check-omits-shrunk-database.md)
- [One damaged entry in all three shard logs makes the shard unreadable](bugs/bug-damaged-log-entry-hides-shard.md)
- [One flipped bit in a monitor's store stopped the cluster](bugs/bug-damaged-monitor-stops-cluster.md)
- [A dead app server's connections refused its successors](bugs/bug-dead-host-keeps-connections.md)
- [A plain open evicted a live owner after a requester had died](bugs/bug-dead-requester-frees-lease.md)
- [A debug build of SQLite aborted at a failed commit](bugs/bug-debug-build-aborts.md)
- [A commit that waited for its write rate stopped every database of the server](bugs/bug-delayed-commit-blocks-agent.md)
- [A delete failed beside a snapshot whose log was lost](bugs/bug-delete-refuses-damaged-snapshot.md)
- [A deleted clone's own rows stayed in the files of its source](bugs/bug-deleted-clone-stays-in-relatives.md)
- [A deleted database's rows stayed on the nodes if its name was used again](bugs/bug-deleted-rows-stay-after-name-reuse.md)
- [After a restore of the servers, a database was reported as missing](bugs/bug-description-merges-histories.md)
- [A shortage of descriptors ended a node](bugs/bug-descriptor-shortage-ends-node.md)
- [Retries at a size limit filled the disks](bugs/bug-discarded-chunks.md)
- [A disk from before an accepted loss replaced new commits](bugs/bug-disk-from-before-a-loss-returns.md)
- [A rolling deploy left the new Django server failing every write](bugs/bug-django-keeps-failed-connections.md)
- [Without -bail, .sha3sum printed a wrong hash](bugs/bug-dot-command-prints-wrong-output.md)
- [A drain alternated between two nearly full nodes](bugs/bug-drain-alternates-between-full-nodes.md)
- [An unfinished drain disabled the search for lost commits](bugs/bug-drain-disables-loss-search.md)
- [A drain fails short transactions that overlap in one thread](bugs/bug-drain-fails-overlapping-transactions.md)
- [The agent's drain failed a transaction that waited for another thread](bugs/bug-drain-fails-waiting-transaction.md)
- [Repeated drains failed opens with "context canceled"](bugs/bug-drains-cancel-opens.md)
- [The Go driver kept a lease after its last Close, and decoded URIs unlike SQLite](bugs/bug-driver-close-and-uri.md)
- [Release 0.2.0 dropped the flag that protects a database after a loss](bugs/bug-earlier-release-drops-loss-flag.md)
- [One start of release 0.2.1 made a node refuse its directory](bugs/bug-earlier-release-removes-marker.md)
- [An early `node abandon` reported success, and the groups kept waiting](bugs/bug-early-abandon-ends-no-wait.md)
- [A large commit succeeded with most rows on one disk](bugs/bug-early-chunks-lose-copies.md)
- [`db compare --keep NODE --snapshot ""` changed the live database](bugs/bug-empty-flag-selects-database.md)
- [An empty node that blank monitors have registered is a source](bugs/bug-empty-node-of-blank-monitors.md)
- [An empty replica accepted a lost block beside an intact hint](bugs/bug-empty-replica-ignores-hint.md)
- [Equal checksums were taken for equal content](bugs/bug-equal-checksums.md)
- [`locking_mode=EXCLUSIVE` hid transactions from the VFS](bugs/bug-exclusive-mode-hides-transactions.md)
- [An exit during an open hung or kept the lease, and a lack of descriptors aborted the host](bugs/bug-exit-during-open.md)
- [A `COMMIT` that gave `SQLITE_FULL` or `SQLITE_NOMEM` was stored](bugs/bug-failed-commit-is-stored.md)
- [A failed COMMIT beside FTS5 and R*Tree keeps the read lock](bugs/bug-failed-commit-keeps-read-lock.md)
- [A failed commit kept its changes to in-memory and temporary tables](bugs/bug-failed-commit-keeps-temporary-changes.md)
- [A contender whose open failed ended a live owner's connections](bugs/bug-failed-contender-evicts-owner.md)
- [A failed handover disabled the owner's `takeover=1`](bugs/bug-failed-handover-counts-as-loss.md)
- [A failed read was taken for bad content](bugs/bug-failed-read-taken-for-bad-content.md)
- [After a failed `RELEASE`, later writes succeeded without a commit](bugs/bug-failed-release-leaves-transaction-open.md)
- [`PRAGMA picket_last_error` was empty after a failed reacquisition](bugs/bug-failed-reopen-has-no-cause.md)
- [A fold's own truncation counted as damage](bugs/bug-false-truncation.md)
- [A fenced `db delete --with-snapshots` destroyed later snapshots](bugs/bug-fenced-delete-destroys-snapshots.md)
- [A first commit was taken for a purge](bugs/bug-first-commit-taken-for-purge.md)
- [After the upgrade, one stopped node failed the opens in a cluster with an earlier loss](bugs/bug-first-open-after-loss-needs-every-node.md)
- [sqlite_dbpage and the backup API showed a commit that failed](bugs/bug-first-page-shows-pending-commit.md)
- [A node accepted another cluster's data directory](bugs/bug-foreign-data-directory.md)
- [Every certificate listed the prefixes of other tenants](bugs/bug-foreign-limit-prefixes.md)
- [Another local user can disable `takeover=1`](bugs/bug-foreign-lock-disables-takeover.md)
- [A forked child cannot open a database under an address space limit](bugs/bug-forked-child-exceeds-address-limit.md)
- [A reader that had lost its pin was told that the database is corrupt](bugs/bug-freed-chunk-called-corrupt.md)
- [Full disks had no way out](bugs/bug-full-disks-have-no-way-out.md)
- [Go's errors after a commit looked like a rollback](bugs/bug-go-context-error-hides-commit.md)
- [The Go driver continued a failed transaction](bugs/bug-go-driver-continues-failed-transaction.md)
- [The Go driver's `QueryRow` reported success for a failed commit](bugs/bug-go-query-hides-failed-commit.md)
- [A group commit starved a writer, and delayed a new reader](bugs/bug-group-commit-delays-other-connections.md)
- [A test of group commit read before its commit was pending](bugs/bug-group-commit-test-starts-early.md)
- [An open that was handed over named an outage as its cause](bugs/bug-handover-during-open-names-outage.md)
- [A handover failed a transaction that had already read](bugs/bug-handover-misses-starting-transaction.md)
- [A handover fails if its parties reach different majorities](bugs/bug-handover-needs-common-majority.md)
- [The status was healthy with a monitor outside the quorum](bugs/bug-healthy-with-isolated-monitor.md)
- [`healthy` with a damaged replica after a restart](bugs/bug-healthy-with-unverified-blocks.md)
- [`healthy` in groups that survived no restart](bugs/bug-healthy-without-a-standby.md)
- [After a restore, a node was refused because its peers had copied its commits](bugs/bug-holder-refused-for-its-own-commits.md)
- [The extension aborted its host, kept it alive, or refused a child's opens](bugs/bug-host-aborts-or-never-exits.md)
- [The loss of one host during a drain stopped groups](bugs/bug-host-loss-during-a-swap.md)
- [The loss of one host while groups changed their size lost commits](bugs/bug-host-loss-while-groups-resize.md)
- [The idle copy of a cloned owner read stale rows](bugs/bug-idle-clone-reads-stale-rows.md)
- [A connection failed after it had been idle during a whole agent](bugs/bug-idle-connection-fails-after-two-agents.md)
- [An idle process never found the cluster again](bugs/bug-idle-process-loses-the-cluster.md)
- [An import or export checked the wrong thing](bugs/bug-import-and-export-check-the-wrong-thing.md)
- [A directory import silently omitted a linked subdirectory](bugs/bug-import-skips-linked-directory.md)
- [The shell's `.dump` exited with 0 after an outage](bugs/bug-incomplete-dump-succeeds.md)
- [An interrupted query made an attached reader miss commits](bugs/bug-interrupted-reader-is-stale.md)
- [Java reported autocommit mode beside an open transaction](bugs/bug-java-autocommit-keeps-transaction.md)
- [Java's commit() threw SQLITE_BUSY for a stored commit](bugs/bug-java-reports-busy-after-commit.md)
- [A monitor on an empty directory exited once](bugs/bug-joining-monitor-exits.md)
- [Each open of a journal searched all open files](bugs/bug-journal-open-searches-all-files.md)
- [A killed worker made another worker's commit succeed without being stored](bugs/bug-killed-worker-loses-commit.md)
- [Large commits fail on very slow, overloaded disks](bugs/bug-large-commits-fail-on-slow-disks.md)
- [picket_last_error() called the wrong copy of SQLite](bugs/bug-last-error-calls-wrong-sqlite.md)
- [The routing recipe named another database's owner](bugs/bug-last-error-of-another-thread.md)
- [A refused commit stored a discarded row in an attached database](bugs/bug-late-attachment-stores-pending-row.md)
- [A local file stored a value of a commit that failed](bugs/bug-late-attachment-stores-pending-value.md)
- [Leaving WAL mode beside another connection corrupted the database](bugs/bug-leaving-wal-mode-corrupts.md)
- [`db list` and `db info` believed a deletion that had failed](bugs/bug-list-believes-failed-deletion.md)
- [The race detector failed a test of the lock queue now and then](bugs/bug-lock-race-report.md)
- [The conversion of `locking_mode=EXCLUSIVE` failed or changed other databases](bugs/bug-locking-mode-conversion-fails.md)
- [A long drain let a worker displace the supervised agent](bugs/bug-long-drain-displaces-service.md)
- [The test of a killed import failed now and then](bugs/bug-lost-import-under-healthy.md)
- [The verification missed lost blocks of a clone](bugs/bug-merged-damage-escapes-verification.md)
- [One node without its zone ended the zones of the cluster](bugs/bug-missing-label-ends-zones.md)
- [A monitor accepted another cluster's directory if `cluster_id` was missing](bugs/bug-monitor-directory-without-cluster-id.md)
- [A monitor that returned after the others had started empty crashed the leader](bugs/bug-monitor-of-earlier-formation.md)
- [A monitor that lost power just after it had caught up kept its old store](bugs/bug-monitor-skips-received-snapshot.md)
- [In WAL mode, a new connection waited for a whole commit](bugs/bug-new-reader-waits-for-sole-writer.md)
- [Three forms of `node:sqlite` still reported success for a failed commit](bugs/bug-node-closes-hide-failed-commits.md)
- [Concurrent large commits take a node beyond its documented memory (open)](bugs/bug-node-memory-under-large-commits.md)
- [Node.js crashed or kept a worker that was terminated within an open](bugs/bug-node-worker-termination.md)
- [One member's error was taken for the group's](bugs/bug-one-members-error-taken-for-the-group.md)
- [Three members in one rack committed nothing](bugs/bug-one-rack-commits-nothing.md)
- [The status permitted no restart beside clients of 0.3.0](bugs/bug-upgrade-stays-degraded.md)
- [An open at the end of a handover gave `SQLITE_CANTOPEN`](bugs/bug-open-beside-handover-cannot-open.md)
- [After a failed delete, an open database was called missing](bugs/bug-open-database-called-missing.md)
- [An open failed just after the search of an earlier release's loss](bugs/bug-open-fails-after-loss-search.md)
- [A Go open reported its ended context as an outage](bugs/bug-open-hides-context-error.md)
- [An open during a handover said "volume or transaction is closed"](bugs/bug-open-hides-handover.md)
- [An open ignored its lock_timeout or its context](bugs/bug-open-ignores-its-timeout.md)
- [A Go open ignored its context during the last close](bugs/bug-open-waits-for-last-close.md)
- [An open waited for another worker's lock_timeout](bugs/bug-open-waits-for-other-configuration.md)
- [An open waits for its own grant after a restart of all nodes](bugs/bug-open-waits-for-own-grant.md)
- [`node:sqlite` and APSW reported success for a failed commit](bugs/bug-other-connectors-hide-failed-commits.md)
- [An outage of about 11 s split a transaction, and no call failed](bugs/bug-outage-splits-transaction.md)
- [The first use of SQLite's pager had faults of its own](bugs/bug-pager-access-regressions.md)
- [A part of a directory from before a recovery](bugs/bug-partly-restored-directory.md)
- [One bad sector and a large commit stopped a node's shard store](bugs/bug-patch-waits-for-fold.md)
- [The hook for PHP's `fetchAll()` crashed plain programs](bugs/bug-php-hook-reads-frame-after-call.md)
- [With PHP's JIT compiler, one worker's use of Picket crashed the others](bugs/bug-php-jit-shares-hook-address.md)
- [One certificate took all pins of a node](bugs/bug-pins-of-one-certificate.md)
- [Readers' pins made commits fail for space](bugs/bug-pins-outrank-writes.md)
- [The planner waited for nodes that could never finish](bugs/bug-planner-has-no-way-out.md)
- [A pool lent a connection with an open transaction](bugs/bug-pool-lends-open-transaction.md)
- [An owner or a reader continued a history that a restore of all servers had lost](bugs/bug-process-continues-lost-history.md)
- [A running process kept its newer map after a restore of all servers](bugs/bug-process-keeps-map-after-restore.md)
- [Python reported success for a commit that another statement deferred](bugs/bug-python-defers-commits.md)
- [Python's wrappers fetched from another thread's cursor](bugs/bug-python-fetches-another-threads-cursor.md)
- [Python's `commit()` raised for a stored transaction after `blobopen()`](bugs/bug-python-raises-after-repeated-blob-open.md)
- [Python raised `SQLITE_IOERR` for a write that was stored](bugs/bug-python-raises-for-restarted-write.md)
- [Python reported autocommit mode beside an open transaction](bugs/bug-python-setter-hides-open-transaction.md)
- [Python's wrappers crashed an embedding program, and missed failed commits](bugs/bug-python-wrappers-crash-and-gaps.md)
- [The first open with reacquire=1 waits for a running commit](bugs/bug-reacquiring-open-waits-for-commit.md)
- [`reacquire=1` took an unchanged database for a replaced one](bugs/bug-reacquisition-reports-false-replacement.md)
- [After a handover, `reacquire=1` waited 21 s instead of its `busy_timeout`](bugs/bug-refusal-names-old-epoch.md)
- [After a restart of the agent, `reacquire=1` outlasts `busy_timeout`](bugs/bug-reacquisition-outlasts-busy-timeout.md)
- [Rebalancing did not pause as the manual said](bugs/bug-rebalancing-pause-misdescribed.md)
- [A read transaction that spanned a restore returned half of a transaction](bugs/bug-read-transaction-mixes-histories.md)
- [A read waits for a stalled read-ahead, and then for its own timeout](bugs/bug-read-waits-for-stalled-read-ahead.md)
- [A `mode=ro` open discarded the cached blocks of a closed database](bugs/bug-reader-discards-cached-blocks.md)
- [One dead node or one stalled disk failed reads without a lease](bugs/bug-reader-fails-beside-one-faulty-node.md)
- [A reader did not notice that its name had other content](bugs/bug-reader-misses-other-content.md)
- [A read before a retry missed a commit that was then kept](bugs/bug-reader-skips-settlement.md)
- [After an outage, an owner had no `owner_address`](bugs/bug-reader-takes-lease-without-address.md)
- [An idle reader with `immutable=1` or `nolock=1` kept its pins](bugs/bug-reader-without-locks-keeps-pins.md)
- [Readers and exports failed at limits that no document had](bugs/bug-readers-fail-at-hidden-limits.md)
- [The reclaimer ended a paused owner's connections in a healthy cluster](bugs/bug-reclaimer-opens-too-early.md)
- [Two recovery commands failed when they were needed](bugs/bug-recovery-commands-fail.md)
- [Recovery commands and the status reported what had not happened](bugs/bug-recovery-commands-misreport.md)
- [A refused delete had deleted a database with a broken log](bugs/bug-refused-delete-of-broken-log.md)
- [A refused reopen made the other connections report `SQLITE_CORRUPT`](bugs/bug-refused-reopen-corrupts-size.md)
- [A refused transaction over several databases was stored by half](bugs/bug-refused-transaction-is-stored.md)
- [A rejoined member that restarted stopped its group](bugs/bug-rejoined-member-stops-its-group.md)
- [A renamed shell continued after a failed `.open`](bugs/bug-renamed-shell-continues.md)
- [Repair fell below its documented minimum](bugs/bug-repair-below-its-minimum.md)
- [Repair copied unchanged blocks, and stored them again for each snapshot](bugs/bug-repair-copies-unchanged-blocks.md)
- [Repair overwrote the last intact block](bugs/bug-repair-overwrote-last-intact-block.md)
- [A replaced node's old process kept voting](bugs/bug-replaced-process-keeps-voting.md)
- [`db export --commit` and `db resolve` mixed two conflicting commits](bugs/bug-resolve-mixes-conflicting-commits.md)
- [A quick second restart or a delayed heartbeat stopped every group](bugs/bug-restart-voids-watermark.md)
- [The documented restore of disks deleted commits that were in the snapshots](bugs/bug-restore-drops-former-members.md)
- [`restore-map` refuses once the restored nodes have run](bugs/bug-restore-map-refuses-after-catch-up.md)
- [`restore-map` took the map of a node that had missed a restore](bugs/bug-restore-map-takes-lost-history.md)
- [Restored disks hid commits](bugs/bug-restored-disks-hide-commits.md)
- [A node that resumed from a memory snapshot voted without a catch-up](bugs/bug-resumed-node-votes.md)
- [The agent's lease refused a command after the last close](bugs/bug-retained-lease-refuses-open.md)
- [A retired node that booted again made intact databases refuse every open](bugs/bug-retired-node-returns.md)
- [Retiring a node discarded the last copy of acknowledged commits](bugs/bug-retirement-discards-last-copy.md)
- [A node that had missed a restore replaced later commits](bugs/bug-returning-node-overrides-restored-cluster.md)
- [A returning node replaced later commits by unreported ones, or discarded those](bugs/bug-returning-node-with-unreported-writes.md)
- [`revoke` succeeded, and a key still worked](bugs/bug-revoked-key-still-works.md)
- [A revoked owner read its cache until its lease ended](bugs/bug-revoked-owner-reads-cache.md)
- [A latency that keeps rising slows repair (open)](bugs/bug-rising-latency-slows-repair.md)
- [The rollback hook deadlocked Python, and raised its exception in unrelated code](bugs/bug-rollback-hook-deadlocks-python.md)
- [After one failed commit, pools stored halves of transactions](bugs/bug-rolled-back-transaction-continues.md)
- [A running majority does not vote](bugs/bug-running-majority-does-not-vote.md)
- [Scenario tests failed with other seeds](bugs/bug-scenarios-depend-on-seed.md)
- [A second SIGTERM ended a draining agent at once](bugs/bug-second-signal-ends-drain.md)
- [sqlite3_serialize succeeded with a corrupt image, or crashed the host](bugs/bug-serialize-returns-corrupt-image.md)
- [The settlement test could admit a failed commit's record](bugs/bug-settlement-test-admits-late-record.md)
- [The test of settlements failed under load](bugs/bug-settlement-test-times-out.md)
- [The test of a fourth node failed in half of its runs](bugs/bug-fourth-node-test-races-lease.md)
- [The test of an isolated monitor failed on a machine with many sockets](bugs/bug-monitor-test-starves-its-proxy.md)
- [With a shared cache, a snapshot URI opened the live database](bugs/bug-shared-cache-ignores-uri.md)
- [A read failed another connection's transaction in a shared cache](bugs/bug-shared-cache-spill-is-refused.md)
- [The shell's `.clone`, `.sha3sum` and `.tables` exited with 0 after a failed read](bugs/bug-shell-commands-ignore-failed-reads.md)
- [The shell discarded writes after a blocked `.import`, and exited with 0](bugs/bug-shell-discards-writes-after-import.md)
- [One silent source stalled a catch-up](bugs/bug-silent-source-stalls-catch-up.md)
- [A new size limit fails the transactions beside a group commit](bugs/bug-size-limit-fails-group.md)
- [A size limit failed the reads beside a cursor](bugs/bug-size-limit-fails-reads-beside-cursor.md)
- [An owner with slow replies never handed over](bugs/bug-slow-owner-never-hands-over.md)
- [Small hints replayed below the minimum rate](bugs/bug-small-hints-replay-slowly.md)
- [A patched bad sector still stopped a node's shard store](bugs/bug-small-patch-blocks-fold.md)
- [A snapshot that was created beside a delete outlived its database](bugs/bug-snapshot-outlives-delete.md)
- [Nodes exited on a full XFS disk after a reflink copy](bugs/bug-reflink-copy-loses-reserve.md)
- [Nodes from a sparse copy exited on full disks](bugs/bug-sparse-copy-loses-reserve.md)
- [A shard file from a node's earlier disk passed as current](bugs/bug-stale-shard-file-from-earlier-disk.md)
- [Nodes with stalled disks were never replaced](bugs/bug-stalled-disks-are-never-replaced.md)
- [A standby kept the rows of a deleted database](bugs/bug-standby-keeps-deleted-rows.md)
- [Two standbys dropped the third copy for each other](bugs/bug-standbys-drop-copies-for-each-other.md)
- [The status said `degraded` while opens failed](bugs/bug-status-counts-unregistered-replicas.md)
- [A node accepted a store of a lost history](bugs/bug-store-of-lost-history.md)
- [A new member that lost its disk lost acknowledged commits](bugs/bug-successor-loses-its-disk.md)
- [An owner read lost commits beside clients of the restored state](bugs/bug-survivor-reads-beside-restored-state.md)
- [`takeover=1` had no effect with `lock_timeout=0`](bugs/bug-takeover-ignored-without-lock-timeout.md)
- [The fault tests could not see a missing flush](bugs/bug-tests-keep-unflushed-writes.md)
- [A worker in another time namespace read stale rows](bugs/bug-time-namespace-stale-read.md)
- [Exports, clones and snapshots contained rows that `secure_delete` had deleted](bugs/bug-truncated-pages-keep-deleted-rows.md)
- [One tenant's requests crashed the nodes, or stopped other tenants for good](bugs/bug-unchecked-request-fields.md)
- [The chunks of a transaction without a commit filled the disks](bugs/bug-uncommitted-chunks-stay.md)
- [One unreadable chunk made a chunk log grow without limit](bugs/bug-unreadable-chunk-blocks-compaction.md)
- [One unreadable record blocked a takeover](bugs/bug-unreadable-record-blocks-takeover.md)
- [An unreadable commit blocked the resolution of its rival](bugs/bug-unreadable-rival-blocks-resolution.md)
- [A monitor that could not serve the nodes kept the leadership](bugs/bug-unusable-leader-keeps-leading.md)
- [Databases were used as if an accepted loss had not happened](bugs/bug-use-after-accepted-loss.md)
- [Overlapping readers kept the WAL from restarting](bugs/bug-wal-never-restarts.md)
- [Two faults that fixes of the watermark introduced](bugs/bug-watermark-outlives-its-use.md)
- [Tests that checked less than they once did](bugs/bug-weakened-tests.md)
- [A wider certificate missed the write rates of its added names](bugs/bug-wider-certificate-misses-rates.md)
- [A write rate made a rolling restart fail a commit](bugs/bug-write-rate-fails-commit.md)
- [An owner that had lost its database acknowledged writes](bugs/bug-write-succeeds-without-lease.md)
- [A node of a zone that was down could be replaced](bugs/bug-zone-outage-moves-roles.md)
