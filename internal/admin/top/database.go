package top

import (
	"cmp"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/platform/latency"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// largeCommitSize is the mean size in bytes above which the transfer of a commit takes longer than its flush.
const largeCommitSize = 64 << 10

// Cause names what a database has mostly waited for.
type Cause string

// The causes. docs/monitoring.md gives the remedy for each.
const (
	CauseNone          Cause = "none"
	CauseFailedCommits Cause = "failed_commits"
	CauseBackpressure  Cause = "backpressure"
	CauseCacheMisses   Cause = "cache_misses"
	CauseLargeCommits  Cause = "large_commits"
	CauseImpairedNodes Cause = "impaired_nodes"
	CauseCommitWait    Cause = "commit_wait"
)

// Database is the recent activity of one database, as its owner has measured it.
type Database struct {
	Name           string               `json:"name"`
	OwnerHost      string               `json:"owner_host"`
	OwnerProcessID int                  `json:"owner_process_id"`
	LogGroup       placement.GroupIndex `json:"log_group"`
	// LogNodes are the members of LogGroup, and ImpairedNodes those of them that are slow, catching up or unreachable.
	LogNodes      []string `json:"log_nodes"`
	ImpairedNodes []string `json:"impaired_nodes,omitempty"`
	Cause         Cause    `json:"cause"`

	CommitRate       float64 `json:"commits_per_second"`
	FailedCommitRate float64 `json:"failed_commits_per_second"`
	HedgeRate        float64 `json:"hedges_per_second"`
	CacheHitRate     float64 `json:"cache_hits_per_second"`
	CacheMissRate    float64 `json:"cache_misses_per_second"`
	LogRate          float64 `json:"log_bytes_per_second"`
	CheckpointRate   float64 `json:"checkpoint_bytes_per_second"`
	FetchRate        float64 `json:"fetched_bytes_per_second"`
	BacklogBytes     uint64  `json:"backlog_bytes"`

	CommitP50     time.Duration `json:"commit_p50_nanoseconds"`
	CommitP99     time.Duration `json:"commit_p99_nanoseconds"`
	WaitPerCommit time.Duration `json:"wait_per_commit_nanoseconds"`
	// These are seconds of waiting per second. CommitWait excludes BackpressureWait. Concurrent readers can raise ReadWait above 1.
	CommitWait       float64 `json:"commit_wait_fraction"`
	BackpressureWait float64 `json:"backpressure_wait_fraction"`
	ReadWait         float64 `json:"read_wait_fraction"`
}

// listDatabases returns the latest report of each database. It has two for a while after a change of its owner or of that one's node.
func listDatabases(cluster *status.Cluster) (databases []wire.OwnedActivity) {
	for index := range cluster.Nodes {
		databases = append(databases, cluster.Nodes[index].Activity.Databases...)
	}
	slices.SortFunc(databases, func(left, right wire.OwnedActivity) int {
		return cmp.Or(cmp.Compare(left.Name, right.Name), cmp.Compare(left.Age, right.Age))
	})
	return slices.CompactFunc(databases, func(left, right wire.OwnedActivity) bool { return left.Name == right.Name })
}

func rankDatabases(cluster *status.Cluster, databases []wire.OwnedActivity, rankCount int, getScore func(*wire.DatabaseActivity) float64) []Database {
	ranked := []Database{}
	for _, index := range wire.RankDatabases(databases, rankCount, getScore) {
		ranked = append(ranked, describeDatabase(cluster, &databases[index]))
	}
	return ranked
}

func describeDatabase(cluster *status.Cluster, activity *wire.OwnedActivity) Database {
	getFraction := func(index int) float64 { return activity.GetRate(index) / float64(time.Second) }
	database := Database{
		Name: activity.Name, OwnerHost: activity.Process.Host, OwnerProcessID: activity.Process.ProcessID, LogGroup: activity.LogGroup,
		CommitRate: activity.GetRate(wire.ActivityCommits), FailedCommitRate: activity.GetRate(wire.ActivityFailedCommits),
		CacheHitRate: activity.GetRate(wire.ActivityCacheHits), CacheMissRate: activity.GetRate(wire.ActivityCacheMisses),
		LogRate: activity.GetRate(wire.ActivityLogBytes), CheckpointRate: activity.GetRate(wire.ActivityCheckpointBytes),
		FetchRate: activity.GetRate(wire.ActivityFetchedBytes), HedgeRate: activity.GetRate(wire.ActivityHedges), BacklogBytes: activity.BacklogBytes,
		CommitP50: activity.CommitP50, CommitP99: activity.CommitP99, WaitPerCommit: time.Duration(activity.GetWaitPerCommit()),
		BackpressureWait: getFraction(wire.ActivityBackpressureNanoseconds), ReadWait: getFraction(wire.ActivityReadNanoseconds),
	}
	database.CommitWait = max(getFraction(wire.ActivityCommitNanoseconds)-database.BackpressureWait, 0)
	if int(activity.LogGroup) < len(cluster.Map.Groups) {
		for _, member := range cluster.Map.Groups[activity.LogGroup].Members {
			database.LogNodes = append(database.LogNodes, member.Node.GetName())
			if node := cluster.GetNode(member.Node); node == nil || !node.IsReachable || node.State == status.NodeSlow || node.CatchUpCount > 0 {
				database.ImpairedNodes = append(database.ImpairedNodes, member.Node.GetName())
			}
		}
	}
	database.Cause = database.findCause()
	return database
}

func (d *Database) findCause() Cause {
	switch longestWait := max(d.CommitWait, d.BackpressureWait, d.ReadWait); {
	case d.FailedCommitRate > 0:
		return CauseFailedCommits
	case longestWait == 0:
		return CauseNone
	case longestWait == d.BackpressureWait:
		return CauseBackpressure
	case longestWait == d.ReadWait:
		return CauseCacheMisses
	case d.LogRate > d.CommitRate*largeCommitSize:
		return CauseLargeCommits
	case len(d.ImpairedNodes) > 0 && d.WaitPerCommit >= latency.MinSlowLatency:
		// Faster commits have avoided those nodes.
		return CauseImpairedNodes
	}
	return CauseCommitWait
}
