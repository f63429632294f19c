package audit

import (
	"maps"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

type shardKey struct {
	database wire.NameHash
	shard    placement.ShardIndex
}

// shardRequirement is the version that a checkpoint requires of the replicas of a shard.
type shardRequirement struct {
	shardKey
	version uint64
	// lock differs from database for a clone, whose shard name includes its origin.
	lock wire.NameHash
}

// logRequirement is the LSN up to which the records of a log may have been acknowledged.
type logRequirement struct {
	database wire.NameHash
	lsn      uint64
	isHome   bool
	// isDeleted says that the members have only tombstones, which they may purge during the audit.
	isDeleted bool
	// movedTrimLSN is the highest trim LSN outside the home group. The home group alone answers for the LSNs up to it.
	movedTrimLSN uint64
	// isTrimConcurrent says that movedTrimLSN has risen during the audit, possibly after the home group was read.
	isTrimConcurrent bool
}

// createGroupAudits returns an audit for each group, from the checkpoints and the ends of the logs in stored.
func createGroupAudits(clusterMap *placement.Map, stored inventories) []*groupAudit {
	listsByGroup := make([][]*wire.GroupInventory, len(clusterMap.Groups))
	for _, node := range slices.Sorted(maps.Keys(stored)) {
		for index, list := range stored[node] {
			if int(index) < len(listsByGroup) {
				listsByGroup[index] = append(listsByGroup[index], list)
			}
		}
	}
	audits := make([]*groupAudit, len(clusterMap.Groups))
	for index, group := range clusterMap.Groups {
		voters := slices.DeleteFunc(slices.Clone(listsByGroup[index]), func(list *wire.GroupInventory) bool { return !list.IsVoter })
		audits[index] = &groupAudit{
			finding: wire.Finding{Group: group.Index}, hasMajority: len(voters) >= group.CountMajority(),
			logs: listLogRequirements(group, listsByGroup[index]),
		}
	}
	combineLogRequirements(audits)
	layout := clusterMap.Layout
	for name, checkpoint := range selectLatestCheckpoints(slices.Concat(listsByGroup...)) {
		lock := wire.HashName(name)
		name = checkpoint.GetShardName(name)
		database := wire.HashName(name)
		for shard := range placement.ShardIndex(layout.CountShards(checkpoint.Size)) {
			a := audits[layout.GetShardGroup(name, shard)]
			a.shards = append(a.shards, shardRequirement{shardKey{database, shard}, checkpoint.GetShardVersion(shard), lock})
		}
	}
	return audits
}

func selectLatestCheckpoints(lists []*wire.GroupInventory) map[string]*wire.Checkpoint {
	latest := map[string]*wire.Checkpoint{}
	for _, list := range lists {
		for index := range list.Checkpoints {
			if summary := &list.Checkpoints[index]; latest[summary.Name] == nil || summary.LSN > latest[summary.Name].LSN {
				latest[summary.Name] = &summary.Checkpoint
			}
		}
	}
	return latest
}

// countCommitCopies returns the fewest copies with which group acknowledges a record or a chunk.
func countCommitCopies(group *placement.Group) int {
	return min(len(group.Members)-1, placement.ReplicaCount)
}

func acceptsTwoCopies(group *placement.Group) bool {
	return countCommitCopies(group) < placement.ReplicaCount
}

// listLogRequirements includes the last record of a log if enough members have one at its LSN. Each earlier record is committed.
func listLogRequirements(group *placement.Group, lists []*wire.GroupInventory) []logRequirement {
	lastLSNs := map[wire.NameHash][]uint64{}
	requirementsByDatabase := map[wire.NameHash]logRequirement{}
	tombstoneCounts := map[wire.NameHash]int{}
	for _, list := range lists {
		for _, log := range list.Logs {
			required := logRequirement{database: log.Database, isHome: log.IsHome, lsn: max(log.RequiredLSN, requirementsByDatabase[log.Database].lsn)}
			if !log.IsHome {
				required.movedTrimLSN = max(log.TrimLSN, requirementsByDatabase[log.Database].movedTrimLSN)
			}
			if requirementsByDatabase[log.Database] = required; log.IsDeleted {
				tombstoneCounts[log.Database]++
			}
			lastLSNs[log.Database] = append(lastLSNs[log.Database], log.LastLSN)
		}
	}
	var requirements []logRequirement
	tombstones := listTombstones(lists)
	for _, database := range slices.Sorted(maps.Keys(lastLSNs)) {
		lsns := lastLSNs[database]
		slices.Sort(lsns)
		lsn, isDeleted := lsns[len(lsns)-1], tombstoneCounts[database] == len(lsns)
		lacksDeletion := func(voter voterTombstones) bool { return !voter.coversDeletion(database, lsn) }
		if isDeleted && !slices.ContainsFunc(tombstones, lacksDeletion) {
			continue
		}
		if index := len(lsns) - countCommitCopies(group); lsn > 0 && (index < 0 || lsns[index] < lsn) {
			lsn--
		}
		required := requirementsByDatabase[database]
		required.lsn, required.isDeleted = max(required.lsn, lsn), isDeleted
		requirements = append(requirements, required)
	}
	return requirements
}

// combineLogRequirements makes the home group of each log answer for every LSN that no other group holds.
func combineLogRequirements(audits []*groupAudit) {
	combined := map[wire.NameHash]logRequirement{}
	hasAllMajorities := !slices.ContainsFunc(audits, func(a *groupAudit) bool { return !a.hasMajority })
	for _, a := range audits {
		for _, required := range a.logs {
			previous := combined[required.database]
			combined[required.database] = logRequirement{lsn: max(previous.lsn, required.lsn), movedTrimLSN: max(previous.movedTrimLSN, required.movedTrimLSN)}
		}
	}
	for _, a := range audits {
		a.hasAllMajorities = hasAllMajorities
		for index := range a.logs {
			required := &a.logs[index]
			if required.movedTrimLSN = combined[required.database].movedTrimLSN; required.isHome {
				required.lsn = combined[required.database].lsn
			}
		}
	}
}

// followMovedTrims makes a home group answer for the required records that were trimmed elsewhere during the audit,
// and reports whether there are any. In a larger group that is unnecessary, because a trim proves three copies of its checkpoint.
func (a *groupAudit) followMovedTrims(clusterMap *placement.Map, moved map[wire.NameHash]logCopies) (isChanged bool) {
	if !acceptsTwoCopies(clusterMap.Groups[a.finding.Group]) {
		return false
	}
	for index := range a.logs {
		required := &a.logs[index]
		for _, log := range moved[required.database] {
			if trimLSN := min(log.TrimLSN, required.lsn); required.isHome && trimLSN > required.movedTrimLSN {
				required.movedTrimLSN, required.isTrimConcurrent, isChanged = trimLSN, true, true
			}
		}
	}
	return isChanged
}
