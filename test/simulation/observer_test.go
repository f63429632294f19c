package simulation

import (
	"maps"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// lockShard stands for the lock object in a fenceKey.
const lockShard = -1

// fenceKey identifies a lock object or shard replica for as long as it cannot lose its epoch.
type fenceKey struct {
	name       string
	shard      int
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
	generation, joined, checksum uint64
	handledAt                    time.Time
}

type entryKey struct {
	name       string
	lsn, epoch uint64
}

// observer checks the successful replies of the nodes, whether or not they arrive.
type observer struct {
	cluster *cluster

	mutex          sync.Mutex
	fences         map[fenceKey]fence
	entryChecksums map[entryKey]uint64
	// acknowledgements is indexed by node name at the second level.
	acknowledgements map[recordKey]map[string]acknowledgement
}

func newObserver(c *cluster) *observer {
	return &observer{
		cluster: c, fences: map[fenceKey]fence{}, entryChecksums: map[entryKey]uint64{},
		acknowledgements: map[recordKey]map[string]acknowledgement{},
	}
}

// observeMessage is a simnet.Filter.
func (o *observer) observeMessage(message *simnet.Message) simnet.Action {
	if message.Reply == nil || message.Reply.Status != wire.StatusOK {
		return simnet.Deliver
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	switch request := message.Request.(type) {
	case *wire.Acquire:
		o.raiseFence(message, &request.Route, lockShard, request.Epoch)
	case *wire.FenceShard:
		o.raiseFence(message, &request.Route, int(request.Shard), request.Epoch)
	case *wire.WriteShard:
		o.checkFence(message, &request.Claim, int(request.Shard))
	case *wire.WriteChunk:
		o.checkFence(message, &request.Claim, lockShard)
	case *wire.SetCheckpoint:
		o.checkFence(message, &request.Claim, lockShard)
	case *wire.Append:
		o.checkFence(message, &request.Claim, lockShard)
		o.addAcknowledgement(message, request)
	}
	return simnet.Deliver
}

func getFenceKey(message *simnet.Message, route *wire.Route, shard int) fenceKey {
	return fenceKey{route.Name, shard, message.Reply.Clock.BootID, route.Generation}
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
}

func (o *observer) addAcknowledgement(message *simnet.Message, request *wire.Append) {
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
	o.acknowledgements[key][message.Server] = acknowledgement{request.Generation, request.Joined, record.Checksum, message.HandledAt}
}

func (o *observer) getAcknowledgements(key recordKey) map[string]acknowledgement {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return maps.Clone(o.acknowledgements[key])
}
