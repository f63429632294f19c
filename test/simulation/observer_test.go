package simulation

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// The names of the counts that each seed must reach on average.
const (
	sealsName        = "seals"
	sharedFramesName = "shared frames"
)

// lockShard stands for the lock object in a fenceKey.
const lockShard = -1

// fenceKey identifies a lock object or shard replica for as long as it cannot lose its epoch.
type fenceKey struct {
	name       string
	shard      int
	group      placement.LogGroup
	bootID     uint64
	generation uint64
}

type fence struct {
	epoch uint64
	time  time.Time
}

// recordKey identifies the record that a client last sent for an LSN.
type recordKey struct {
	client, name string
	lsn          uint64
}

// acknowledgement is a node's successful reply to an Append.
type acknowledgement struct {
	generation, joined uint64
	handledAt          time.Time
}

type entryKey struct {
	name       string
	lsn, epoch uint64
}

// observer checks the messages as they are sent, whether or not they arrive.
type observer struct {
	cluster *cluster

	mutex          sync.Mutex
	fences         map[fenceKey]fence
	entryChecksums map[entryKey]uint64
	// acknowledgements is indexed by node name at the second level.
	acknowledgements map[recordKey]map[string]acknowledgement
	sentChunks       map[recordKey][]wire.ChunkID
	sentRecords      map[recordKey]wire.GuardedRecord
	// opens holds each database's successful open with the highest epoch.
	opens          map[string]fence
	releasedTokens map[uint64]bool
	// checkpointLSNs holds, by database and then by node, the highest checkpoint that a home member has reported.
	checkpointLSNs map[string]map[string]uint64
	// storedCheckpointLSNs holds each database's highest checkpoint that a majority has reported.
	storedCheckpointLSNs map[string]uint64
	// deletedLSNs holds each database's highest checkpoint of a deletion. The members may purge every record up to it.
	deletedLSNs map[string]uint64
	// lastPayloads holds the latest record or chunk that each node has accepted.
	lastPayloads map[string][]byte
	// batchCopies holds the nodes that have acknowledged the last part of each batch.
	batchCopies map[batchKey]copySet
	chunkCopies map[chunkKey]map[placement.GroupIndex]copySet
	// checkpointCopies holds the home members that have reported each checkpoint, by database and LSN.
	checkpointCopies map[string]map[uint64]copySet
	// subscriber, if set, receives each successful reply.
	subscriber func(*simnet.Message)
}

func newObserver(c *cluster) *observer {
	return &observer{
		cluster: c, fences: map[fenceKey]fence{}, entryChecksums: map[entryKey]uint64{},
		acknowledgements: map[recordKey]map[string]acknowledgement{},
		sentChunks:       map[recordKey][]wire.ChunkID{}, sentRecords: map[recordKey]wire.GuardedRecord{},
		checkpointLSNs: map[string]map[string]uint64{}, storedCheckpointLSNs: map[string]uint64{}, deletedLSNs: map[string]uint64{},
		batchCopies: map[batchKey]copySet{}, chunkCopies: map[chunkKey]map[placement.GroupIndex]copySet{}, checkpointCopies: map[string]map[uint64]copySet{},
		opens: map[string]fence{}, releasedTokens: map[uint64]bool{}, lastPayloads: map[string][]byte{},
	}
}

// observeMessage is a simnet.Filter.
func (o *observer) observeMessage(message *simnet.Message) simnet.Action {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if message.Reply == nil {
		o.observeRequest(message)
	} else if message.Reply.Status == wire.StatusOK {
		o.observeSuccess(message)
		if o.subscriber != nil {
			o.subscriber(message)
		}
	}
	return simnet.Deliver
}

func (o *observer) setSubscriber(subscriber func(*simnet.Message)) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.subscriber = subscriber
}

func (o *observer) observeRequest(message *simnet.Message) {
	switch request := message.Request.(type) {
	case *wire.Release:
		o.releasedTokens[request.Token] = true
	case *wire.SetCheckpoint:
		o.releasedTokens[request.Token] = o.releasedTokens[request.Token] || request.ReleasesLease
		o.checkBatchCopies(request)
	case *wire.TrimLog:
		o.checkCheckpointCopies(request)
	case *wire.WriteChunk:
		key := recordKey{message.Client, request.Name, request.ID.LSN}
		o.sentChunks[key] = append(o.sentChunks[key], request.ID)
	case *wire.Append:
		for _, sent := range request.Records {
			o.sentRecords[recordKey{message.Client, sent.Name, sent.Record.LSN}] = sent
		}
	}
}

func (o *observer) observeSuccess(message *simnet.Message) {
	switch request := message.Request.(type) {
	case *wire.Acquire:
		o.raiseFence(message, &request.Route, lockShard, request.Epoch)
	case *wire.Seal:
		o.raiseFence(message, &request.Route, lockShard, request.Epoch)
		o.cluster.addCount(sealsName, 1)
	case *wire.FenceShard:
		o.raiseFence(message, &request.Route, int(request.Shard), request.Epoch)
	case *wire.WriteShard:
		o.checkFence(message, &request.Claim, int(request.Shard))
		o.addBatchCopy(message.Server, request)
	case *wire.WriteHint:
		o.addBatchCopy(message.Server, &request.WriteShard)
	case *wire.WriteChunk:
		o.checkFence(message, &request.Claim, lockShard)
		o.lastPayloads[message.Server] = request.Payload
		o.addChunkCopy(message.Server, request)
	case *wire.SetCheckpoint:
		o.addCheckpointCopy(message.Server, request)
		o.checkFence(message, &request.Claim, lockShard)
		o.addCheckpoint(message.Server, &request.Route, request.Checkpoint.LSN)
		o.observeTombstone(request)
	case *wire.ReadLog:
		o.addCheckpoint(message.Server, &request.Route, message.Reply.Body.(*wire.LogPage).Checkpoint.LSN)
	case *wire.Append:
		o.observeFrame(message, request)
	}
}

