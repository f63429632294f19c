package quorum

import (
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// checkLegacyLoss wraps ErrUnavailable if log can be damaged without a required LSN, which release 0.2.1 did not store.
// clusterMap precedes the read of log.
func checkLegacyLoss(clusterMap *placement.Map, name string, log *Recovery) error {
	for _, logGroup := range []placement.LogGroup{placement.HomeGroup, log.GetLast().Next} {
		if group := clusterMap.Groups[clusterMap.Layout.ResolveLogGroup(name, logGroup)]; group.IsUnsearched() {
			return fmt.Errorf("%w: group %d has had a loss under an earlier release, and the monitors search it only once all servers are upgraded and running",
				ErrUnavailable, group.Index)
		}
	}
	return nil
}
