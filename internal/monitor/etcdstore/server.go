// Package etcdstore keeps the cluster map in an embedded etcd server.
package etcdstore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	etcdtransport "go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// raftSnapshotCount bounds the Raft entries in memory; etcd's default suits much smaller entries.
const raftSnapshotCount = 500

func init() {
	// etcd preallocates two log files of this size, 64 MB by default; a map version takes a few hundred bytes.
	wal.SegmentSizeBytes = wire.MaxMessageSize
}

// ErrNotAdmitted reports that no peer has confirmed the members of a joining store, as when the first one to answer has not applied the admission yet.
// The directory still has no data.
var ErrNotAdmitted = errors.New("the other monitors have not confirmed the admission")

// Options configures a Store.
type Options struct {
	Directory   string
	Credentials config.Credentials
	Self        wire.MonitorPeer
	// PeerListenAddress must have an IP address as its host.
	PeerListenAddress string
	// Peers lists every member, Self included. It and IsJoining matter only if Directory is empty.
	Peers []wire.MonitorPeer
	// PeerCommonNames lists the certificates with which a member may connect or answer. It must not be empty.
	PeerCommonNames []string
	// IsJoining says that the members already form a cluster, which has admitted Self.
	IsJoining bool
	// FormationToken must be the same on all members that form a cluster, and differ from that of each earlier
	// cluster at these addresses. etcd then rejects the members of those. 0 selects etcd's default.
	FormationToken uint64
	Logger         *slog.Logger
}

// Store is one etcd member. It implements monitor.MapStore; LoadMap and SaveMap must not run concurrently.
type Store struct {
	// peerCount is the number of monitors that the cluster is meant to have.
	peerCount int
	etcd      *embed.Etcd
	client    *clientv3.Client
	logger    *slog.Logger
	logLevel  zap.AtomicLevel
	// wholeMapSize and updateSize are the bytes of the first stored entry and of those after it.
	wholeMapSize, updateSize int
	isDamaged                atomic.Bool
}

// HasData reports whether directory holds the state of a member.
func HasData(directory string) bool { return wal.Exist(filepath.Join(directory, "member", "wal")) }

func getPeerURL(address string) url.URL { return url.URL{Scheme: "https", Host: address} }

// Start starts the member. It does not wait for a quorum.
func Start(options Options) (*Store, error) {
	if len(options.PeerCommonNames) == 0 {
		return nil, errors.New("PeerCommonNames is empty, so etcd would accept every certificate of the cluster")
	}
	logLevel := zap.NewAtomicLevelAt(zap.ErrorLevel)
	settings := embed.NewConfig()
	settings.Name, settings.Dir = options.Self.Name, options.Directory
	settings.ZapLoggerBuilder = embed.NewZapLoggerBuilder(newEtcdLogger(options.Logger, logLevel))
	settings.ListenPeerUrls = []url.URL{getPeerURL(options.PeerListenAddress)}
	settings.AdvertisePeerUrls = []url.URL{getPeerURL(options.Self.PeerAddress)}
	// The only client is in this process. The advertised URL is never dialed; it marks a member that has started.
	settings.ListenClientUrls, settings.AdvertiseClientUrls = nil, settings.AdvertisePeerUrls
	settings.TlsMinVersion = "TLS1.3"
	settings.PeerTLSInfo = etcdtransport.TLSInfo{
		CertFile: options.Credentials.CertificateFile, KeyFile: options.Credentials.KeyFile,
		TrustedCAFile: options.Credentials.AuthorityFile, ClientCertAuth: true,
		// Certificates name a role and not a host, so etcd must not match them against the remote address.
		ServerName: transport.AnyMonitorName, AllowedCNs: options.PeerCommonNames, SkipClientSANVerify: true,
	}
	var members []string
	for _, peer := range options.Peers {
		peerURL := getPeerURL(peer.PeerAddress)
		members = append(members, peer.Name+"="+peerURL.String())
	}
	settings.InitialCluster = strings.Join(members, ",")
	if options.IsJoining {
		settings.ClusterState = embed.ClusterStateFlagExisting
	}
	if options.FormationToken != 0 {
		settings.InitialClusterToken = strconv.FormatUint(options.FormationToken, 10)
	}
	settings.MaxRequestBytes = wire.MaxMessageSize
	settings.SnapshotCount, settings.SnapshotCatchUpEntries = raftSnapshotCount, raftSnapshotCount
	settings.MaxWalFiles, settings.MaxSnapFiles = 2, 2
	if err := finishSnapshotInstallation(options.Directory); err != nil {
		return nil, fmt.Errorf("start etcd in %s: %w", options.Directory, err)
	}
	etcd, err := embed.StartEtcd(settings)
	// etcd has no error values for these.
	if err != nil && options.IsJoining && (strings.Contains(err.Error(), "error validating peerURLs") || strings.Contains(err.Error(), "cannot fetch cluster info")) {
		err = fmt.Errorf("%w: %w", ErrNotAdmitted, err)
	}
	if err != nil {
		return nil, fmt.Errorf("start etcd in %s: %w", options.Directory, err)
	}
	return &Store{etcd: etcd, client: v3client.New(etcd.Server), logger: options.Logger, logLevel: logLevel, peerCount: len(options.Peers)}, nil
}

