package daemon

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/admin/deployment"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// admittingLeader admits every monitor, and runs no etcd. It calls onRepetition from the second admission on.
type admittingLeader struct {
	peers          wire.MonitorPeerList
	admissionCount atomic.Int64
	onRepetition   func()
}

func (l *admittingLeader) HandleRequest(_ *transport.Peer, request wire.Message, responder transport.Responder) {
	var body wire.Message = &wire.MonitorReport{IsLeader: true}
	if _, isJoin := request.(*wire.JoinMonitors); isJoin {
		if body = &l.peers; l.admissionCount.Add(1) > 1 {
			l.onRepetition()
		}
	}
	transport.SendReply(responder, new(wire.NewReply(body, nil)))
}

func (*admittingLeader) FinishBatch(transport.TrafficClass) {}

func TestJoiningMonitorRepeatsItsAdmission(t *testing.T) {
	directory, subnet := deployment.Directory(t.TempDir()), fmt.Sprintf("127.2.%d.", rand.N(256))
	servers, firstHost := make([]deployment.Server, 6), 1+rand.N(240)
	for index := range servers {
		servers[index] = deployment.Server{Host: subnet + fmt.Sprint(firstHost+index), Port: deployment.DefaultMonitorPort}
	}
	require.NoError(t, directory.Create(deployment.Settings{
		InitialMap: config.InitialMap{Lease: config.Duration(time.Second), StripeSize: placement.BlockSize, ShardCount: 1},
		Timeouts:   config.FailureTimeouts{DownTimeout: config.Duration(3 * time.Second), PromoteTimeout: 1 << 60, LostTimeout: 1 << 60},
	}, servers[:3], servers[3:]))
	settings, err := config.Load[config.Monitor](directory.GetConfigPath("monitor-0"))
	require.NoError(t, err)
	leaderSettings, err := config.Load[config.Monitor](directory.GetConfigPath("monitor-1"))
	require.NoError(t, err)
	tlsConfig, err := leaderSettings.LoadTLS()
	require.NoError(t, err)

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	leader, logger := &admittingLeader{onRepetition: cancel}, slog.New(slog.DiscardHandler)
	for _, peer := range settings.Monitors {
		leader.peers.Peers = append(leader.peers.Peers, convertPeer(peer))
	}
	listener, err := net.Listen("tcp", leaderSettings.GetSelf().Address)
	require.NoError(t, err)
	server := transport.NewServer(tlsConfig, leader, logger)
	defer server.Close()
	go func() { _ = server.Serve(listener) }() // Close ends it.
	require.NoError(t, Run(ctx, settings, logger))
	require.Greater(t, leader.admissionCount.Load(), int64(1))
}
