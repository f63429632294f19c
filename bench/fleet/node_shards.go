package main

import (
	cryptorand "crypto/rand"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const (
	deltasPerRecord = 2
	// A delta changes the first deltaSize bytes of a block to a repetition of the checkpoint's version.
	deltaSize           = 200
	blocksPerMiB        = 1 << 20 / placement.BlockSize
	readSenderCount     = 6
	maxPendingReadCount = 512
)

// syntheticShard is the only shard of a database that has no log.
type syntheticShard struct {
	*nodeLoad
	network transport.Network
	request wire.WriteShard
	seed    uint64
	// versions has the last acknowledged version of each block.
	versions          []atomic.Uint64
	previous, content []byte
}

func createRandomBytes(size uint) []byte {
	data := make([]byte, size)
	_, _ = cryptorand.Read(data) // It never fails.
	return data
}

func (l *nodeLoad) createShards() (shards []*syntheticShard, err error) {
	var loads errgroup.Group
	for index := range int(l.shardCount) {
		name := fmt.Sprint("shard-", index)
		s := &syntheticShard{
			nodeLoad: l, network: l.networks[index%len(l.networks)], seed: delta.GetSeed(name),
			versions: make([]atomic.Uint64, l.shardSizeMiB*blocksPerMiB), previous: createRandomBytes(placement.BlockSize),
		}
		s.content = append(s.content, s.previous...)
		s.request.Guard = wire.Guard{Claim: l.getClaim(name, l.clusterMap.Layout.GetShardGroup(name, 0)), Deadline: l.deadline}
		shards = append(shards, s)
		loads.Go(s.loadBlocks)
	}
	return shards, loads.Wait()
}

// beginBatch prepares the first part of the next version.
func (s *syntheticShard) beginBatch() *wire.ShardPart {
	part := &s.request.Part
	*part = wire.ShardPart{Base: part.Target, Target: part.Target + 1, StreamID: rand.Uint64(), BlockCount: uint64(len(s.versions)), Deltas: part.Deltas[:0]}
	for offset := 0; offset < deltaSize; offset += 8 {
		binary.LittleEndian.PutUint64(s.content[offset:], part.Target)
		binary.LittleEndian.PutUint64(s.previous[offset:], ^part.Target)
	}
	return part
}

func (s *syntheticShard) loadBlocks() error {
	part := s.beginBatch()
	for index := range part.BlockCount {
		part.Deltas = delta.AppendWholeBlock(part.Deltas, index, delta.ComputeChecksum(s.seed, index, s.content), s.content)
		if part.IsLast = index+1 == part.BlockCount; (index+1)%blocksPerMiB == 0 {
			if err := s.writePart(); err != nil {
				return err
			}
			part.Index, part.Deltas = part.Index+1, part.Deltas[:0]
		}
	}
	return nil
}

// writePart repeats the request while the node is overloaded.
func (s *syntheticShard) writePart() error {
	for {
		if _, err := transport.Call(s.ctx, s.network, s.endpoint, transport.ClassBulk, &s.request); !isOverloadError(err) {
			return err
		}
	}
}

func (s *syntheticShard) sendCheckpoint(finish func(error)) {
	part := s.beginBatch()
	part.IsLast = true
	var indexes []uint64
	maxGap := 2*max(part.BlockCount/(checkpointRecordCount*deltasPerRecord), 1) - 1
	for index := rand.N(maxGap); index < part.BlockCount; index += 1 + rand.N(maxGap) {
		part.Deltas = delta.AppendDifference(part.Deltas, index, delta.ComputeChecksum(s.seed, index, s.content), s.previous, s.content)
		indexes = append(indexes, index)
	}
	err := s.writePart()
	if err == nil {
		for _, index := range indexes {
			s.versions[index].Store(part.Target)
		}
	}
	finish(err)
}

func (s *syntheticShard) sendRead(network transport.Network, finish func(error)) {
	index := rand.Uint64N(uint64(len(s.versions)))
	minVersion := max(s.versions[index].Load(), 1)
	request := &wire.ReadBlocks{Route: s.request.Route, FirstBlock: index, BlockCount: 1, MinVersion: 1, MaxVersion: math.MaxUint64}
	s.sendRequest(network, transport.ClassRead, request, func(body wire.Message) error {
		blocks, isRange := body.(*wire.BlockRange)
		if !isRange || len(blocks.Checksums) != 1 || blocks.Checksums[0] != delta.ComputeChecksum(s.seed, index, blocks.Data) {
			return fmt.Errorf("block %d of %s is missing or has a wrong checksum", index, request.Name)
		}
		if version := binary.LittleEndian.Uint64(blocks.Data); version < minVersion {
			return fmt.Errorf("block %d of %s has version %d, expected at least %d", index, request.Name, version, minVersion)
		}
		return nil
	}, finish)
}
