package node

import (
	"fmt"
	"strings"

	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/wire"
)

func authorizeRequest(peer *transport.Peer, request wire.Message) error {
	switch request := request.(type) {
	case interface{ GetRoute() *wire.Route }:
		return authorizeName(peer, request.GetRoute().Name)
	case *wire.ListShards, *wire.ReadChanges:
		if peer.Role == transport.RoleClient {
			return fmt.Errorf("%w: %T needs an admin certificate (admin.json), not a client certificate", wire.StatusDenied, request)
		}
	}
	return nil
}

func authorizeName(peer *transport.Peer, name string) error {
	if !strings.HasPrefix(name, peer.NamePrefix) {
		return fmt.Errorf("%w: the certificate allows only names that start with %q, not %q", wire.StatusDenied, peer.NamePrefix, name)
	}
	return nil
}
