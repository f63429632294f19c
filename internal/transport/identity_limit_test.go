package transport_test

import (
	"crypto/tls"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/transport"
)

// The limit applies to the whole process, so the caller is not parallel.
func (f fixture) startServerWithLimit(descriptorLimit uint64) transport.Endpoint {
	var original unix.Rlimit
	require.NoError(f, unix.Getrlimit(unix.RLIMIT_NOFILE, &original))
	require.NoError(f, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorLimit, Max: original.Max}))
	server := transport.NewServer(f.createTLS(nodePeer), echoHandler, nil)
	require.NoError(f, unix.Setrlimit(unix.RLIMIT_NOFILE, &original))
	f.Cleanup(server.Close)
	listener, endpoint := f.openListener()
	go func() { _ = server.Serve(listener) }() // It returns when the server is closed.
	return endpoint
}

func TestConnectionsOfDeadHostGiveWayToSuccessors(t *testing.T) {
	const descriptorLimit = 20
	f := newFixture(t)
	endpoint := f.startServerWithLimit(descriptorLimit)
	idle := f.dialRawPeer(endpoint)
	for range descriptorLimit*2/5 - 1 {
		f.dialRawPeer(endpoint).dropAllPackets()
	}
	successor := f.createClient()
	require.ErrorContains(t, f.callServer(successor, endpoint), "too many connections")
	waitUntil(t, "the successor is admitted", func() bool { return f.callServer(successor, endpoint) == nil })
	idle.sendRequest(1, createChunk(1, 0))
	for requestID := uint64(0); requestID != 1; {
		requestID, _ = idle.receiveFrame()
	}
}

func TestConnectionsOfOneIdentityLeaveDescriptors(t *testing.T) {
	const descriptorLimit = 80
	f := newFixture(t)
	endpoint := f.startServerWithLimit(descriptorLimit)
	tlsConfig := f.createTLS(clientPeer)
	var clients []*transport.Client
	for range descriptorLimit * 2 / 5 {
		clients = append(clients, f.createClientWithTLS(tlsConfig))
		require.NoError(t, f.callServer(clients[len(clients)-1], endpoint))
	}
	refused := f.createClientWithTLS(tlsConfig)
	require.ErrorContains(t, f.callServer(refused, endpoint), "too many connections with this certificate's identity")
	require.NoError(t, f.callServer(clients[0], endpoint), "an existing connection")
	clients[0].Close()
	waitUntil(t, "the refused client has the closed connection's share", func() bool { return f.callServer(refused, endpoint) == nil })

	require.NoError(t, f.callServer(f.createClientWithTLS(f.createTLS(transport.Peer{Role: transport.RoleClient, Name: "other"})), endpoint))
	nodeTLS := f.createTLS(nodePeer)
	for range descriptorLimit / 2 {
		require.NoError(t, f.callServer(f.createClientWithTLS(nodeTLS), endpoint), "a server has no limit")
	}
}

func TestUnansweredRequestsTakeBoundedMemory(t *testing.T) {
	t.Parallel()
	const connectionCount, requestCount, requestSize = 8, 8, 1 << 20
	f := newFixture(t)
	handler, requests := newHoldingHandler()
	server, endpoint := f.startServer(handler)
	tlsConfig, request := f.createTLS(clientPeer), createChunk(requestSize, 1)
	var results []<-chan error
	startRequest := func(client *transport.Client, class transport.TrafficClass) {
		results = append(results, startCall(client, endpoint, class, request))
	}
	createClient := func(tlsConfig *tls.Config) *transport.Client {
		client := f.createClientWithTLS(tlsConfig)
		client.SetCallTimeout(time.Hour)
		return client
	}
	// The server reads the first requests before the others wait, so no reservation can time out.
	var held []heldRequest
	for client := createClient(tlsConfig); len(held) < transport.MaxPeerBulkSize/requestSize; {
		startRequest(client, transport.ClassBulk)
		held = append(held, receiveValue(t, requests))
	}
	for range connectionCount {
		client := createClient(tlsConfig)
		for range requestCount {
			startRequest(client, transport.ClassBulk)
		}
	}
	waitUntil(t, "each further connection waits or is read", func() bool { return server.CountWaitingFrames() == connectionCount || len(requests) > 0 })
	require.Empty(t, requests, "requests beyond the identity's share")

	startRequest(createClient(tlsConfig), transport.ClassCommit)
	receiveValue(t, requests).sendEcho()
	startRequest(createClient(f.createTLS(transport.Peer{Role: transport.RoleClient, Name: "other"})), transport.ClassBulk)
	receiveValue(t, requests).sendEcho()
	require.Equal(t, connectionCount, server.CountWaitingFrames(), "another class and another identity have passed")

	for _, request := range held {
		request.sendEcho()
	}
	for range connectionCount * requestCount {
		receiveValue(t, requests).sendEcho()
	}
	for _, result := range results {
		require.NoError(t, receiveValue(t, result))
	}
}
