package transport_test

import (
	"crypto/tls"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

func (f fixture) startPeerRecorder() (transport.Endpoint, chan transport.Peer) {
	peers := make(chan transport.Peer, 1)
	_, endpoint := f.startServer(handlerFunc(func(peer *transport.Peer, _ wire.Message, responder transport.Responder) {
		peers <- *peer
		responder.QueueReply(&wire.Reply{})
	}))
	return endpoint, peers
}

func TestHandlerReceivesIdentityOfCertificate(t *testing.T) {
	f := newFixture(t)
	endpoint, peers := f.startPeerRecorder()
	for _, expected := range []transport.Peer{
		clientPeer,
		{Role: transport.RoleClient, NamePrefix: "tenant é/&id=3#%"},
		{Role: transport.RoleAdmin, Name: "operator"},
		{Role: transport.RoleNode, Node: 1000},
		{Role: transport.RoleMonitor},
	} {
		require.NoError(t, f.callServer(f.createClientWithTLS(f.createTLS(expected)), endpoint))
		expected.ProtocolVersion = wire.MaxProtocolVersion
		if actual := <-peers; actual != expected {
			t.Errorf("peer %+v, expected %+v", actual, expected)
		}
	}
}

func TestNamePrefixEndsAtSeparator(t *testing.T) {
	names := []string{"t", "t/1", "t/10", "t/1/a", "t/1-a", "t/1.db", "t/1+", "t/1+a", "t/1é", "t/1éa"}
	for prefix, expected := range map[string][]string{
		"":     names,
		"t":    names,
		"t/":   names[1:],
		"t/1":  {"t/1", "t/1/a"},
		"t/1/": {"t/1/a"},
		"t/1-": {"t/1-a"},
		"t/1+": {"t/1+"},
		"t/1é": {"t/1é"},
	} {
		peer := transport.Peer{Role: transport.RoleClient, NamePrefix: prefix}
		actual := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !peer.CanAccess(name) })
		require.Equal(t, expected, actual, "prefix %q", prefix)
	}
}

func TestServerIsVerifiedByName(t *testing.T) {
	f := newFixture(t)
	client := f.createClient()
	names := []string{transport.GetNodeName(1), transport.GetNodeName(2), transport.AnyNodeName, transport.AnyMonitorName, "client", "admin"}
	for peer, expected := range map[transport.Peer]string{
		nodePeer:                      "node-1.picket node.picket",
		{Role: transport.RoleMonitor}: "monitor.picket",
		{Role: transport.RoleAdmin}:   "",
		clientPeer:                    "",
	} {
		listener, endpoint := f.openListener()
		f.serveListener(listener, f.createTLS(peer), echoHandler)
		var acceptedNames []string
		for _, endpoint.ServerName = range names {
			if err := f.callServer(client, endpoint); err == nil {
				acceptedNames = append(acceptedNames, endpoint.ServerName)
			} else {
				require.ErrorIs(t, err, transport.ErrUntrusted)
			}
		}
		if actual := strings.Join(acceptedNames, " "); actual != expected {
			t.Errorf("%+v can serve %q, expected %q", peer, actual, expected)
		}
	}
}

func TestUntrustedCertificatesAreRejected(t *testing.T) {
	f := newFixture(t)
	server, endpoint := f.startServer(echoHandler)
	foreign := newFixture(t).createTLS(clientPeer)
	foreignTrustingServer := foreign.Clone()
	foreignTrustingServer.RootCAs = f.createTLS(clientPeer).RootCAs
	anonymous := &tls.Config{RootCAs: foreignTrustingServer.RootCAs}
	afterExpiry := f.createTLS(clientPeer)
	afterExpiry.Time = func() time.Time { return time.Now().AddDate(10, 0, 0) }
	for _, tlsConfig := range []*tls.Config{foreign, foreignTrustingServer, anonymous, afterExpiry} {
		client := f.createClientWithTLS(tlsConfig)
		require.ErrorIs(t, f.callServer(client, endpoint), transport.ErrUntrusted)
		require.ErrorIs(t, f.callServer(client, endpoint), transport.ErrUntrusted)
	}
	if actual := getCounter(server, "accepted_connections"); actual != 0 {
		t.Errorf("%d accepted connections, expected 0", actual)
	}
}

func TestServerWithAClientCertificateNeedsTheNamedIdentity(t *testing.T) {
	f := newFixture(t)
	callServer := func(serverTLS *tls.Config, expected transport.Peer) error {
		listener, endpoint := f.openListener()
		serverTLS.ClientCAs, endpoint.ServerName = f.createTLS(clientPeer).ClientCAs, expected.GetURI().String()
		f.serveListener(listener, serverTLS, echoHandler)
		return f.callServer(f.createClient(), endpoint)
	}
	service, tenant := transport.Peer{Role: transport.RoleClient}, transport.Peer{Role: transport.RoleClient, NamePrefix: "a/"}
	require.NoError(t, callServer(f.createTLS(service), service))
	require.ErrorIs(t, callServer(f.createTLS(tenant), service), transport.ErrUntrusted)
	require.ErrorIs(t, callServer(newFixture(t).createTLS(service), service), transport.ErrUntrusted)
}

func TestNewCertificateIsValidDespiteClockSkew(t *testing.T) {
	f := newFixture(t)
	_, endpoint := f.startServer(echoHandler)
	for _, years := range []int{-20, 1} {
		tlsConfig := f.createTLS(clientPeer)
		tlsConfig.Time = func() time.Time { return time.Now().AddDate(years, 0, 0) }
		require.NoError(t, f.callServer(f.createClientWithTLS(tlsConfig), endpoint))
	}
}

func TestNewConnectionsUseRenewedCertificate(t *testing.T) {
	f := newFixture(t)
	endpoint, peers := f.startPeerRecorder()
	directory := f.issueCredentials(clientPeer)
	tlsConfig := loadTLS(t, directory)
	requirePeer := func(expected transport.Peer) {
		t.Helper()
		require.NoError(t, f.callServer(f.createClientWithTLS(tlsConfig), endpoint))
		expected.ProtocolVersion = wire.MaxProtocolVersion
		if actual := <-peers; actual != expected {
			t.Fatalf("peer %+v, expected %+v", actual, expected)
		}
	}
	renewedPeer := transport.Peer{Role: transport.RoleClient, NamePrefix: "renewed"}
	current, renewed := getCredentials(directory), getCredentials(f.issueCredentials(renewedPeer))
	require.NoError(t, os.Rename(renewed.CertificateFile, current.CertificateFile))
	requirePeer(clientPeer)
	require.NoError(t, os.Rename(renewed.KeyFile, current.KeyFile))
	requirePeer(renewedPeer)
}
