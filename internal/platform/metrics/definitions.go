package metrics

import (
	"fmt"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
)

type definition struct {
	// valueType is ignored for a histogram.
	valueType prometheus.ValueType
	help      string
}

func defineCounter(help string) definition { return definition{prometheus.CounterValue, help} }
func defineGauge(help string) definition   { return definition{prometheus.GaugeValue, help} }

// definitions is indexed by Sample.Name. docs/monitoring.md lists the same names.
var definitions = map[string]definition{
	"healthy":                              defineGauge("1 if /health answers with 200, otherwise 0."),
	"certificate_expiry_timestamp_seconds": defineGauge("Unix time at which the server's certificate expires."),
	"map_version":                          defineGauge("Version of the server's cluster map."),
	"build_info":                           defineGauge("1, with the server's release as a label."),

	"lag_seconds":        defineGauge("Upper bound of the age of the oldest commit that the backup lacks, among the databases of this service."),
	"assigned_databases": defineGauge("Databases and snapshots that this service backs up."),
	"passes":             defineCounter("Block passes that have succeeded."),
	"failures":           defineCounter("Block passes, listings, uploads, regroupings and prunes that have failed."),
	"copied_bytes":       defineCounter("Size of the uploaded blocks, before compression."),
	"log_records":        defineCounter("Records that owners have forwarded to this service."),
	"log_bundles":        defineCounter("Bundles of records that this service has stored."),
	"log_refusals":       defineCounter("Requests with records that this service has refused, because it was full or they were not allowed."),

	"is_leader":               defineGauge("1 if this monitor leads, otherwise 0."),
	"groups":                  defineGauge("Placement groups, by health."),
	"nodes":                   defineGauge("Storage nodes, by state."),
	"waiting_groups":          defineGauge("Groups that wait for a node's disk."),
	"two_copy_groups":         defineGauge("Groups of three members that commit on two copies."),
	"unverified_groups":       defineGauge("Groups whose copies the latest audit could not count."),
	"damaged_databases":       defineGauge("Databases with data of which no reachable node has a copy, or with conflicting commits."),
	"under_replicated_shards": defineGauge("Shards with fewer than three current copies."),
	"under_replicated_logs":   defineGauge("Commit logs with fewer than three current copies."),
	"stale_shards":            defineGauge("Shard copies in the cluster that await repair."),

	"request_duration_seconds": {help: "Time from the start of a request's handler until its reply, by operation."},
	"flush_duration_seconds":   {help: "Time of a flush of the commit log."},
	"flush_latency_seconds":    defineGauge("Moving average of the commit log's flush time, or 0 if it is idle."),
	"disk_capacity_bytes":      defineGauge("Size of the data directory's file system."),
	"disk_available_bytes":     defineGauge("Free space of the data directory's file system."),
	"unmerged_group_count":     defineGauge("Groups in which the node is a member and does not vote."),
	"stale_shard_count":        defineGauge("Shard copies on this node that await repair."),
	"cpu_nanoseconds":          defineCounter("CPU time of the process."),

	"appended_records":          defineCounter("Commit records accepted."),
	"appended_frames":           defineCounter("Frames of commit records received."),
	"shared_frames":             defineCounter("Frames with more than one record."),
	"partially_refused_frames":  defineCounter("Frames with both accepted and refused records."),
	"rejected_stale_epoch":      defineCounter("Writes refused because a later owner has the lock."),
	"diverged_logs":             defineCounter("Copies of a commit log that have found commits without which the database has continued."),
	"rejected_lease_expired":    defineCounter("Writes refused because the lease had expired."),
	"rejected_deadline_expired": defineCounter("Writes refused because they arrived after their deadline."),
	"lock_objects":              defineGauge("Locks and commit logs that the node stores."),
	"corrupt_log_entries":       defineCounter("Records and chunks that failed their checksum."),

	"applied_shard_parts":       defineCounter("Parts of checkpoint batches stored."),
	"shard_cached_reads":        defineCounter("Block reads served without blocking on the disk."),
	"shard_file_reads":          defineCounter("Reads of files that small block reads have needed because they missed the read cache."),
	"shard_read_cache_bytes":    defineGauge("Limit of the memory of the read cache."),
	"shard_blocking_reads":      defineCounter("Block reads that could block on the disk."),
	"shard_folds":               defineCounter("Folds of a shard's deltas from memory into its files."),
	"shard_file_written_bytes":  defineCounter("Bytes written to shard files."),
	"shard_run_written_bytes":   defineCounter("Bytes written to run files."),
	"shard_unfolded_bytes":      defineGauge("Memory of the deltas that await a fold."),
	"shard_pins":                defineGauge("Shard versions that readers have pinned."),
	"shard_pinned_bytes":        defineGauge("Size of the replaced blocks that are kept for pins."),
	"hint_bytes":                defineCounter("Bytes of the deltas in hint_parts."),
	"hint_parts":                defineCounter("Parts of checkpoint batches stored for a replica that missed them."),
	"shard_lost_blocks":         defineCounter("Blocks found corrupt or missing."),
	"shard_unverified_replicas": defineGauge("Shard replicas with blocks that the node has not read since its start."),
	"shard_lowered_versions":    defineCounter("Times that damage has lowered the version of a shard."),

	"repair_pulled_bytes":   defineCounter("Bytes copied from other replicas."),
	"repair_transfers":      defineCounter("Shards brought up to date from other replicas."),
	"repair_patches":        defineCounter("Repairs of corrupt or missing blocks."),
	"repair_dropped_shards": defineCounter("Shard copies that repair has deleted."),
	"repair_replayed_bytes": defineCounter("Bytes of missed checkpoint batches read from other members."),
	"repair_share_percent":  defineGauge("Pages that repair may have in progress beside commits, on average and in hundredths."),
	"repair_missing_bytes":  defineGauge("Estimated size of the missing shard copies that the node has yet to restore."),
	"repair_rebuild_rate":   defineGauge("Bytes per second by which those have recently decreased."),
	"shard_stored_bytes":    defineGauge("Estimated size of the node's shards."),
	"repair_replayed_hints": defineCounter("Missed checkpoint batches applied from other members."),
	"unverified_bytes":      defineGauge("Size of the blocks that the node must verify before the cluster is healthy."),
	"scrubbed_bytes":        defineCounter("Bytes verified by the scrubber."),

	"network_received_bytes":    defineCounter("Bytes received on accepted connections."),
	"network_sent_bytes":        defineCounter("Bytes sent on accepted connections."),
	"network_read_calls":        defineCounter("Read system calls on accepted connections."),
	"network_write_calls":       defineCounter("Write system calls on accepted connections."),
	"accepted_connections":      defineCounter("Connections accepted."),
	"rejected_connections":      defineCounter("Connections rejected."),
	"received_requests":         defineCounter("Requests received."),
	"speculative_blocks":        defineCounter("Blocks read for warm-ups and caches, which no statement needed yet."),
	"refused_speculative_reads": defineCounter("Such reads beyond the node's budget, which their clients repeat later."),
	"dropped_requests":          defineCounter("Requests not executed, because of overload or because the sender no longer waited."),
	"malformed_requests":        defineCounter("Requests that could not be decoded."),
}

// logDefinitions has the metrics that each write-ahead log has, as LOG_log_NAME. Each help text has a verb for LOG.
var logDefinitions = map[string]definition{
	"live_bytes":      defineGauge("Size of the %s log's entries that are still needed."),
	"used_bytes":      defineGauge("Bytes of the %s log that a restart would replay."),
	"written_bytes":   defineCounter("Bytes written to the %s log, with padding and the zeroing of new files."),
	"copied_bytes":    defineCounter("Bytes that the compaction of the %s log has copied."),
	"flushes":         defineCounter("Flushes of the %s log."),
	"refused_appends": defineCounter("Appends that the %s log has refused for lack of space."),
}

// findDefinition exports an unknown name as untyped, so that it does not fail the scrape.
func findDefinition(name string) definition {
	if found, isFound := definitions[name]; isFound {
		return found
	}
	logName, suffix, _ := strings.Cut(name, "_log_")
	if found, isFound := logDefinitions[suffix]; isFound {
		return definition{found.valueType, fmt.Sprintf(found.help, logName)}
	}
	return definition{valueType: prometheus.UntypedValue}
}
