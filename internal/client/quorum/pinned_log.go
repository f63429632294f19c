package quorum

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/lease"
	"github.com/pumice-fleetworks/picket/internal/client/logreader"
	"github.com/pumice-fleetworks/picket/internal/client/shardclient"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

const maxPinnedReadAttemptCount = 4

// ErrPinLost reports that the nodes no longer keep the version that a reader has begun to read.
var ErrPinLost = shardclient.ErrPinLost

var errOtherVersion = errors.New("too few replicas are between the checkpoint and the last commit that the reader knows")

// pinnedLog keeps the content at the end of a log readable: the shards at its checkpoint, and the chunks of its records.
type pinnedLog struct {
	client *cluster.Client
	name   string
	// lease names the database, and is never acquired.
	lease  *lease.Lease
	loader *logreader.Loader

	mutex sync.Mutex
	log   Recovery
	// proof is nil until a BeginRead has succeeded.
	proof *historyProof
	// shardPins is indexed by shard. It may have nil for one without blocks, and is nil while nothing is pinned.
	shardPins []*shardclient.Pin
	// isInUse lasts from pinLog to endUse, and wasUsed until the next renewal.
	isInUse, wasUsed bool
	// renewalTime is on the client's clock. renewalTimer is nil while no renewal is scheduled.
	renewalTime  time.Duration
	renewalTimer *time.Timer
}

func (p *pinnedLog) getLog() Recovery {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.log
}

// pinLog replaces the log. It sends nothing if the earlier pins cover the new one. Each pin must fit on replicaCount replicas.
func (p *pinnedLog) pinLog(ctx context.Context, log Recovery, replicaCount int) error {
	startTime := p.client.Clock()
	p.mutex.Lock()
	if startTime-p.renewalTime > p.client.GetView().LeaseDuration/2 || log.GetOrigin() != p.log.GetOrigin() {
		p.releasePinsLocked()
	}
	pins, pinnedLSN := make([]*shardclient.Pin, len(log.Checkpoint.ShardVersions)), uint64(0)
	if p.isInUse, p.wasUsed = true, true; p.shardPins == nil {
		p.renewalTime = startTime
	} else {
		pinnedLSN = p.log.GetLast().LSN
	}
	copy(pins, p.shardPins)
	previous := p.log.Checkpoint
	p.mutex.Unlock()

	var pinners errgroup.Group
	// The replicas need not have a shard without blocks.
	for shard := range placement.ShardIndex(p.client.GetView().Layout.CountShards(log.Checkpoint.Size)) {
		version, lastLSN := log.Checkpoint.GetShardVersion(shard), log.GetLast().LSN
		if version > 0 && (pins[shard] == nil || version != previous.GetShardVersion(shard) ||
			pins[shard].CountReplicas(version, lastLSN) < replicaCount || pins[shard].HasMoved()) {
			pinners.Go(func() (err error) {
				defer panics.Capture(&err)
				pins[shard], err = p.pinShard(ctx, &log, shard, replicaCount)
				return err
			})
		}
	}
	var err error
	for _, request := range p.sendChunkPins(&log, pinnedLSN) {
		err = cmp.Or(err, request.replies.AwaitSuccesses(ctx, request.majority))
	}
	err = cmp.Or(pinners.Wait(), err)

	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err == nil {
		p.log, p.shardPins, pins = log, pins, p.shardPins
		p.scheduleRenewalLocked()
	}
	for _, unused := range pins {
		if unused != nil && !slices.Contains(p.shardPins, unused) {
			unused.Release()
		}
	}
	return err
}

func (p *pinnedLog) pinShard(ctx context.Context, log *Recovery, shard placement.ShardIndex, replicaCount int) (*shardclient.Pin, error) {
	pin, err := shardclient.PinShard(ctx, p.client, placement.GetShardName(p.name, log.GetOrigin()), shard)
	if err != nil {
		return nil, err
	}
	version := log.Checkpoint.GetShardVersion(shard)
	if pin.AwaitVersion(ctx, version); pin.CountReplicas(version, log.GetLast().LSN) < replicaCount {
		pin.Release()
		return nil, fmt.Errorf("pin shard %d: %w", shard, errOtherVersion)
	}
	return pin, nil
}