// newEtcdLogger forwards etcd's errors to logger. Its warnings repeat for as long as a peer is down.
func newEtcdLogger(logger *slog.Logger, level zap.AtomicLevel) *zap.Logger {
	writer := etcdLogWriter{logger.With("component", "etcd")}
	encoder := zapcore.NewConsoleEncoder(zapcore.EncoderConfig{MessageKey: "message", ConsoleSeparator: " "})
	return zap.New(zapcore.NewCore(encoder, zapcore.AddSync(writer), level))
}

// etcdLogWriter receives one of etcd's errors in each Write.
type etcdLogWriter struct{ logger *slog.Logger }

func (w etcdLogWriter) Write(line []byte) (int, error) {
	message, level := strings.TrimSpace(string(line)), slog.LevelError
	// A new member can look for its storage version before its first term is stored. It tries again after 4 s.
	if strings.Contains(message, "cannot detect storage schema version: missing term information") {
		level = slog.LevelInfo
	}
	// Raft panics after this error.
	if strings.Contains(message, "tocommit(") {
		message += " This data directory is older than the other monitors expect. Empty it, and the monitor joins again."
	}
	w.logger.Log(context.Background(), level, message)
	return len(line), nil
}

// WaitForFailure returns nil when ctx ends, and an error if the member stops before.
func (s *Store) WaitForFailure(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case err := <-s.etcd.Err():
		return fmt.Errorf("etcd failed: %w", err)
	case <-s.etcd.Server.StopNotify():
		return errors.New("etcd stopped; if another monitor has replaced this one, empty its data directory")
	}
}

// Close stops the member.
func (s *Store) Close() {
	// etcd logs the closing of its own listener as an error.
	s.logLevel.SetLevel(zap.FatalLevel)
	// A graceful stop first offers the leadership to a peer, and waits 7 s if that peer is stopping too.
	s.etcd.Server.HardStop()
	s.etcd.Close()
}

// GetLeaderTerm implements monitor.MapStore.
func (s *Store) GetLeaderTerm() uint64 {
	if server := s.etcd.Server; server.Leader() == server.MemberID() && !s.IsDamaged() {
		return server.Term()
	}
	return 0
}

// HasLeader reports whether the member is part of a quorum.
func (s *Store) HasLeader() bool { return s.etcd.Server.Leader() != 0 }

// GetID returns etcd's cluster ID.
func (s *Store) GetID() uint64 { return uint64(s.etcd.Server.Cluster().ID()) }

// GetRaftLeader returns the name of the member that leads Raft, or "" if there is none, and the term.
func (s *Store) GetRaftLeader() (name string, term uint64) {
	server := s.etcd.Server
	if member := server.Cluster().Member(server.Leader()); member != nil {
		name = member.Name
	}
	return name, server.Term()
}

// TakeLeadership asks Raft's leader to transfer the leadership to this member, and waits until it has.
func (s *Store) TakeLeadership(ctx context.Context) error {
	server := s.etcd.Server
	return server.MoveLeader(ctx, server.Lead(), uint64(server.MemberID()))
}

// AdmitPeer makes peer, whose disk is empty, a member, and returns all members.
// A member with the same name or address that has ever started is removed first:
// Raft is not safe if a member forgets its votes.
func (s *Store) AdmitPeer(ctx context.Context, peer wire.MonitorPeer) ([]wire.MonitorPeer, error) {
	peerURL := getPeerURL(peer.PeerAddress)
	peers, isMember, members := []wire.MonitorPeer{peer}, false, s.etcd.Server.Cluster().Members()
	isPredecessor := func(member *membership.Member) bool {
		return member.PeerURLs[0] == peerURL.String() || member.Name == peer.Name
	}
	// A predecessor that was admitted at another address and has never started has no name.
	hasUnnamedPredecessor := len(members) >= s.peerCount && !slices.ContainsFunc(members, isPredecessor)
	for _, member := range members {
		hasStarted := len(member.ClientURLs) > 0
		switch {
		case member.PeerURLs[0] == peerURL.String() && !hasStarted:
			isMember = true
		case isPredecessor(member) || hasUnnamedPredecessor && !hasStarted:
			if member.ID == s.etcd.Server.MemberID() {
				return nil, fmt.Errorf("%w: monitor %s at %s is running", wire.StatusInvalid, member.Name, member.PeerURLs[0])
			}
			if _, err := s.client.MemberRemove(ctx, uint64(member.ID)); err != nil {
				return nil, fmt.Errorf("remove the previous %s: %w", peer.Name, err)
			}
			s.logger.Warn("removed a monitor that is being replaced", "name", member.Name, "peer_url", member.PeerURLs[0])
		default:
			// etcd matches members by URL; one that has not started has no name yet.
			peers = append(peers, wire.MonitorPeer{Name: member.ID.String(), PeerAddress: strings.TrimPrefix(member.PeerURLs[0], "https://")})
		}
	}
	if !isMember {
		if _, err := s.client.MemberAdd(ctx, []string{peerURL.String()}); err != nil {
			return nil, fmt.Errorf("add %s: %w", peer.Name, err)
		}
	}
	return peers, nil
}