func (o *observer) observeFrame(message *simnet.Message, frame *wire.Append) {
	if len(frame.Records) > 1 {
		o.cluster.addCount(sharedFramesName, 1)
	}
	for index := range frame.Records {
		if isRefused(message.Reply, index) {
			o.cluster.addCount("refusals in shared frames", 1)
			continue
		}
		accepted := &frame.Records[index]
		o.checkFence(message, &accepted.Claim, lockShard)
		o.addAcknowledgement(message, accepted)
		o.lastPayloads[message.Server] = accepted.Record.Payload
	}
}

// isRefused reports whether the successful reply to an Append refuses the record at index.
func isRefused(reply *wire.Reply, index int) bool {
	result, hasRefusals := reply.Body.(*wire.AppendResult)
	return hasRefusals && slices.ContainsFunc(result.Refusals, func(refusal wire.Refusal) bool { return int(refusal.Index) == index })
}

func (o *observer) addCheckpoint(node string, route *wire.Route, lsn uint64) {
	// A merge names no generation, and also reads members that do not vote.
	if route.Group != placement.HomeGroup || route.Generation == 0 {
		return
	}
	if o.checkpointLSNs[route.Name] == nil {
		o.checkpointLSNs[route.Name] = map[string]uint64{}
	}
	reported := o.checkpointLSNs[route.Name]
	reported[node] = max(reported[node], lsn)
	majority := o.cluster.monitors.getGroupAt(o.cluster.Layout.GetLockGroup(route.Name), route.Generation).CountMajority()
	if lsns := slices.Sorted(maps.Values(reported)); len(lsns) >= majority {
		o.storedCheckpointLSNs[route.Name] = max(o.storedCheckpointLSNs[route.Name], lsns[len(lsns)-majority])
	}
}

func (o *observer) getStoredCheckpointLSN(name string) uint64 {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.storedCheckpointLSNs[name]
}

// getLogGroup returns the group to which the record was sent.
func (o *observer) getLogGroup(key recordKey) placement.LogGroup {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.sentRecords[key].Group
}

func getFenceKey(message *simnet.Message, route *wire.Route, shard int) fenceKey {
	return fenceKey{route.Name, shard, route.Group, message.Reply.Clock.BootID, route.Generation}
}

func (o *observer) raiseFence(message *simnet.Message, route *wire.Route, shard int, epoch uint64) {
	if key := getFenceKey(message, route, shard); epoch > o.fences[key].epoch {
		o.fences[key] = fence{epoch, time.Now()}
	}
}

func (o *observer) checkFence(message *simnet.Message, claim *wire.Claim, shard int) {
	if raised := o.fences[getFenceKey(message, &claim.Route, shard)]; claim.Epoch < raised.epoch && message.HandledAt.After(raised.time) {
		o.cluster.reportFailure("%s accepted %T of %s under epoch %d after it granted epoch %d (P2)",
			message.Server, message.Request, claim.Name, claim.Epoch, raised.epoch)
	}
	// A node that missed the fence has only the deadline, which a release does not shorten.
	if opened := o.opens[claim.Name]; claim.Epoch < opened.epoch && message.HandledAt.After(opened.time) &&
		!o.cluster.HasClockFaults && !o.releasedTokens[claim.Token] {
		o.cluster.reportFailure("%s accepted %T of %s under epoch %d after the open of epoch %d (P2)",
			message.Server, message.Request, claim.Name, claim.Epoch, opened.epoch)
	}
}

func (o *observer) addAcknowledgement(message *simnet.Message, request *wire.GuardedRecord) {
	record := &request.Record
	entry := entryKey{request.Name, record.LSN, request.Epoch}
	if checksum, isKnown := o.entryChecksums[entry]; isKnown && checksum != record.Checksum {
		o.cluster.reportFailure("nodes accepted two different records as %+v (P3)", entry)
	}
	o.entryChecksums[entry] = record.Checksum

	key := recordKey{message.Client, request.Name, record.LSN}
	if o.acknowledgements[key] == nil {
		o.acknowledgements[key] = map[string]acknowledgement{}
	}
	o.acknowledgements[key][message.Server] = acknowledgement{request.Generation, request.Joined, message.HandledAt}
}

func (o *observer) addOpen(name string, epoch uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if epoch > o.opens[name].epoch {
		o.opens[name] = fence{epoch, time.Now()}
	}
}

// listChunks returns the chunks that the record indexes. A client may upload others, and then abandon them.
func (o *observer) listChunks(key recordKey) (chunks []wire.ChunkID) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, id := range o.sentChunks[key] {
		if bytes.Contains(o.sentRecords[key].Record.Payload, binary.LittleEndian.AppendUint64(nil, id.Checksum)) && !slices.Contains(chunks, id) {
			chunks = append(chunks, id)
		}
	}
	return chunks
}

func (o *observer) getLastPayload(node string) []byte {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.lastPayloads[node]
}

func (o *observer) getAcknowledgements(key recordKey) map[string]acknowledgement {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return maps.Clone(o.acknowledgements[key])
}
