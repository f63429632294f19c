package audit

import (
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// computeRestorableVersions returns the highest version of each shard of group that repair can build from the copies and the hints of all nodes.
func (i inventories) computeRestorableVersions(group placement.GroupIndex) map[shardKey]uint64 {
	versions, hints := map[shardKey]uint64{}, map[shardKey][]wire.HintRange{}
	for _, groups := range i {
		list := groups[group]
		if list == nil {
			continue
		}
		for _, summary := range list.Shards {
			if key := (shardKey{summary.Database, summary.Shard}); summary.Condition != wire.ShardUnpatchable {
				versions[key] = max(versions[key], summary.AppliedLSN)
			}
		}
		for _, listed := range list.Hints {
			key := shardKey{wire.HashName(listed.Name), listed.Shard}
			hints[key] = append(hints[key], listed)
		}
	}
	for key, ranges := range hints {
		versions[key] = wire.ComputeReachableVersion(versions[key], ranges)
	}
	return versions
}
