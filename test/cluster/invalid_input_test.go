package cluster_test

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

func TestInvalidOpenReportsItsCause(t *testing.T) {
	runForEachInterface(t, func(t *testing.T, clientInterface harness.Interface) {
		cluster := harness.StartCluster(t)
		foreignConfig := cluster.LoadClientConfig()
		foreignConfig.Credentials = harness.StartCluster(t, "--nodes", "3", "--monitors", "1").LoadClientConfig().Credentials
		foreignConfigPath := cluster.SaveClientConfig(foreignConfig)
		// With the right authority the client accepts the nodes, and the nodes reject the client.
		foreignConfig.AuthorityFile = cluster.LoadClientConfig().AuthorityFile
		foreignCertificatePath := cluster.SaveClientConfig(foreignConfig)
		proxies, unreachableConfigPath := cluster.StartProxies()
		for _, proxy := range proxies {
			proxy.Requests.Hold()
		}
		for _, testCase := range []struct {
			name, database, configPath, expectedCause string
			expectedCode                              int
		}{
			{"missing configuration", "name", filepath.Join(cluster.Directory, "missing.json"), "missing.json", sqlclient.CodeCantOpen},
			{"unreachable cluster", "name", unreachableConfigPath, "unavailable", sqlclient.CodeIOError},
			{"authority of another cluster", "name", foreignConfigPath, "certificate", sqlclient.CodeCantOpen},
			{"certificate of another cluster", "name", foreignCertificatePath, "certificate", sqlclient.CodeCantOpen},
			{"oversized name", strings.Repeat("x", wire.MaxNameSize+1), "", "invalid database name", sqlclient.CodeCantOpen},
			{"control character in the name", "a%0Ab", "", "invalid database name", sqlclient.CodeCantOpen},
			{"name that is not UTF-8", "a%FFb", "", "invalid database name", sqlclient.CodeCantOpen},
		} {
			client := cluster.StartClientWithOptions(harness.ClientOptions{Interface: clientInterface, Database: testCase.database, ConfigPath: testCase.configPath})
			client.MustClose() // Returns once the process is ready.
			startTime := time.Now()
			_, err := client.Execute("CREATE TABLE item(id)")
			if elapsed := time.Since(startTime); sqlclient.GetCode(err) != testCase.expectedCode || elapsed > failureTimeout {
				t.Errorf("%s: open returned %v after %v, expected result code %d within %v", testCase.name, err, elapsed, testCase.expectedCode, failureTimeout)
			} else if !strings.Contains(err.Error(), testCase.expectedCause) {
				t.Errorf("%s: open returned %q, expected it to contain %q", testCase.name, err, testCase.expectedCause)
			}
			client.MustClose() // The process is still running.
		}
		createLedger(cluster.StartClient(clientInterface, "name"))
	})
}

const frameRequestID = 1

func encodeFrame(declaredSize int, payload []byte) []byte {
	return append(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(nil, uint32(declaredSize)), frameRequestID), payload...)
}

// exchangeFrame sends a frame to a node on a new connection, and returns the reply.
func exchangeFrame(t *testing.T, cluster *harness.Cluster, node *harness.Server, frame []byte) (reply wire.Reply, err error) {
	tlsConfig, err := cluster.LoadClientConfig().LoadTLS()
	if err != nil {
		return reply, err
	}
	tlsConfig.ServerName, tlsConfig.NextProtos = transport.AnyNodeName, wire.ListProtocols()
	connection, err := (&tls.Dialer{Config: tlsConfig}).DialContext(t.Context(), "tcp", node.LoadNodeConfig().Address)
	if err != nil {
		return reply, err
	}
	defer func() { _ = connection.Close() }()
	if err := connection.SetDeadline(time.Now().Add(failureTimeout)); err != nil {
		return reply, err
	}
	if _, err := connection.Write(append([]byte{byte(transport.ClassCommit)}, frame...)); err != nil {
		return reply, err
	}
	if err := binary.Read(connection, binary.LittleEndian, new(transport.TrafficClass)); err != nil {
		return reply, err
	}
	var header struct {
		PayloadSize uint32
		RequestID   uint64
	}
	var payload []byte
	// The node announces its history before its first reply.
	for header.RequestID != frameRequestID {
		if err := binary.Read(connection, binary.LittleEndian, &header); err != nil {
			return reply, err
		}
		payload = make([]byte, header.PayloadSize)
		if _, err := io.ReadFull(connection, payload); err != nil {
			return reply, err
		}
	}
	return reply, codec.DecodeValue(payload, &reply)
}

func TestNodeRejectsInvalidMessages(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	writers := startWriters(cluster)
	encodeRequest := func(request wire.Message, omittedSize int) []byte {
		payload := codec.AppendValue(nil, &wire.Request{Body: request})
		return encodeFrame(len(payload)-omittedSize, payload[:len(payload)-omittedSize])
	}
	clusterMap := cluster.GetNode(0).FetchMap()
	const invalidName = "a\x00b"
	group := clusterMap.Groups[clusterMap.Layout.GetLockGroup(invalidName)]
	invalidRoute := wire.Route{Name: invalidName, Generation: group.Generation, Joined: placement.InitialVersion}
	frames := map[string][]byte{
		"empty message":        encodeFrame(0, nil),
		"unknown message type": encodeFrame(1, []byte{127}),
		"truncated message":    encodeRequest(&wire.Append{Records: []wire.GuardedRecord{{Record: wire.Record{Payload: []byte("payload")}}}}, 3),
		"oversized message":    encodeFrame(wire.MaxMessageSize+1, nil),
		"invalid name":         encodeRequest(&wire.Acquire{Route: invalidRoute, Epoch: 1}, 0),
	}
	for _, node := range cluster.ListNodes() {
		for name, frame := range frames {
			if reply, err := exchangeFrame(t, cluster, node, frame); err != nil || reply.Status != wire.StatusInvalid || reply.Detail == "" {
				t.Errorf("%s, %s: reply %+v, error %v, expected %q with a detail", node.Name, name, reply, err, wire.StatusInvalid)
			}
		}
	}
	waitForCommits(t, writers)
	stopWriters(t, writers)
	waitUntilHealthy(t, cluster)
}
