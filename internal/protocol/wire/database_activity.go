package wire

import (
	"cmp"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// MaxRankCount limits the length of each ranking of databases.
const MaxRankCount = 256

// The indexes of ActivityCounts. A wait includes that of an operation that has not ended yet.
const (
	ActivityCommits = iota
	ActivityFailedCommits
	ActivityThrottledCommits
	ActivityHedges
	ActivityLogBytes
	ActivityCheckpointBytes
	ActivityFetchedBytes
	ActivityCacheHits
	ActivityCacheMisses
	// ActivityCommitNanoseconds includes ActivityBackpressureNanoseconds.
	ActivityCommitNanoseconds
	ActivityBackpressureNanoseconds
	ActivityReadNanoseconds
	activityCountLength
)

// ActivityCounts are the counters of one or more databases.
type ActivityCounts [activityCountLength]uint64

// DatabaseActivity is what a database's owner has measured during Interval.
type DatabaseActivity struct {
	Name                 string
	LogGroup             placement.GroupIndex
	BacklogBytes         uint64
	Interval             time.Duration
	CommitP50, CommitP99 time.Duration
	Counts               ActivityCounts
}

// CodeFields implements codec.Value.
func (a *DatabaseActivity) CodeFields(c *codec.Codec) {
	codec.CodeString(c, &a.Name)
	codec.CodeInteger(c, &a.LogGroup)
	codec.CodeInteger(c, &a.BacklogBytes)
	codec.CodeInteger(c, &a.Interval)
	codec.CodeInteger(c, &a.CommitP50)
	codec.CodeInteger(c, &a.CommitP99)
	for index := range a.Counts {
		codec.CodeInteger(c, &a.Counts[index])
	}
}

// GetRate returns the counter at index for one second.
func (a *DatabaseActivity) GetRate(index int) float64 {
	return float64(a.Counts[index]) / a.Interval.Seconds()
}

// GetLoad returns the bytes per second that the database writes and fetches, plus one block for each commit. It ranks the busiest.
func (a *DatabaseActivity) GetLoad() float64 {
	return a.GetRate(ActivityCommits)*placement.BlockSize + a.GetRate(ActivityLogBytes) + a.GetRate(ActivityCheckpointBytes) + a.GetRate(ActivityFetchedBytes)
}

// GetWaitPerCommit returns the nanoseconds in commits and in cache misses for each commit, or all of them without a commit. It ranks the slowest.
func (a *DatabaseActivity) GetWaitPerCommit() float64 {
	return float64(a.Counts[ActivityCommitNanoseconds]+a.Counts[ActivityReadNanoseconds]) / float64(max(a.Counts[ActivityCommits], 1))
}

func (a *DatabaseActivity) getActivity() *DatabaseActivity { return a }

// activityPointer is a pointer to a DatabaseActivity, or to a struct that embeds one.
type activityPointer[T any] interface {
	*T
	getActivity() *DatabaseActivity
}

// RankDatabases returns the indexes of up to rankCount of databases, by descending score.
func RankDatabases[T any, P activityPointer[T]](databases []T, rankCount int, getScore func(*DatabaseActivity) float64) []int {
	indexes, scores := make([]int, len(databases)), make([]float64, len(databases))
	for index := range databases {
		indexes[index], scores[index] = index, getScore(P(&databases[index]).getActivity())
	}
	slices.SortFunc(indexes, func(left, right int) int { return cmp.Or(cmp.Compare(scores[right], scores[left]), left-right) })
	return indexes[:min(rankCount, len(indexes))]
}

// SelectTopDatabases returns those of databases that are among the rankCount busiest or the rankCount slowest.
func SelectTopDatabases[T any, P activityPointer[T]](databases []T, rankCount int) (selected []T) {
	indexes := slices.Concat(
		RankDatabases[T, P](databases, rankCount, (*DatabaseActivity).GetLoad),
		RankDatabases[T, P](databases, rankCount, (*DatabaseActivity).GetWaitPerCommit))
	slices.Sort(indexes)
	for _, index := range slices.Compact(indexes) {
		selected = append(selected, databases[index])
	}
	return selected
}
