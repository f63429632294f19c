package volume

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/observable"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	databaseName = "model"
	replicaCount = 3
)

// modelCluster stores one database as the storage nodes do, with the weakest
// guarantees that package quorum gives. It runs under testing/synctest.
type modelCluster struct {
	t      testing.TB
	layout placement.Layout

	mutex  sync.Mutex
	random *rand.Rand
	// maxLatency delays each call, and failureRate fails it, at random.
	maxLatency  time.Duration
	failureRate float64
	// checkPart, if set, can delay or fail each part of a batch. It runs without the mutex.
	checkPart func(deltas []byte) error
	// replyLatency delays the replies to ReadBlocks.
	replyLatency time.Duration
	// readError, if set, is the result of ReadBlocks.
	readError error

	epoch      uint64
	nonceCount uint64
	checkpoint wire.Checkpoint
	head       wire.Position
	records    []wire.Record
	chunks     map[wire.ChunkID][]byte
	shards     [][replicaCount]modelReplica
	callCounts map[string]int
}

type modelReplica struct {
	version, begun uint64
	blocks         map[uint64]modelBlock
}

type modelBlock struct {
	content  [blockSize]byte
	checksum uint64
	stamp    uint64
}

func newModelCluster(t testing.TB, seed uint64, layout placement.Layout) *modelCluster {
	c := &modelCluster{
		t: t, layout: layout, random: rand.New(rand.NewPCG(seed, 1)),
		chunks: map[wire.ChunkID][]byte{}, callCounts: map[string]int{},
		shards: make([][replicaCount]modelReplica, layout.ShardCount),
	}
	for shard := range c.shards {
		for replica := range replicaCount {
			c.shards[shard][replica].blocks = map[uint64]modelBlock{}
		}
	}
	return c
}

// openVolume fences the previous owner, as a takeover does.
func (c *modelCluster) openVolume(manager *Manager) *Volume {
	c.t.Helper()
	c.mutex.Lock()
	c.epoch++
	c.appendRecordLocked(quorum.Commit{Size: c.head.Size, Exists: true})
	opened := &modelSession{modelCluster: c, ownEpoch: c.epoch}
	recovery := &quorum.Recovery{Checkpoint: c.checkpoint, Records: slices.Clone(c.records)}
	c.mutex.Unlock()
	v, err := manager.openSession(c.t.Context(), opened, recovery)
	if err != nil {
		c.t.Fatal(err)
	}
	return v
}

func (c *modelCluster) update(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
}

// takeCallCounts returns the number of calls by method since the last time.
func (c *modelCluster) takeCallCounts() (counts map[string]int) {
	c.update(func() { counts, c.callCounts = c.callCounts, map[string]int{} })
	return counts
}

func (c *modelCluster) countStoredBlocks() (count int) {
	c.update(func() {
		for _, replicas := range c.shards {
			count += len(replicas[0].blocks)
		}
	})
	return count
}

func (c *modelCluster) appendRecordLocked(commit quorum.Commit) wire.Position {
	record := wire.Record{
		Position:         wire.Position{LSN: c.head.LSN + 1, Size: commit.Size, Exists: commit.Exists},
		PreviousChecksum: c.head.Checksum, OriginEpoch: c.epoch, Payload: slices.Clone(commit.Payload),
	}
	record.Checksum = record.ComputeChecksum()
	c.records, c.head = append(c.records, record), record.Position
	return c.head
}

func (c *modelCluster) setCheckpointLocked(checkpoint wire.Checkpoint) {
	c.checkpoint = checkpoint
	c.records = slices.DeleteFunc(c.records, func(record wire.Record) bool { return record.LSN <= checkpoint.LSN })
	maps.DeleteFunc(c.chunks, func(id wire.ChunkID, _ []byte) bool { return id.LSN <= checkpoint.LSN })
}

func (c *modelCluster) shouldFailLocked() bool { return c.random.Float64() < c.failureRate }

type modelSession struct {
	*modelCluster
	ownEpoch uint64
}

func (s *modelSession) GetName() string             { return databaseName }
func (s *modelSession) GetLayout() placement.Layout { return s.layout }

func (s *modelSession) GetStatus() (status quorum.SessionStatus) {
	s.update(func() {
		status = quorum.SessionStatus{Epoch: s.ownEpoch, LSN: s.head.LSN, Owner: wire.Owner{Token: s.ownEpoch}}
	})
	return status
}

