// Package daemon is the monitor process: a monitor.Monitor on an etcdstore.Store behind a TLS server.
package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/monitor"
	"github.com/pumice-fleetworks/picket/internal/monitor/etcdstore"
	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/platform/metrics"
	"github.com/pumice-fleetworks/picket/internal/platform/release"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/security"
)

// member is what runs once etcd has started.
type member struct {
	store   *etcdstore.Store
	monitor *monitor.Monitor
}

// daemon is the transport.Handler of the process.
type daemon struct {
	settings *config.Monitor
	logger   *slog.Logger
	// isBlank says that the data directory is empty and etcd has yet to start.
	isBlank        atomic.Bool
	formationToken atomic.Uint64
	member         atomic.Pointer[member]
	heartbeats     heartbeatTable
	// areMonitorsUpgraded says that the latest report of every other monitor has placement.LatestClusterVersion.
	areMonitorsUpgraded atomic.Bool
	// hasReplacedDamagedStore limits that repair to one for each process, in case its cause is not the disk's content.
	hasReplacedDamagedStore bool

	revocations        *security.RevocationList
	revocationsChanged chan struct{}
}

// Run runs a monitor until ctx ends or etcd fails.
func Run(ctx context.Context, settings *config.Monitor, logger *slog.Logger) error {
	tlsConfig, err := settings.LoadTLS()
	if err != nil {
		return err
	}
	peer, err := settings.LoadPeer()
	if err != nil || peer.Role != transport.RoleMonitor {
		return errors.Join(fmt.Errorf("%s is not a monitor's certificate", settings.CertificateFile), err)
	}
	if peer.Name != "" && peer.Name != settings.Name {
		return fmt.Errorf("%s is the certificate of %s, expected that of %s", settings.CertificateFile, peer.Name, settings.Name)
	}
	if err := claimDirectory(settings); err != nil {
		return err
	}
	revocations, err := settings.LoadServerRevocations(settings.DataDirectory, logger)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", cmp.Or(settings.ListenAddress, settings.GetSelf().Address))
	if err != nil {
		return err
	}
	d := &daemon{settings: settings, logger: logger, revocations: revocations, revocationsChanged: make(chan struct{}, 1)}
	if err := d.inspectDirectory(); err != nil {
		return errors.Join(err, listener.Close())
	}
	revocations.Subscribe(func() { channels.Notify(d.revocationsChanged) })
	server := transport.NewServer(tlsConfig, d, logger)
	server.EnforceRevocations(revocations)
	network := transport.NewClient(tlsConfig, transport.ClientOptions{Revocations: revocations})
	defer network.Close()
	logger.Info("monitor is listening", "name", settings.Name, "address", listener.Addr().String())

	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return server.Serve(listener) })
	tasks.Go(func() error {
		return metrics.Serve(ctx, metrics.Options{Address: settings.MetricsAddress, Subsystem: "monitor", Source: d.collectMetrics, TLSConfig: tlsConfig})
	})
	tasks.Go(func() error {
		defer server.Close()
		for {
			switch err := d.runMember(ctx, network); {
			case errors.Is(err, errMonitorRevoked):
				logger.Info("restarting etcd", "reason", err)
			case errors.Is(err, etcdstore.ErrNotAdmitted):
				logger.Info("asking for the admission again", "reason", err)
				_ = clock.Sleep(ctx, servertiming.JoinRetryInterval) // The next attempt checks ctx.
			case errors.Is(err, errUnusableStore):
				if err := d.replaceStore(err); err != nil {
					return err
				}
			default:
				return err
			}
		}
	})
	return tasks.Wait()
}

