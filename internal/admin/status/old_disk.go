package status

import "github.com/pumice-fleetworks/picket/internal/protocol/placement"

// hasOldDisk returns Node.HasOldDisk. row keeps its record after the node has caught up, so
// the record counts for a later process only if that still runs on the old disk.
func hasOldDisk(node *Node, row *placement.Node, report Report) bool {
	if row.OldDisk.Version == 0 || !node.IsReachable || node.CatchUpCount == 0 {
		return false
	}
	return row.OldDisk.BootID == row.BootID || report.HasOldCopy
}