func (s *modelSession) waitForNetwork() {
	var latency time.Duration
	s.update(func() { latency = time.Duration(s.random.ExpFloat64() * float64(s.maxLatency) / 4) })
	time.Sleep(latency)
}

// call runs handle under the mutex, unless the session is fenced or a failure is injected.
func (s *modelSession) call(method string, handle func() error) (err error) {
	s.waitForNetwork()
	s.update(func() {
		s.callCounts[method]++
		switch {
		case s.ownEpoch != s.epoch:
			err = quorum.ErrFailed
		case s.shouldFailLocked():
			err = quorum.ErrUnavailable
		default:
			err = handle()
		}
	})
	s.waitForNetwork()
	return err
}

func (s *modelSession) GetReadDeadline() *observable.Integer[int64] {
	return new(observable.Integer[int64])
}

func (s *modelSession) CheckLease() error {
	return s.call("CheckLease", func() error { return nil })
}

func (s *modelSession) Append(commit quorum.Commit) (position wire.Position, err error) {
	err = s.call("Append", func() error {
		position = s.appendRecordLocked(commit)
		if s.shouldFailLocked() {
			s.epoch++
			return errCommittedWithoutReply
		}
		return nil
	})
	return position, err
}

// SettleCommit is never called, because a lost reply also fences the session.
func (s *modelSession) SettleCommit(context.Context, func(wire.Record) error) error {
	return quorum.ErrFailed
}

var errCommittedWithoutReply = fmt.Errorf("%w: the record is stored, but the reply is lost", quorum.ErrFailed)

func (s *modelSession) GenerateNonce() (nonce uint64) {
	s.update(func() {
		s.nonceCount++
		nonce = s.nonceCount
	})
	return nonce
}

func (*modelSession) CheckGrowth(context.Context, uint64) error { return nil }

func (*modelSession) DelayWrite(context.Context, int) error { return nil }

func (*modelSession) ReleaseChunks() {}

func (*modelSession) ConfirmChunks(context.Context) (bool, error) { return true, nil }

func (s *modelSession) WriteChunk(payload []byte) (id wire.ChunkID, err error) {
	err = s.call("WriteChunk", func() error {
		id = wire.ChunkID{LSN: s.head.LSN + 1, Checksum: wire.ComputeChunkChecksum(payload)}
		if s.chunks[id] == nil { // A member keeps its first copy.
			s.chunks[id] = slices.Clone(payload)
		}
		return nil
	})
	return id, err
}

func (s *modelSession) ReadChunk(_ context.Context, id wire.ChunkID) (payload []byte, err error) {
	err = s.call("ReadChunk", func() error {
		if payload = s.chunks[id]; payload == nil {
			return wire.StatusNotFound
		}
		return nil
	})
	return payload, err
}

func (s *modelSession) ReadBlocks(_ context.Context, read quorum.BlockRead, verify func(*wire.BlockRange) error) error {
	if lastBlock := read.FirstBlock + uint64(read.BlockCount) - 1; read.Blocks == nil && s.layout.GetStripe(lastBlock) != s.layout.GetStripe(read.FirstBlock) {
		s.t.Errorf("read %+v crosses a stripe boundary", read)
	}
	var replies []*wire.BlockRange
	err := s.call("ReadBlocks", func() error {
		for _, index := range s.random.Perm(replicaCount) {
			replica := &s.shards[s.layout.GetShard(read.FirstBlock)][index]
			if replica.begun > read.MaxVersion {
				return wire.StatusShardAhead
			}
			if replica.version >= read.MinVersion {
				replies = append(replies, replica.readBlocks(read))
			}
		}
		return s.readError
	})
	if err != nil {
		return err
	}
	time.Sleep(s.replyLatency)
	for _, reply := range replies {
		err := verify(reply)
		if _, isCorrupt := errors.AsType[*quorum.CorruptBlockError](err); !isCorrupt {
			return err
		}
		s.update(func() { s.callCounts["ReportCorruption"]++ })
	}
	return errors.Join(quorum.ErrNoCopy, wire.StatusCorrupt)
}

