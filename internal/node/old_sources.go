package node

import (
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/node/diskhistory"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// excludeOldSources checks the disks of this node and of the sources in collector against what they have witnessed of each
// other. Monitors that were restored with a disk may have registered its node before any witness could tell them.
func (n *Node) excludeOldSources(collector *fanout.Collector) {
	witnessed := wire.DiskTable{}
	witnessed.AddRecords(n.disk.Witness.GetRecords()...)
	for _, response := range collector.Successes {
		witnessed.AddRecords(response.Reply.Body.(*wire.LockList).Disks.Witnessed...)
	}
	n.disk.CheckPosition(witnessed[n.options.ID])
	collector.Successes = slices.DeleteFunc(collector.Successes, func(response fanout.Response) bool {
		isBehind := func(record wire.DiskRecord) bool { return record.Position.IsCommitLogBehind(witnessed[response.Node]) }
		if !slices.ContainsFunc(response.Reply.Body.(*wire.LockList).Disks.Unverified, isBehind) {
			return false
		}
		response.Err = fmt.Errorf("%w: %w", wire.StatusNotReady, diskhistory.ErrOldDisk)
		collector.Failures = append(collector.Failures, response)
		return true
	})
}
