package main

import (
	"crypto/rand"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayProxyDelaysAndPreservesAStream(t *testing.T) {
	t.Parallel()
	const delay = 50 * time.Millisecond
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	expected := make([]byte, 40*delayedReadSize)
	_, _ = rand.Read(expected)
	go func() {
		if connection, err := listener.Accept(); err == nil {
			_, _ = io.CopyN(connection, connection, int64(len(expected)))
			_ = connection.Close()
		}
	}()
	address, err := startDelayProxy(t.Context(), listener.Addr().String(), delay)
	require.NoError(t, err)
	client, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer func() { _ = client.Close() }()

	startTime := time.Now()
	go func() { _, _ = client.Write(expected) }()
	actual := make([]byte, 1)
	_, err = io.ReadFull(client, actual)
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(startTime), delay)
	remainder, err := io.ReadAll(client) // It ends when the proxy passes on the server's close.
	require.NoError(t, err)
	require.Equal(t, expected, append(actual, remainder...))
}