// tryPinCheckpoint is pinLog for the result of fetchCheckpoint, which it calls while it pins the shards of origin.
func (p *pinnedLog) tryPinCheckpoint(ctx context.Context, origin string, fetchCheckpoint func() (checkpoint wire.Checkpoint, isValid bool)) bool {
	startTime, pins := p.client.Clock(), make([]*shardclient.Pin, p.client.GetView().Layout.ShardCount)
	var pinners errgroup.Group
	for index := range pins {
		pinners.Go(func() (err error) {
			defer panics.Capture(&err)
			pins[index], err = shardclient.PinShard(ctx, p.client, placement.GetShardName(p.name, origin), placement.ShardIndex(index))
			return err
		})
	}
	checkpoint, isValid := fetchCheckpoint()
	isValid = pinners.Wait() == nil && isValid && checkpoint.Origin == origin
	p.mutex.Lock()
	p.releasePinsLocked()
	if p.shardPins, p.renewalTime = pins, startTime; isValid {
		p.log = Recovery{Checkpoint: checkpoint}
	}
	p.mutex.Unlock()
	if isValid = isValid && p.pinLog(ctx, Recovery{Checkpoint: checkpoint}, 1) == nil; !isValid {
		p.ReleasePins()
	}
	return isValid
}

type chunkPinRequest struct {
	replies  *fanout.Collector
	majority int
}

// sendChunkPins creates or renews the pin of each record above afterLSN that has chunks.
func (p *pinnedLog) sendChunkPins(log *Recovery, afterLSN uint64) (requests []chunkPinRequest) {
	view := p.client.GetView()
	for index := len(log.Records) - 1; index >= 0 && log.Records[index].LSN > afterLSN; index-- {
		if record := &log.Records[index]; wire.GetRecordKind(record.Payload) == wire.RecordChunkIndex {
			address := p.findAddress(log, record.LSN)
			replies := p.client.SendToMembers(view, address, transport.ClassControl, func(route wire.Route, _ placement.NodeID) wire.Message {
				return &wire.PinChunks{Route: route, LSN: record.LSN}
			})
			requests = append(requests, chunkPinRequest{replies, view.GetLogGroup(address).CountMajority()})
		}
	}
	return requests
}

func (p *pinnedLog) findAddress(log *Recovery, lsn uint64) cluster.LogAddress {
	previous, _ := log.FindPosition(lsn - 1)
	return cluster.LogAddress{Name: p.name, Group: previous.Next}
}

func (p *pinnedLog) endUse() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isInUse = false
}

func (p *pinnedLog) scheduleRenewalLocked() {
	if p.renewalTimer == nil {
		p.renewalTimer = time.AfterFunc(p.client.GetView().LeaseDuration/timing.RenewalsPerLease, p.renewPins)
	}
}

// renewPins releases the pins of an idle reader instead, because nodes copy each block that changes under a pin.
func (p *pinnedLog) renewPins() {
	defer panics.Recover(func(err error) { p.client.Logger.Error("cannot renew pins", "database", p.name, "error", err) })
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.client.Clock()
	mayHaveExpired := now-p.renewalTime > p.client.GetView().LeaseDuration/2
	if p.renewalTimer = nil; p.shardPins == nil || p.client.GetContext().Err() != nil || !p.isInUse && (!p.wasUsed || mayHaveExpired) {
		p.releasePinsLocked()
		return
	}
	if p.wasUsed = false; !mayHaveExpired {
		p.renewalTime = now
	}
	for _, pin := range p.shardPins {
		if pin != nil {
			pin.Renew()
		}
	}
	p.sendChunkPins(&p.log, 0)
	// The client may learn of a restart only from the probe, and the next renewal could find no known process.
	if p.isInUse && p.proof != nil {
		go p.extendProof(p.proof)
	}
	p.scheduleRenewalLocked()
}

// ReleasePins frees all that the reader holds on the nodes.
func (p *pinnedLog) ReleasePins() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.releasePinsLocked()
}

// releasePinsLocked lets the pins of chunks expire, because other readers may share them.
func (p *pinnedLog) releasePinsLocked() {
	for _, pin := range p.shardPins {
		if pin != nil {
			pin.Release()
		}
	}
	p.shardPins = nil
}

