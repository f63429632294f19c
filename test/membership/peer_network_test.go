package membership_test

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/test/harness"
)

// peerNetwork forwards the connections between the monitors' etcd servers, and can cut one monitor off in both directions.
type peerNetwork struct {
	cluster *harness.Cluster

	mutex       sync.Mutex
	connections []net.Conn
	// connectedProcessIDs has, by index, the monitors that still reach each other. It is nil while all do.
	connectedProcessIDs map[int]int
	// sockets has the link targets of all TCP sockets, from a read that began at socketsTime.
	sockets     map[socketAddresses]string
	socketsTime time.Time
}

type socketAddresses struct{ local, remote string }

// startPeerNetwork restarts cluster with each etcd server on another port, and listens on its former one.
func startPeerNetwork(t *testing.T, cluster *harness.Cluster) *peerNetwork {
	t.Helper()
	network := &peerNetwork{cluster: cluster}
	cluster.Stop()
	for index, monitor := range cluster.ListMonitors() {
		settings, err := config.Load[config.Monitor](monitor.GetPath(".json"))
		require.NoError(t, err)
		listener, err := net.Listen("tcp", settings.GetSelf().PeerAddress)
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		address := listener.Addr().(*net.TCPAddr) // Each server has its own IP address.
		settings.PeerListenAddress = fmt.Sprintf("%v:%d", address.IP, address.Port+1)
		require.NoError(t, config.Save(monitor.GetPath(".json"), settings))
		go func() {
			for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
				go network.forwardConnection(client, index, settings.PeerListenAddress)
			}
		}()
	}
	cluster.Start()
	return network
}

// isolateMonitor closes all connections. The other monitors then dial each other again.
func (n *peerNetwork) isolateMonitor(isolatedIndex int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.connectedProcessIDs = map[int]int{}
	for index, monitor := range n.cluster.ListMonitors() {
		if index != isolatedIndex {
			n.connectedProcessIDs[index] = monitor.GetProcessID()
		}
	}
	for _, connection := range n.connections {
		_ = connection.Close() // It may be closed already.
	}
}

func (n *peerNetwork) endIsolation() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.connectedProcessIDs = nil
}

func (n *peerNetwork) admitConnection(client net.Conn, serverIndex int) bool {
	acceptTime := time.Now()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.connections = append(n.connections, client)
	if _, isConnected := n.connectedProcessIDs[serverIndex]; !isConnected {
		return n.connectedProcessIDs == nil
	}
	socket := n.findClientSocket(client, acceptTime)
	for _, processID := range n.connectedProcessIDs {
		if hasDescriptor(processID, socket) {
			return true
		}
	}
	return false
}

func (n *peerNetwork) forwardConnection(client net.Conn, serverIndex int, serverAddress string) {
	defer func() { _ = client.Close() }()
	if !n.admitConnection(client, serverIndex) {
		return
	}
	server, err := net.Dial("tcp", serverAddress)
	if err != nil {
		return
	}
	go func() {
		_, _ = io.Copy(server, client) // The end of either direction closes both.
		_ = server.Close()
	}()
	_, _ = io.Copy(client, server)
}

// findClientSocket returns the link target of the descriptor at the other end of accepted.
// It returns "" if a concurrent change of the kernel's table hides that socket. It requires mutex.
func (n *peerNetwork) findClientSocket(accepted net.Conn, acceptTime time.Time) string {
	// On a busy machine a read takes longer than the interval of the isolated monitor's dials, so each serves all waiting connections.
	if !n.socketsTime.After(acceptTime) {
		n.socketsTime = time.Now()
		n.sockets = readSockets()
	}
	formatAddress := func(address net.Addr) string {
		return fmt.Sprintf("%08X:%04X", binary.NativeEndian.Uint32(address.(*net.TCPAddr).IP.To4()), address.(*net.TCPAddr).Port)
	}
	return n.sockets[socketAddresses{formatAddress(accepted.RemoteAddr()), formatAddress(accepted.LocalAddr())}]
}

func readSockets() map[socketAddresses]string {
	const localField, remoteField, inodeField = 1, 2, 9
	sockets := map[socketAddresses]string{}
	table, _ := os.ReadFile("/proc/net/tcp")
	for line := range strings.Lines(string(table)) {
		if fields := strings.Fields(line); len(fields) > inodeField {
			sockets[socketAddresses{fields[localField], fields[remoteField]}] = "socket:[" + fields[inodeField] + "]"
		}
	}
	return sockets
}

func hasDescriptor(processID int, target string) bool {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", processID)) // The pattern is well-formed.
	return slices.ContainsFunc(paths, func(path string) bool {
		actual, err := os.Readlink(path)
		return err == nil && actual == target
	})
}
