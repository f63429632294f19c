package backup

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"

	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/security"
)

// Receiver is the socket on which a service gets records, with the credentials of a client.
type Receiver struct {
	listener    net.Listener
	tlsConfig   *tls.Config
	revocations volatileRevocations
}

// volatileRevocations needs no file, because the nodes send the list before the service accepts a connection.
type volatileRevocations struct{ *security.RevocationList }

// Save implements transport.RevocationList.
func (volatileRevocations) Save() error { return nil }

// Listen returns a receiver at address, which is HOST:PORT.
func Listen(address string, credentials config.Credentials) (r Receiver, err error) {
	if r.tlsConfig, err = credentials.LoadTLS(); err != nil {
		return r, err
	}
	if r.revocations.RevocationList, err = credentials.LoadRevocations(); err != nil {
		return r, err
	}
	r.listener, err = net.Listen("tcp", address)
	return r, err
}

// findAddress replaces an unspecified host with the address from which this machine reaches nodeAddress.
func (r Receiver) findAddress(ctx context.Context, nodeAddress string) (string, error) {
	address := *r.listener.Addr().(*net.TCPAddr)
	if address.IP.IsUnspecified() {
		// A UDP socket selects its route without sending a packet.
		socket, err := (&net.Dialer{}).DialContext(ctx, "udp", nodeAddress)
		if err != nil {
			return "", fmt.Errorf("find the address of this machine: %w", err)
		}
		address.IP = socket.LocalAddr().(*net.UDPAddr).IP
		_ = socket.Close()
	}
	return address.String(), nil
}

// runReceiver returns once ctx has ended and the accepted records are stored.
func (s *Service) runReceiver(ctx context.Context) {
	uploadCtx, stopUploads := context.WithCancel(context.WithoutCancel(ctx))
	var tasks sync.WaitGroup
	tasks.Go(func() { s.collector.runUploads(uploadCtx) })
	server := transport.NewServer(s.receiver.tlsConfig, s.collector, s.logger)
	server.EnforceRevocations(s.receiver.revocations)
	select {
	case <-s.announcements:
	case <-ctx.Done():
		server.Close()
	}
	tasks.Go(func() {
		s.reportFailure(ctx, "backup service cannot receive records", server.Serve(s.receiver.listener))
	})
	<-ctx.Done()
	server.Close()
	stopUploads()
	tasks.Wait()
}

// announceService tells the nodes, and through them the owners, where to forward records.
func (s *Service) announceService(ctx context.Context, service wire.BackupService) error {
	ctx, cancel := context.WithTimeout(ctx, wire.AnnouncementInterval)
	defer cancel()
	// Owners would otherwise send their records to a service that refuses them.
	if err := s.copier.Archive.CheckHistory(s.copier.Catalog.GetHistory()); err != nil {
		return err
	}
	encodedLists, err := s.copier.Catalog.AnnounceBackup(ctx, func(nodeAddress string) (_ wire.BackupService, err error) {
		service.Address, err = s.receiver.findAddress(ctx, nodeAddress)
		return service, err
	})
	if err != nil {
		return err
	}
	for _, encoded := range encodedLists {
		if err := s.receiver.revocations.Merge(encoded); err != nil {
			return err
		}
	}
	channels.Notify(s.announcements)
	return nil
}

// startAnnouncements returns after the first, so that the owners forward what follows the first passes. They last until ctx ends.
func (s *Service) startAnnouncements(ctx context.Context, service wire.BackupService) {
	const message = "backup service cannot announce itself, so only block passes copy commits"
	err := s.announceService(ctx, service)
	s.reportFailure(ctx, message, err)
	s.tasks.Go(func() {
		for clock.Sleep(ctx, wire.AnnouncementInterval) == nil {
			hasFailed := err != nil
			if err = s.announceService(ctx, service); !hasFailed {
				s.reportFailure(ctx, message, err)
			}
		}
	})
}
