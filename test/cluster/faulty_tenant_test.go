package cluster_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/test/harness"
)

// faultyTenant sends well-formed requests with extreme values, as the owner of its own databases.
type faultyTenant struct {
	t          *testing.T
	network    transport.Network
	clusterMap *placement.Map
	random     *rand.Rand
}

// fillValue gives one in four fields an extreme value, so that most requests pass the other fields' checks.
func (f *faultyTenant) fillValue(value reflect.Value) {
	isExtreme := f.random.IntN(4) == 0
	switch value.Kind() {
	case reflect.Bool:
		value.SetBool(f.random.IntN(2) == 0)
	case reflect.String:
		if isExtreme {
			value.SetString([]string{"a/other", "\x00", strings.Repeat("x", 3<<20)}[f.random.IntN(3)])
		}
	case reflect.Struct:
		for field, fieldValue := range value.Fields() {
			if field.IsExported() {
				f.fillValue(fieldValue)
			}
		}
	case reflect.Slice, reflect.Array:
		if count := f.random.IntN(3); value.Kind() == reflect.Slice {
			value.Set(reflect.MakeSlice(value.Type(), count, count))
		}
		for index := range value.Len() {
			f.fillValue(value.Index(index))
		}
	default:
		number := f.random.Uint64N(3)
		if isExtreme {
			number = []uint64{255, 1 << 20, 1<<32 - 1, placement.MaxRank, 1 << 63, math.MaxUint64 - 1, math.MaxUint64}[f.random.IntN(7)]
		}
		value.Set(reflect.ValueOf(number).Convert(value.Type()))
	}
}

// sendRequest gives each copy of request the route, the lease and the checksums that its receiver expects.
func (f *faultyTenant) sendRequest(name string, request wire.Message) (successCount int) {
	group := f.clusterMap.Groups[f.clusterMap.Layout.GetLockGroup(name)]
	for _, member := range group.Members {
		node := f.clusterMap.GetNode(member.Node)
		route := wire.Route{Name: name, Generation: f.clusterMap.Version, Joined: member.Joined}
		guard := wire.Guard{Claim: wire.Claim{Route: route, Epoch: 1, Token: 1}, Deadline: wire.NodeTime{BootID: node.BootID, Time: math.MaxInt64}}
		if field := reflect.ValueOf(request).Elem().FieldByName("Guard"); field.IsValid() {
			field.Set(reflect.ValueOf(guard))
		}
		switch request := request.(type) {
		case *wire.Append:
			for index := range request.Records {
				record := &request.Records[index]
				record.Guard, record.Record.Checksum = guard, record.Record.ComputeChecksum()
			}
		case *wire.WriteChunk:
			request.ID.Checksum = wire.ComputeChunkChecksum(request.Payload)
		case interface{ GetRoute() *wire.Route }:
			if request.GetRoute().Group < 3 {
				*request.GetRoute() = route
			} else {
				request.GetRoute().Name = name
			}
		}
		ctx, cancel := context.WithTimeout(f.t.Context(), 200*time.Millisecond)
		if _, err := transport.Call(ctx, f.network, transport.GetNodeEndpoint(node), transport.ClassBulk, request); err == nil {
			successCount++
		}
		cancel()
	}
	return successCount
}

func TestFaultyTenantStopsNoOtherTenant(t *testing.T) {
	t.Parallel()
	const groupCount, databaseCount = 2, 48
	cluster := harness.StartCluster(t, "--nodes", "3", "--monitors", "1", "--groups", fmt.Sprint(groupCount))
	cluster.MustRunPicket("cluster", "--dir", cluster.Directory, "add-client", "tenant", "--prefix", "a/")
	createLedger(cluster.StartClient(harness.Driver, "b/before"))
	tenant := faultyTenant{t, cluster.ConnectNetwork(filepath.Join(cluster.Directory, "tenant.json")), cluster.GetNode(0).FetchMap(), rand.New(rand.NewPCG(1, 1))}
	successCount := 0
	for index := range databaseCount {
		name := fmt.Sprint("a/", index)
		tenant.sendRequest(name, &wire.Acquire{Epoch: 1, Owner: wire.Owner{Token: 1}})
		for _, request := range []wire.Message{
			&wire.Append{}, &wire.WriteChunk{}, &wire.SetCheckpoint{}, &wire.SetCheckpoint{}, &wire.WriteShard{}, &wire.WriteHint{}, &wire.FenceShard{},
			&wire.ReadLog{}, &wire.ReadChunk{}, &wire.ReadBlocks{}, &wire.PinShard{}, &wire.ReadPinnedBlocks{}, &wire.PinChunks{}, &wire.ListVersions{},
			&wire.ListRecentBlocks{}, &wire.ListChecksums{}, &wire.MeasureSnapshots{}, &wire.ReportCorruption{}, &wire.ReportActivity{}, &wire.ListLocks{}, &wire.Seal{}, &wire.TrimLog{},
			&wire.ConfirmRecord{}, &wire.Handover{}, &wire.Renew{}, &wire.ListChangedBlocks{}, &wire.Acquire{},
		} {
			tenant.fillValue(reflect.ValueOf(request).Elem())
			successCount += tenant.sendRequest(name, request)
		}
		tenant.sendRequest(name, &wire.Release{Claim: wire.Claim{Epoch: 1, Token: 1}})
		tenant.sendRequest(name, &wire.FinishTakeover{})
	}
	require.Greater(t, successCount, 10*databaseCount, "accepted requests")
	for _, node := range cluster.ListNodes() {
		_, err := node.FindProcess()
		require.NoError(t, err)
	}
	cluster.Stop()
	cluster.Start()
	require.Contains(t, string(cluster.MustRunPicket("db", "list", "b/")), "b/before")
	for index := range 4 * groupCount {
		createLedger(cluster.StartClient(harness.Driver, fmt.Sprint("b/", index)))
	}
}
