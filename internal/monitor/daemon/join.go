package daemon

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/pumice-fleetworks/picket/internal/monitor/etcdstore"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const joinLogInterval = 5 * time.Second

// prepareStore returns the options of etcd. With an empty data directory it first waits until it
// can form a new cluster or join the existing one. It returns nil if ctx ends.
func (d *daemon) prepareStore(ctx context.Context, network transport.Network) *etcdstore.Options {
	self := d.settings.GetSelf()
	options := &etcdstore.Options{
		Directory: d.settings.DataDirectory, Credentials: d.settings.Credentials, Logger: d.logger,
		Self: convertPeer(self), PeerListenAddress: cmp.Or(d.settings.PeerListenAddress, self.PeerAddress),
	}
	for _, peer := range d.settings.Monitors {
		options.Peers = append(options.Peers, convertPeer(peer))
	}
	if !d.isBlank.Load() {
		// The replies bring the revocations that this monitor has missed.
		d.fetchReports(ctx, network)
		return options
	}
	logLimiter := rate.Sometimes{Interval: joinLogInterval}
	delay := time.Duration(slices.Index(d.settings.Monitors, self)) * servertiming.MonitorStartSpacing
	for clock.Sleep(ctx, delay) == nil {
		peers, err := d.requestAdmission(ctx, network)
		if err == nil {
			if options.IsJoining = peers != nil; options.IsJoining {
				options.Peers = peers
			}
			d.logger.Info("starting with an empty data directory", "is_joining", options.IsJoining)
			return options
		}
		logLimiter.Do(func() { d.logger.Info("waiting for the other monitors", "reason", err) })
		delay = servertiming.JoinRetryInterval
	}
	return nil
}

func convertPeer(peer config.MonitorPeer) wire.MonitorPeer {
	return wire.MonitorPeer{Name: peer.Name, PeerAddress: peer.PeerAddress}
}

// requestAdmission returns the members of the cluster that has admitted this
// monitor, or nil if it may form a new one. That takes a majority without a map,
// so a monitor that has lost its disk never resumes its old identity.
func (d *daemon) requestAdmission(ctx context.Context, network transport.Network) ([]wire.MonitorPeer, error) {
	blankCount, hasMap, reports := 0, false, d.fetchReports(ctx, network)
	for index, report := range reports {
		switch {
		case report == nil:
		case report.IsLeader:
			request := &wire.JoinMonitors{Peer: convertPeer(d.settings.GetSelf())}
			reply, err := transport.Fetch[*wire.MonitorPeerList](ctx, network, getEndpoint(d.settings.Monitors[index]), transport.ClassControl, request)
			if err != nil {
				return nil, err
			}
			return reply.Peers, nil
		case report.HasMap:
			hasMap = true
		default:
			blankCount++
		}
	}
	if hasMap {
		return nil, errors.New("the monitors hold a map but have no leader")
	}
	if blankCount <= len(d.settings.Monitors)/2 {
		return nil, errors.New("a majority of the monitors is unreachable")
	}
	d.formationToken.Store(selectFormationToken(reports))
	return nil, nil
}

func getEndpoint(peer config.MonitorPeer) transport.Endpoint {
	return transport.Endpoint{Address: peer.Address, ServerName: transport.AnyMonitorName}
}

// fetchReports returns the report of each configured monitor, or nil for one that does not answer.
func (d *daemon) fetchReports(ctx context.Context, network transport.Network) []*wire.MonitorReport {
	ctx, cancel := context.WithTimeout(ctx, servertiming.MonitorReportTimeout)
	defer cancel()
	reports := make([]*wire.MonitorReport, len(d.settings.Monitors))
	var requests sync.WaitGroup
	for index, peer := range d.settings.Monitors {
		if peer.Name == d.settings.Name {
			reports[index] = &wire.MonitorReport{FormationToken: d.formationToken.Load()}
			continue
		}
		requests.Go(func() {
			reports[index], _ = transport.Fetch[*wire.MonitorReport](ctx, network, getEndpoint(peer), transport.ClassControl, &wire.GetMonitorReport{})
		})
	}
	requests.Wait()
	return reports
}
