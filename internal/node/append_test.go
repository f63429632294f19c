package node

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/logstore"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

type channelResponder chan wire.Reply

func (r channelResponder) QueueReply(reply *wire.Reply)          { r <- *reply }
func (channelResponder) FlushReplies()                           {}
func (channelResponder) GetTrafficClass() transport.TrafficClass { return transport.ClassCommit }
func (channelResponder) IsAbandoned() bool                       { return false }

// BenchmarkAppend reports the median time to decode, check and index a record, without TLS and the flush.
// The node serves eight streams. Other memory replaces the processor's private caches between two frames.
func BenchmarkAppend(b *testing.B) {
	const streamCount, databaseCount, frameLength, checkpointInterval = 8, 133, 30, 2500
	directory, err := disk.OpenDirectory(b.TempDir())
	require.NoError(b, err)
	locks, err := logstore.Open(directory, "locks", logstore.Options{})
	require.NoError(b, err)
	defer func() { require.NoError(b, errors.Join(locks.Close(), directory.Close())) }()
	n := &Node{locks: locks, groups: make([]group, streamCount), options: Options{ID: 1, Clock: func() time.Duration { return time.Second }}}
	clusterMap := &placement.Map{Layout: placement.Layout{GroupCount: streamCount}, LeaseDuration: time.Minute}
	var streams [streamCount][]wire.GuardedRecord
	for index := range placement.GroupIndex(streamCount) {
		clusterMap.Groups = append(clusterMap.Groups, &placement.Group{Index: index, Members: []placement.Member{{Node: 1}}})
		for len(streams[index]) < databaseCount {
			route := wire.Route{Name: fmt.Sprint("tenant-", rand.Uint64()), Reading: wire.NodeTime{Time: time.Second}}
			if route.Group = clusterMap.Layout.GetLogGroup(route.Name, index); route.Group != placement.HomeGroup {
				streams[index] = append(streams[index], wire.GuardedRecord{
					Guard:  wire.Guard{Claim: wire.Claim{Route: route, Epoch: 1}, Deadline: wire.NodeTime{Time: time.Minute}},
					Record: wire.Record{Position: wire.Position{Next: route.Group}, Payload: make([]byte, 800)},
				})
			}
		}
	}
	n.clusterMap.Store(clusterMap)

	var durations []time.Duration
	var frame wire.Append
	var encoding []byte
	replies, otherMemory := make(channelResponder, 1), make([]byte, 2<<20)
	for b.Loop() {
		stream := streams[len(durations)%streamCount]
		frame.Records = frame.Records[:0]
		for _, index := range rand.Perm(databaseCount)[:frameLength] {
			next := &stream[index]
			if next.Record.LSN%checkpointInterval == checkpointInterval-1 {
				_, err := locks.GetDatabase(next.Name, clusterMap.Layout.ResolveLogGroup(next.Name, next.Group)).SetCheckpoint(wire.Checkpoint{Position: next.Record.Position})
				require.NoError(b, err)
			}
			next.Record.LSN++
			next.Record.Checksum = next.Record.ComputeChecksum()
			frame.Records = append(frame.Records, *next)
		}
		for offset := 0; offset < len(otherMemory); offset += 64 {
			otherMemory[offset]++
		}
		encoding = codec.AppendValue(encoding[:0], &wire.Request{Body: &frame})
		require.NoError(b, locks.WaitForSpace(2*len(encoding)))

		startTime := time.Now()
		var request wire.Request
		err := codec.DecodeValue(encoding, &request)
		n.HandleRequest(&transport.Peer{Role: transport.RoleAdmin}, request.Body, replies)
		wire.ReleaseRequest(request.Body)
		durations = append(durations, time.Since(startTime))
		require.NoError(b, err)

		locks.Flush()
		reply := <-replies
		require.NoError(b, reply.GetError())
		require.Nil(b, reply.Body)
	}
	slices.Sort(durations)
	b.ReportMetric(float64(durations[len(durations)/2]/frameLength), "ns/record")
}
