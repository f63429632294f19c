package transport

import (
	"errors"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	// maxReservedSize bounds the bytes of a server's incomplete payloads above scratchSize.
	maxReservedSize = 96 << 20
	// maxPeerReservedSize is the part of maxReservedSize that one identity can take.
	maxPeerReservedSize = 64 << 20
	// maxBufferedSize bounds the bytes held for all other incomplete frames: small ones, and those that wait for a reservation.
	maxBufferedSize = 128 << 20
	// sessionBufferSize estimates what crypto/tls holds for a connection in the middle of a frame.
	sessionBufferSize = 32 << 10
	// While a frame waits, a reservation ends after maxIdleCheckCount checks without progress, or after
	// maxCheckCount checks. Counting checks, and not time, keeps a pause of the server from ending any.
	reservationCheckInterval = 250 * time.Millisecond
	maxIdleCheckCount        = 8
	maxCheckCount            = int(CallTimeout / reservationCheckInterval)
)

var errFrameEvicted = errors.New("the peer has left a request incomplete, and other requests need its memory")

// frameBudget bounds the memory of a server's incomplete frames; see journal/access-control.md. A large
// frame reserves its whole size, and its connection is not read until it can. A small frame never waits.
type frameBudget struct {
	mutex         sync.Mutex
	buffered      *evictionSet[Peer, *serverConnection]
	reservations  map[*serverConnection]*reservation
	reservedSize  int
	reservedSizes map[Peer]int
	// waiting is ordered by size, and then by arrival.
	waiting []*reservation
	// isCheckScheduled is set while a timer for checkReservations is pending.
	isCheckScheduled bool
}

type reservation struct {
	connection                 *serverConnection
	size                       int
	observedProgress           uint64
	checkCount, idleCheckCount int
}

func newFrameBudget() *frameBudget {
	return &frameBudget{
		buffered:      newEvictionSet[Peer, *serverConnection](maxBufferedSize),
		reservations:  map[*serverConnection]*reservation{},
		reservedSizes: map[Peer]int{},
	}
}

// frameAccount is the payloadAccount of one connection. frameBudget.mutex guards its flags.
type frameAccount struct {
	*frameBudget
	connection          *serverConnection
	isWaiting, isClosed bool
	// admission is that of the current frame, or nil if it needs none. stream.readMutex guards it.
	admission *writeAdmission
}

// admitWrite precedes the reservation, which would otherwise delay other kinds of request.
func (a *frameAccount) admitWrite(size int, messageType wire.Type) bool {
	if budget := a.connection.server.writeBudgets.findBudget(messageType); budget != nil && a.admission == nil {
		a.admission = budget.requestAdmission(a.connection, size)
	}
	if a.admission == nil || !a.admission.isPending() {
		return true
	}
	a.chargePayload(len(a.connection.socket.input))
	return false
}

func (a *frameAccount) reservePayload(size int, messageType wire.Type) bool {
	if !a.admitWrite(size, messageType) {
		return false
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.reservations[a.connection] != nil {
		return true
	}
	if a.isWaiting {
		return false
	}
	request := &reservation{connection: a.connection, size: size}
	if !a.isClosed && a.tryReserveLocked(request) {
		return true
	}
	a.setWaitingLocked(true)
	if !a.isClosed {
		index := sort.Search(len(a.waiting), func(index int) bool { return a.waiting[index].size > size })
		a.waiting = slices.Insert(a.waiting, index, request)
		a.chargeLocked(len(a.connection.socket.input))
		a.scheduleCheckLocked()
	}
	return false
}

// setWaitingLocked makes a waiting connection count as saturated, so that reading needs no further check.
func (a *frameAccount) setWaitingLocked(isWaiting bool) {
	if a.isWaiting = isWaiting; isWaiting {
		a.connection.activeSize.Add(maxActiveSize)
	} else {
		a.connection.activeSize.Add(-maxActiveSize)
	}
}

func (a *frameAccount) chargePayload(size int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.isClosed {
		a.chargeLocked(size)
	}
}

func (a *frameAccount) chargeLocked(size int) {
	for _, evicted := range a.buffered.putConnection(a.connection, a.connection.peer, size+sessionBufferSize) {
		go evicted.closeStream(errFrameEvicted)
	}
}

func (a *frameAccount) releasePayload() {
	a.mutex.Lock()
	resumed := a.releaseLocked(a.connection)
	a.mutex.Unlock()
	for _, connection := range resumed {
		connection.flushFrames()
	}
}

// closeAccount releases the connection's memory, and keeps a concurrent read from taking more.
func (a *frameAccount) closeAccount() {
	a.mutex.Lock()
	a.isClosed = true
	a.waiting = slices.DeleteFunc(a.waiting, func(r *reservation) bool { return r.connection == a.connection })
	a.mutex.Unlock()
	a.releasePayload()
}

func (b *frameBudget) tryReserveLocked(request *reservation) bool {
	peer := request.connection.peer
	if b.reservedSize+request.size > maxReservedSize || b.reservedSizes[peer]+request.size > maxPeerReservedSize {
		return false
	}
	b.reservedSize += request.size
	b.reservedSizes[peer] += request.size
	b.reservations[request.connection] = request
	return true
}

// releaseLocked returns the waiting connections that have received the memory of connection.
func (b *frameBudget) releaseLocked(connection *serverConnection) (resumed []*serverConnection) {
	b.buffered.removeConnection(connection)
	released := b.reservations[connection]
	if released == nil {
		return nil
	}
	delete(b.reservations, connection)
	b.reservedSize -= released.size
	if b.reservedSizes[connection.peer] -= released.size; b.reservedSizes[connection.peer] == 0 {
		delete(b.reservedSizes, connection.peer)
	}
	remaining := b.waiting[:0]
	for _, request := range b.waiting {
		if !b.tryReserveLocked(request) {
			remaining = append(remaining, request)
			continue
		}
		b.buffered.removeConnection(request.connection)
		request.connection.account.setWaitingLocked(false)
		resumed = append(resumed, request.connection)
	}
	b.waiting = slices.Delete(b.waiting, len(remaining), len(b.waiting))
	return resumed
}

func (b *frameBudget) scheduleCheckLocked() {
	if !b.isCheckScheduled {
		b.isCheckScheduled = true
		time.AfterFunc(reservationCheckInterval, b.checkReservations)
	}
}

// checkReservations closes the connections that keep a frame waiting and do not complete their own.
func (b *frameBudget) checkReservations() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isCheckScheduled = false; len(b.waiting) == 0 {
		return
	}
	for connection, r := range b.reservations {
		r.checkCount++
		r.idleCheckCount++
		if progress := connection.progressCount.Load(); progress != r.observedProgress {
			r.observedProgress, r.idleCheckCount = progress, 0
		}
		if r.idleCheckCount >= maxIdleCheckCount || r.checkCount >= maxCheckCount {
			go connection.closeStream(errFrameEvicted)
		}
	}
	b.scheduleCheckLocked()
}
