package recovery

import (
	"cmp"
	"maps"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// evidence is what all surveyed disks have of one lock name.
type evidence struct {
	// home is the merged state in the home group, and homeStates has that of each node.
	home       wire.LockState
	homeStates map[placement.NodeID]wire.LockState
	// dataLSN is the highest LSN that a record, a checkpoint, a hint or a shard with blocks proves to be committed.
	dataLSN uint64
	// emptyShardLSN is the highest version of a shard without blocks, as a deletion leaves it.
	emptyShardLSN uint64
	// epoch is the highest one that any log or shard is fenced at.
	epoch  uint64
	ranges []wire.RecordRange
	shards []wire.ShardState
	hints  []wire.HintRange
	// damagedShards is the part of shards that lacks blocks.
	damagedShards []wire.ShardState
	logs          []surveyedLog
}

func collectEvidence(clusterMap *placement.Map, disks surveys) map[string]*evidence {
	layout := clusterMap.Layout
	evidenceByName := map[string]*evidence{}
	ensureEvidence := func(name string) *evidence {
		if evidenceByName[name] == nil {
			evidenceByName[name] = &evidence{homeStates: map[placement.NodeID]wire.LockState{}}
		}
		return evidenceByName[name]
	}
	for _, node := range slices.Sorted(maps.Keys(disks)) {
		for _, group := range disks[node].Groups {
			for _, log := range group.Logs {
				e := ensureEvidence(log.State.Name)
				isHome := layout.GetLockGroup(log.State.Name) == group.Group
				if e.addTrace(&log.State); isHome && disks.isOmittedFromMerge(clusterMap.Groups[group.Group], node, &log.State) {
					continue
				}
				e.logs, e.ranges = append(e.logs, surveyedLog{&log, group.Group}), append(e.ranges, log.Ranges...)
				if isHome {
					e.home, e.homeStates[node] = commitlog.MergeStates(e.home, log.State), log.State
				}
			}
			for _, shard := range group.Shards {
				ensureEvidence(placement.GetLockName(shard.Name)).addShard(shard)
			}
			for _, shard := range group.DamagedShards {
				e := ensureEvidence(placement.GetLockName(shard.Name))
				e.damagedShards = append(e.damagedShards, shard)
			}
			for _, hint := range group.Hints {
				e := ensureEvidence(placement.GetLockName(hint.Name))
				e.hints, e.dataLSN = append(e.hints, hint), max(e.dataLSN, hint.Target)
			}
		}
	}
	return evidenceByName
}

// isOmittedFromMerge reports whether the state that node has in home counts only as a trace of commits.
func (s surveys) isOmittedFromMerge(home *placement.Group, node placement.NodeID, state *wire.LockState) bool {
	holders := home.ListLogHolders()
	if slices.Contains(holders, node) {
		return false
	}
	holderStates := make([]wire.LockState, len(holders))
	for index, holder := range holders {
		group := s.getGroup(holder, home.Index)
		if logIndex := slices.IndexFunc(group.Logs, func(log wire.LogSurvey) bool { return log.State.Name == state.Name }); logIndex >= 0 {
			holderStates[index] = group.Logs[logIndex].State
		}
		holderStates[index].Floors = group.Floors
	}
	return commitlog.MayBePurged(state, holderStates)
}

func (e *evidence) addTrace(state *wire.LockState) {
	e.epoch, e.dataLSN = max(e.epoch, state.Lock.Epoch), max(e.dataLSN, state.RequiredLSN)
	if state.Last.LSN > state.Checkpoint.LSN {
		// An owner sends a record only after it has committed the previous one.
		e.dataLSN = max(e.dataLSN, state.Last.LSN-1)
	} else if state.Checkpoint.Exists {
		// Any other checkpoint may be that of an interrupted skip, which only a minority has.
		e.dataLSN = max(e.dataLSN, state.Checkpoint.LSN)
	}
}

func (e *evidence) addShard(shard wire.ShardState) {
	e.shards, e.epoch = append(e.shards, shard), max(e.epoch, shard.Epoch)
	if shard.BlockCount > 0 || shard.MaxWrittenLSN > shard.AppliedLSN {
		e.dataLSN = max(e.dataLSN, shard.MaxWrittenLSN)
	} else {
		e.emptyShardLSN = max(e.emptyShardLSN, shard.MaxWrittenLSN)
	}
}

// isDeletedUpTo reports whether every majority of home includes a member that knows of a deletion at or after lsn.
func (e *evidence) isDeletedUpTo(lsn uint64, home *placement.Group, disks surveys) bool {
	count := 0
	for _, member := range home.Members {
		state := e.homeStates[member.Node]
		state.Floors = disks.getGroup(member.Node, home.Index).Floors.LimitDenials(home)
		if state.DeniesRank(lsn) || state.IsTombstone() && state.Last.LSN >= lsn {
			count++
		}
	}
	return count > len(home.Members)-home.CountMajority()
}

// computeRequiredLSN returns 0 if the evidence consists of the remains of a deleted database.
func (e *evidence) computeRequiredLSN(home *placement.Group, disks surveys) uint64 {
	lsn := e.dataLSN
	// If the name has no log, its lost commits have ended with a deletion, and computeMinEpoch makes the next owner skip them.
	if !e.home.IsTombstone() {
		lsn = max(lsn, e.emptyShardLSN)
	}
	if e.isDeletedUpTo(lsn, home, disks) {
		return 0
	}
	return lsn
}

// computeMinEpoch returns the epoch that the next owner must exceed, or 0 if the home group already has it.
// Shards and moved logs would refuse a lower one. A new database starts at the LSN that equals its epoch, and must outrank every old shard.
func (e *evidence) computeMinEpoch(requiredLSN uint64) uint64 {
	epoch := e.epoch
	if !e.home.Last.Exists {
		epoch = max(epoch, e.dataLSN, e.emptyShardLSN)
	}
	if requiredLSN == 0 && e.dataLSN > 0 {
		// The members must still deny the remains of a purged database in the next recovery; see wire.LockState.DeniesRank.
		epoch = max(epoch, e.dataLSN+1)
	}
	if epoch <= e.home.Lock.Epoch {
		return 0
	}
	return epoch
}

// findLogEnd returns the LSN up to which the records in all groups follow the checkpoint without a gap.
func (e *evidence) findLogEnd() uint64 {
	slices.SortFunc(e.ranges, func(left, right wire.RecordRange) int { return cmp.Compare(left.FirstLSN, right.FirstLSN) })
	end := e.home.Checkpoint.LSN
	for _, records := range e.ranges {
		if records.FirstLSN <= end+1 {
			end = max(end, records.GetEnd()-1)
		}
	}
	return end
}

// hasLostShard reports whether no intact replica of some shard reaches the version in checkpoint, even with hints.
func (e *evidence) hasLostShard(layout placement.Layout, name string, checkpoint *wire.Checkpoint) bool {
	intactShards := slices.Clone(e.shards)
	for _, damaged := range e.damagedShards {
		if index := slices.Index(intactShards, damaged); index >= 0 {
			intactShards = slices.Delete(intactShards, index, index+1)
		}
	}
	shardName := checkpoint.GetShardName(name)
	for shard := range placement.ShardIndex(layout.CountShards(min(checkpoint.Size, e.home.Last.Size))) {
		var version uint64
		for _, replica := range intactShards {
			if replica.Name == shardName && replica.Shard == shard {
				version = max(version, replica.AppliedLSN)
			}
		}
		hints := slices.DeleteFunc(slices.Clone(e.hints), func(hint wire.HintRange) bool { return hint.Name != shardName || hint.Shard != shard })
		if wire.ComputeReachableVersion(version, hints) < checkpoint.GetShardVersion(shard) {
			return true
		}
	}
	return false
}

// computeRequirements returns them in name order. It covers the databases of all home groups, because a log may have moved to an
// affected one. Each LSN was committed when its disk was surveyed, so it is also right for a database whose owner still writes.
// A chunk counts as lost only if laterDisks lack it too, because a new owner may have written it during the first survey.
func computeRequirements(clusterMap *placement.Map, p *plan, disks, laterDisks surveys) (requirements []wire.Requirement) {
	evidenceByName, laterByName := collectEvidence(clusterMap, disks), collectEvidence(clusterMap, laterDisks)
	for _, name := range slices.Sorted(maps.Keys(evidenceByName)) {
		e, home := evidenceByName[name], clusterMap.Groups[clusterMap.Layout.GetLockGroup(name)]
		requirement := wire.Requirement{Name: name, LSN: e.computeRequiredLSN(home, disks)}
		// A record without its chunks makes the log as useless as a gap does.
		if later := laterByName[name]; requirement.LSN > 0 && later != nil && later.lacksChunk(e, p.isAffected) {
			requirement.LSN = max(requirement.LSN, later.findLogEnd()+1)
		}
		if p.isAffected(home.Index) || home.HasLegacyLoss() {
			requirement.Epoch = e.computeMinEpoch(requirement.LSN)
		}
		if requirement.LSN > 0 || requirement.Epoch > 0 {
			requirements = append(requirements, requirement)
		}
	}
	return requirements
}

// listDamagedNames returns the names for which later lacks a record, a chunk or a shard version that earlier requires. It takes
// two surveys, because one alone can see a running owner's checkpoint or record on one node and miss its predecessor on another.
func listDamagedNames(clusterMap *placement.Map, earlier, later surveys) (names []string) {
	layout := clusterMap.Layout
	requiredByName, storedByName := collectEvidence(clusterMap, earlier), collectEvidence(clusterMap, later)
	for _, name := range slices.Sorted(maps.Keys(requiredByName)) {
		required, stored := requiredByName[name], storedByName[name]
		// A database that has been purged or has stored a checkpoint in between has a working owner.
		if stored == nil || stored.home.Checkpoint.LSN != required.home.Checkpoint.LSN {
			continue
		}
		if stored.findLogEnd() < required.computeRequiredLSN(clusterMap.Groups[layout.GetLockGroup(name)], earlier) ||
			stored.lacksChunk(required, func(placement.GroupIndex) bool { return true }) || stored.hasLostShard(layout, name, stored.findRequiredCheckpoint(required)) {
			names = append(names, name)
		}
	}
	return names
}
