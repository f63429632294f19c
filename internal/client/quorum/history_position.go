package quorum

import "github.com/pumice-fleetworks/picket/internal/protocol/placement"

// GetHistory returns the latest one that the client knows. It must have a map.
func (c *Client) GetHistory() *placement.History { return c.cluster.GetView().Tracker.GetHistory() }

// GetHistory returns the history of the latest BeginRead, which must have succeeded, even if the client has changed to a conflicting one since.
func (r *Reader) GetHistory() *placement.History { return r.tracker.Load().GetHistory() }
