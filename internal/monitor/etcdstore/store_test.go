package etcdstore

import (
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/pumice-fleetworks/picket/internal/monitor"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/security"
)

func issueCredentials(t *testing.T, authority *security.Authority, peer transport.Peer) config.Credentials {
	directory := t.TempDir()
	credentials := config.Credentials{
		AuthorityFile: filepath.Join(directory, "authority"), CertificateFile: filepath.Join(directory, "certificate"), KeyFile: filepath.Join(directory, "key"),
	}
	require.NoError(t, credentials.Issue(authority, peer))
	return credentials
}

func createOptions(t *testing.T) (Options, *security.Authority) {
	authority, err := security.CreateAuthority()
	require.NoError(t, err)
	// Outgoing connections bind 127.0.0.1, so they do not take this port.
	listener, err := net.Listen("tcp", "127.0.0.2:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	self := wire.MonitorPeer{Name: "monitor-0", PeerAddress: listener.Addr().String()}
	return Options{
		Directory: t.TempDir(), Credentials: issueCredentials(t, authority, transport.Peer{Role: transport.RoleMonitor}),
		Self: self, PeerListenAddress: self.PeerAddress, Peers: []wire.MonitorPeer{self}, Logger: slog.New(slog.DiscardHandler),
		PeerCommonNames: []string{authority.GetRevocations().GetMonitorCommonName("")},
	}, authority
}

func startStore(t *testing.T, options Options) *Store {
	store, err := Start(options)
	require.NoError(t, err)
	<-store.etcd.Server.ReadyNotify()
	return store
}

func createMap(t testing.TB, nodeCount int) *placement.Map {
	layout := placement.Layout{GroupCount: uint32(32 * nodeCount), StripeBlockCount: 1, ShardCount: 1}
	m, err := placement.CreateMap(layout, time.Second, make([]placement.Node, nodeCount))
	require.NoError(t, err)
	return m
}

func TestLargeMapSurvivesUpdatesAndRestart(t *testing.T) {
	options, _ := createOptions(t)
	store := startStore(t, options)
	current := createMap(t, 1000)
	require.NoError(t, store.SaveMap(t.Context(), nil, current))
	const versionCount = 30
	for version := range placement.NodeID(versionCount) {
		nodes := map[placement.NodeID]bool{}
		for index := range placement.NodeID(20) {
			nodes[20*version+index] = true
		}
		editor := placement.NewEditor(current)
		editor.RaiseGenerations(nodes)
		require.NoError(t, store.SaveMap(t.Context(), current, editor.GetMap()))
		current = editor.GetMap()
	}
	entries, err := store.client.Get(t.Context(), entryPrefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
	require.NoError(t, err)
	if entries.Count >= versionCount/2 {
		t.Errorf("%d entries remain after %d versions", entries.Count, versionCount)
	}
	t.Logf("a whole map takes %d bytes", store.wholeMapSize)
	store.Close()

	store = startStore(t, options)
	defer store.Close()
	actual, err := store.LoadMap(t.Context())
	require.NoError(t, err)
	if !reflect.DeepEqual(actual, current) {
		t.Fatalf("loaded version %d differs from saved version %d", actual.GetVersion(), current.Version)
	}
}

func TestSaveMapIsACompareAndSwap(t *testing.T) {
	options, _ := createOptions(t)
	store := startStore(t, options)
	defer store.Close()
	first := createMap(t, 3)
	second, restored := first.Reissue(2), createMap(t, 4).Reissue(100)
	for index, step := range []struct {
		previous, next *placement.Map
		expected       error
	}{
		{first, second, monitor.ErrVersionConflict},
		{nil, first, nil},
		{nil, first, monitor.ErrVersionConflict},
		{first, first, nil},
		{first, second, nil},
		{first, first, monitor.ErrVersionConflict},
		{first, second, monitor.ErrVersionConflict},
		{second, restored, nil},
	} {
		if err := store.SaveMap(t.Context(), step.previous, step.next); !errors.Is(err, step.expected) {
			t.Fatalf("step %d: result is %v, expected %v", index, err, step.expected)
		}
	}
	if actual, err := store.LoadMap(t.Context()); err != nil || !reflect.DeepEqual(actual, restored) {
		t.Fatalf("loaded version %d and error %v, expected the restored map", actual.GetVersion(), err)
	}
}

func TestPeerPortAcceptsOnlyMonitors(t *testing.T) {
	options, authority := createOptions(t)
	store := startStore(t, options)
	defer store.Close()
	if len(store.etcd.Clients) != 0 {
		t.Errorf("etcd has %d client listeners, expected none", len(store.etcd.Clients))
	}
	for _, peer := range []transport.Peer{
		{Role: transport.RoleMonitor}, {Role: transport.RoleAdmin}, {Role: transport.RoleClient}, {Role: transport.RoleNode, Node: 1},
	} {
		tlsConfig, err := issueCredentials(t, authority, peer).LoadTLS()
		require.NoError(t, err)
		if err := fetchMembers(options.Self.PeerAddress, tlsConfig); (err == nil) != (peer.Role == transport.RoleMonitor) {
			t.Errorf("role %s: error is %v", peer.Role, err)
		}
	}
}

func fetchMembers(address string, tlsConfig *tls.Config) error {
	tlsConfig.ServerName = transport.AnyMonitorName
	client := http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
	response, err := client.Get("https://" + address + "/members")
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, response.Body)
	return errors.Join(err, response.Body.Close())
}