// BorrowPin returns the pin of a shard that has blocks at the checkpoint. It replaces a lost pin if the replicas still have that version.
func (p *pinnedLog) BorrowPin(ctx context.Context, shard placement.ShardIndex) (pin *shardclient.Pin, release func(), err error) {
	return p.borrowOtherPin(ctx, shard, nil)
}

// borrowOtherPin is BorrowPin that also tries to replace failedPin, whose remaining replicas do not answer.
func (p *pinnedLog) borrowOtherPin(ctx context.Context, shard placement.ShardIndex, failedPin *shardclient.Pin) (pin *shardclient.Pin, release func(), err error) {
	p.mutex.Lock()
	log, proof, pins := p.log, p.proof, p.shardPins
	if int(shard) < len(pins) {
		pin = pins[shard]
	}
	p.mutex.Unlock()
	if pin == nil {
		return nil, nil, fmt.Errorf("%w: shard %d is not pinned", ErrPinLost, shard)
	}
	hasReplica := pin.CountReplicas(log.Checkpoint.GetShardVersion(shard), log.GetLast().LSN) > 0
	if hasReplica && pin != failedPin {
		return pin, func() {}, nil
	}
	replacement, err := p.pinShardAgain(ctx, log, proof, shard)
	if err != nil && hasReplica {
		return pin, func() {}, nil // Its replica may answer again.
	} else if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrPinLost, err)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if int(shard) >= len(p.shardPins) || p.shardPins[shard] != pin {
		return replacement, replacement.Release, nil
	}
	p.shardPins[shard] = replacement
	return replacement, pin.Release, nil
}

// ReadBlocks passes one replica's answer after another to verify, until it returns nil.
func (p *pinnedLog) ReadBlocks(ctx context.Context, read BlockRead, verify func(*wire.BlockRange) error) error {
	shard := p.client.GetView().Layout.GetShard(read.FirstBlock)
	var failedPin *shardclient.Pin
	readAtPin := func() error {
		pin, release, err := p.borrowOtherPin(ctx, shard, failedPin)
		if err != nil {
			return err
		}
		defer release()
		// A replica's refusal of an earlier transaction's prefetch would look like the loss of the pin.
		if lastLSN := new(p.getLog()).GetLast().LSN; read.MaxVersion < lastLSN {
			return fmt.Errorf("%w: the read is at LSN %d, expected %d", ErrPinLost, read.MaxVersion, lastLSN)
		}
		err = pin.ReadBlocks(ctx, read, failedPin == nil, verify)
		failedPin = pin
		return err
	}
	err := readAtPin()
	// A concurrent read may replace the pin that the second attempt uses.
	for attemptCount := 1; attemptCount < maxPinnedReadAttemptCount && errors.Is(err, wire.StatusPinLost); attemptCount++ {
		if attemptCount > 1 && p.hasPin(failedPin) {
			break
		}
		err = readAtPin()
	}
	return err
}

func (p *pinnedLog) hasPin(pin *shardclient.Pin) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Contains(p.shardPins, pin)
}

// ReadChunk returns the verified content of a chunk.
func (p *pinnedLog) ReadChunk(ctx context.Context, id wire.ChunkID) ([]byte, error) {
	payload, err := logreader.ReadPinnedChunk(ctx, p.client, p.findAddress(new(p.getLog()), id.LSN), id)
	shortfall, isShortfall := errors.AsType[*fanout.ShortfallError](err)
	if !isShortfall || !errors.Is(err, ErrNoCopy) || !errors.Is(err, wire.StatusNotFound) {
		return payload, err
	}
	holders := slices.DeleteFunc(slices.Clone(shortfall.Failures), func(failure fanout.Response) bool { return errors.Is(failure.Err, wire.StatusNotFound) })
	if 2*len(holders) < len(shortfall.Failures) {
		// A checkpoint has freed the chunk, so a corrupt copy of it says nothing about the database.
		return nil, fmt.Errorf("%w: %w: %s", ErrPinLost, ErrNoCopy, shortfall.Error())
	}
	return nil, fmt.Errorf("%w: %w", ErrPinLost, err)
}
