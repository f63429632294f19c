package quorum

import "github.com/pumice-fleetworks/picket/internal/protocol/placement"

// GetHistoryPosition returns the latest one that the client knows.
func (r *Reader) GetHistoryPosition() placement.HistoryPosition {
	return r.client.GetView().Tracker.GetHistory().GetPosition()
}