func (d *daemon) runMember(ctx context.Context, network transport.Network) error {
	initialMap, err := d.settings.InitialMap.CreateMap()
	if err != nil {
		return fmt.Errorf("initial_map: %w", err)
	}
	options := d.prepareStore(ctx, network)
	if options == nil {
		return nil
	}
	options.PeerCommonNames = d.listPeerCommonNames()
	if err := d.saveFormationToken(options); err != nil {
		return err
	}
	store, err := etcdstore.Start(*options)
	if err != nil {
		return err
	}
	defer store.Close()
	store.VerifyCopy(ctx)
	timeouts := d.settings.FailureTimeouts
	running := &member{store: store, monitor: monitor.New(monitor.Options{
		Store: store, Network: network, InitialMap: initialMap, Logger: d.logger, AreMonitorsUpgraded: d.areMonitorsUpgraded.Load,
		Timeouts: monitor.Timeouts{
			Down: time.Duration(timeouts.DownTimeout), Promote: time.Duration(timeouts.PromoteTimeout), Lost: time.Duration(timeouts.LostTimeout),
		},
	})}
	d.member.Store(running)
	defer d.member.Store(nil)
	d.isBlank.Store(false)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return store.WaitForFailure(ctx) })
	tasks.Go(func() error { return d.awaitMonitorRevocation(ctx, options.PeerCommonNames) })
	tasks.Go(func() error { return d.supervisePeers(ctx, network, running) })
	tasks.Go(func() error {
		for clock.Sleep(ctx, servertiming.StoreCheckInterval) == nil {
			store.VerifyCopy(ctx)
		}
		return nil
	})
	running.monitor.Run(ctx)
	return tasks.Wait()
}

// HandleRequest implements transport.Handler.
func (d *daemon) HandleRequest(peer *transport.Peer, request wire.Message, responder transport.Responder) {
	sendReply := func(body wire.Message, err error) { transport.SendReply(responder, new(wire.NewReply(body, err))) }
	running := d.member.Load()
	if _, isHeartbeat := request.(*wire.Heartbeat); isHeartbeat && peer.Role == transport.RoleNode {
		d.heartbeats.recordHeartbeat(peer.Node, time.Now())
	}
	switch request := request.(type) {
	case *wire.GetMonitorReport:
		go func() { sendReply(d.createReport(running)) }()
	case *wire.JoinMonitors:
		role := peer.Role
		go func() { sendReply(admitPeer(running, role, request.Peer)) }()
	default:
		if running == nil {
			sendReply(nil, wire.StatusNotLeader)
		} else {
			running.monitor.HandleRequest(peer, request, responder)
		}
	}
}

// FinishBatch implements transport.Handler.
func (*daemon) FinishBatch(transport.TrafficClass) {}

func (d *daemon) createReport(running *member) (*wire.MonitorReport, error) {
	if running == nil {
		return &wire.MonitorReport{
			HasMap: !d.isBlank.Load(), LacksQuorum: true, Version: release.GetVersion(), FormationToken: d.formationToken.Load(), Zone: d.settings.GetSelf().Zone,
		}, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), servertiming.StoreTimeout)
	defer cancel()
	report := running.monitor.GetReport()
	report.Version, report.FormationToken, report.Zone = release.GetVersion(), d.formationToken.Load(), d.settings.GetSelf().Zone
	report.StoreID, report.IsDamaged, report.LacksQuorum = running.store.GetID(), running.store.IsDamaged(), !running.store.HasLeader()
	report.HeardNodes, report.MaxClusterVersion = d.heartbeats.listHeardNodes(time.Now()), placement.LatestClusterVersion
	var err error
	report.HasMap, err = running.store.HasMap(ctx)
	return &report, err
}

func admitPeer(running *member, role transport.Role, peer wire.MonitorPeer) (*wire.MonitorPeerList, error) {
	if role != transport.RoleMonitor {
		return nil, fmt.Errorf("%w: joining needs a monitor certificate, not a %s certificate", wire.StatusDenied, role)
	}
	if running == nil || !running.monitor.GetReport().IsLeader {
		return nil, wire.StatusNotLeader
	}
	ctx, cancel := context.WithTimeout(context.Background(), servertiming.StoreTimeout)
	defer cancel()
	peers, err := running.store.AdmitPeer(ctx, peer)
	return &wire.MonitorPeerList{Peers: peers}, err
}

func (d *daemon) collectMetrics(context.Context) ([]metrics.Sample, error) {
	running := d.member.Load()
	if running == nil || !running.store.HasLeader() {
		return nil, errors.New("the monitor is not part of a quorum")
	}
	return metrics.ListClusterSamples(running.monitor.GetStatus()), nil
}
