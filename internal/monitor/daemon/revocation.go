package daemon

import (
	"context"
	"errors"
	"slices"
)

var errMonitorRevoked = errors.New("the certificate of a monitor has been revoked")

// listPeerCommonNames returns the common names of the monitors' certificates that are not revoked.
func (d *daemon) listPeerCommonNames() []string {
	revocations := d.revocations.GetRevocations()
	names := []string{revocations.GetMonitorCommonName("")}
	for _, peer := range d.settings.Monitors {
		names = append(names, revocations.GetMonitorCommonName(peer.Name))
	}
	return names
}

// awaitMonitorRevocation returns errMonitorRevoked once commonNames is outdated, or nil when ctx ends.
// etcd must then restart, since it can neither change the names nor close a peer's connections.
func (d *daemon) awaitMonitorRevocation(ctx context.Context, commonNames []string) error {
	for slices.Equal(commonNames, d.listPeerCommonNames()) {
		select {
		case <-d.revocationsChanged:
		case <-ctx.Done():
			return nil
		}
	}
	return errMonitorRevoked
}