func (r *modelReplica) readBlocks(read quorum.BlockRead) *wire.BlockRange {
	reply := &wire.BlockRange{AppliedLSN: r.version, MaxWrittenLSN: r.begun}
	for offset := range uint64(read.BlockCount) {
		block := r.blocks[read.FirstBlock+offset]
		if read.Blocks != nil {
			block = r.blocks[read.Blocks[offset]]
		}
		reply.Checksums, reply.Data = append(reply.Checksums, block.checksum), append(reply.Data, block.content[:]...)
	}
	return reply
}

type modelBatch struct {
	session   *modelSession
	shard     placement.ShardIndex
	base      uint64
	target    wire.Position
	nextBlock uint64
	// lateReplica is left behind. It is replicaCount if none is.
	lateReplica int
}

func (s *modelSession) StartBatch(shard placement.ShardIndex, base uint64, target wire.Position) batch {
	started := &modelBatch{session: s, shard: shard, base: base, target: target, lateReplica: replicaCount}
	s.update(func() {
		s.callCounts["StartBatch"]++
		if s.failureRate > 0 {
			started.lateReplica = s.random.IntN(2 * replicaCount)
		}
		replicas := &s.shards[shard]
		newest := slices.MaxFunc(replicas[:], func(a, b modelReplica) int { return int(a.version) - int(b.version) })
		for index := range replicas {
			if replicas[index].version < base {
				replicas[index] = modelReplica{newest.version, newest.begun, maps.Clone(newest.blocks)}
			}
		}
	})
	return started
}

func (b *modelBatch) WritePart(_ context.Context, deltas []byte, isLast bool) error {
	s := b.session
	var checkPart func([]byte) error
	if s.update(func() { checkPart = s.checkPart }); checkPart != nil {
		if err := checkPart(deltas); err != nil {
			return err
		}
	}
	return s.call("WritePart", func() error {
		blocks := b.parseBlocks(deltas)
		for index := range replicaCount {
			if s.shouldFailLocked() {
				return quorum.ErrUnavailable
			}
			if index != b.lateReplica {
				b.applyBlocks(&s.shards[b.shard][index], blocks, isLast)
			}
		}
		return nil
	})
}

func (b *modelBatch) parseBlocks(deltas []byte) (blocks []delta.Block) {
	for len(deltas) > 0 {
		block, rest, err := delta.ParseBlock(deltas)
		if err != nil || block.Index < b.nextBlock || block.Index >= placement.CountBlocks(b.target.Size) ||
			b.session.layout.GetShard(block.Index) != b.shard {
			b.session.t.Errorf("batch %+v has block %d, error %v", b, block.Index, err)
			break
		}
		blocks, deltas, b.nextBlock = append(blocks, block), rest, block.Index+1
	}
	return blocks
}

func (b *modelBatch) applyBlocks(replica *modelReplica, blocks []delta.Block, isLast bool) {
	if replica.version < b.base || replica.begun > b.target.LSN {
		b.session.t.Errorf("batch %+v does not fit a replica at versions %d to %d", b, replica.version, replica.begun)
	}
	replica.begun = b.target.LSN
	for _, block := range blocks {
		stored, isStored := replica.blocks[block.Index]
		if !isStored && !block.IsWhole() {
			b.session.t.Errorf("batch %+v has a partial delta for block %d, which the replica lacks", b, block.Index)
		}
		block.Apply(stored.content[:])
		stored.checksum, stored.stamp = block.Checksum, b.target.LSN
		replica.blocks[block.Index] = stored
	}
	if isLast {
		replica.version = b.target.LSN
		maps.DeleteFunc(replica.blocks, func(index uint64, _ modelBlock) bool { return index >= placement.CountBlocks(b.target.Size) })
	}
}

func (s *modelSession) SetCheckpoint(_ context.Context, checkpoint wire.Checkpoint) error {
	return s.call("SetCheckpoint", func() error {
		s.setCheckpointLocked(checkpoint)
		if s.shouldFailLocked() {
			return quorum.ErrUnavailable
		}
		return nil
	})
}

func (s *modelSession) Close(_ context.Context, final *wire.Checkpoint) error {
	return s.call("Close", func() error {
		if final != nil {
			s.setCheckpointLocked(*final)
		}
		s.epoch++
		return nil
	})
}

func (*modelSession) GetCheckpointRequests() <-chan struct{} { return nil }

func (*modelSession) MoveLogHome(head wire.Position) wire.Position { return head }
