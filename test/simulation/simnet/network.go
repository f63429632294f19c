// Package simnet is a faulty in-memory transport for use in a synctest bubble.
// Every message passes through the real wire encoding.
package simnet

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// delayUnit divides every delay, so that messages often arrive at the same
// instant and their handlers run concurrently.
const delayUnit = 100 * time.Microsecond

// Conditions are the random faults of every message.
type Conditions struct {
	// MaxDelay bounds the ordinary one-way delay. Delays are independent, so messages are reordered.
	MaxDelay time.Duration
	// Jitter is the median of a further delay, which is log-normal.
	Jitter time.Duration
	// LossRate is the probability that a request or reply vanishes, and the call times out.
	LossRate float64
	// ResetRate is the probability that the call fails instead of delivering a request or reply.
	ResetRate float64
	// DuplicationRate is the probability that a request is delivered a second time.
	DuplicationRate float64
	// StallRate is the probability that a message is delayed by up to twice transport.CallTimeout.
	StallRate float64
}

// Message is a request, or its reply if Reply is not nil. It must not be modified.
type Message struct {
	// Client and Server are host names.
	Client, Server string
	Request        wire.Message
	Reply          *wire.Reply
	// HandledAt is when the server received the request, if Reply is not nil.
	HandledAt time.Time
}

// Action is the decision of a Filter.
type Action int

// The actions.
const (
	// Deliver leaves the message to the next filter.
	Deliver Action = iota
	// Drop loses the message, so that the call times out.
	Drop
	// Reset loses the message and fails the call at once.
	Reset
	// Hold keeps the message until the filter is removed, even if its sender crashes.
	Hold
	// Expedite delivers the message after the minimum delay, whatever the later filters and the conditions.
	Expedite
	// Distrust is Reset with the error of a handshake that has rejected a certificate.
	Distrust
)

// Filter decides on each message when it is sent. It must not call the Network.
type Filter func(*Message) Action

type installedFilter struct {
	decide Filter
	held   []func()
}

// Network connects processes. It is safe for concurrent use.
type Network struct {
	mutex        sync.Mutex
	random       *rand.Rand
	conditions   Conditions
	serverDelays map[string]time.Duration
	filters      []*installedFilter
	listeners    map[string]*Process
	trace        xxh3.Hasher
	callCount    int
	// ignoresRegistrations is set by IgnoreRegistrations.
	ignoresRegistrations atomic.Bool
	hasRefusedReply      atomic.Bool
}

// New returns a network without faults.
func New(seed uint64) *Network {
	return &Network{random: rand.New(rand.NewPCG(seed, 0)), listeners: map[string]*Process{}}
}

// SetConditions applies conditions to the messages sent from now on.
func (n *Network) SetConditions(conditions Conditions) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.conditions = conditions
}

// SetServerDelay adds delay to each request to the host called server, and to each reply.
func (n *Network) SetServerDelay(server string, delay time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.serverDelays == nil {
		n.serverDelays = map[string]time.Duration{}
	}
	n.serverDelays[server] = delay
}

// IgnoreRegistrations makes every later call accept the reply of any process, as release 0.2.0 does. Only the nodes' own checks then remain.
func (n *Network) IgnoreRegistrations() { n.ignoresRegistrations.Store(true) }

// HasRefusedReply reports whether the check that IgnoreRegistrations omits has changed the status of any reply.
func (n *Network) HasRefusedReply() bool { return n.hasRefusedReply.Load() }

// AddFilter installs filter after the existing ones. removeFilter also sends the messages that filter held.
func (n *Network) AddFilter(filter Filter) (removeFilter func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	installed := &installedFilter{decide: filter}
	n.filters = append(n.filters, installed)
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.filters = slices.DeleteFunc(n.filters, func(other *installedFilter) bool { return other == installed })
		for _, deliver := range installed.held {
			time.AfterFunc(n.drawDelayLocked(), deliver)
		}
		installed.held = nil
	}
}

// GetTrace returns the number of calls, and a hash of the time and content of every message.
func (n *Network) GetTrace() (callCount int, hash uint64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.callCount, n.trace.Sum64()
}

// transmitLocked passes message through the filters and the conditions. It
// schedules deliver, or fail, or neither.
func (n *Network) transmitLocked(message *Message, encoding []byte, deliver func(), fail func(error)) {
	var event [16]byte
	binary.LittleEndian.PutUint64(event[:], uint64(time.Now().UnixNano()))
	binary.LittleEndian.PutUint64(event[8:], xxh3.HashSeed(encoding, xxh3.HashString(message.Server)))
	_, _ = n.trace.Write(event[:]) // A Hasher never fails.

	action := Deliver
	for _, filter := range n.filters {
		if action = filter.decide(message); action == Hold {
			filter.held = append(filter.held, deliver)
		}
		if action != Deliver {
			break
		}
	}
	switch {
	case action == Expedite:
		time.AfterFunc(delayUnit, deliver)
	case action == Drop || action == Hold || n.random.Float64() < n.conditions.LossRate:
	case action == Distrust:
		time.AfterFunc(connectionErrorDelay+n.drawDelayLocked(), func() { fail(transport.ErrUntrusted) })
	case action == Reset || n.random.Float64() < n.conditions.ResetRate:
		time.AfterFunc(connectionErrorDelay+n.drawDelayLocked(), func() { fail(ErrReset) })
	default:
		time.AfterFunc(n.drawDelayLocked()+n.serverDelays[message.Server], deliver)
		if message.Reply == nil && n.random.Float64() < n.conditions.DuplicationRate {
			time.AfterFunc(n.drawSkewedDelayLocked(2*transport.CallTimeout), deliver)
		}
	}
}

func (n *Network) drawDelayLocked() time.Duration {
	if n.random.Float64() < n.conditions.StallRate {
		return n.drawSkewedDelayLocked(2 * transport.CallTimeout)
	}
	delay := time.Duration(n.random.Int64N(int64(n.conditions.MaxDelay) + 1))
	if n.conditions.Jitter > 0 {
		delay += time.Duration(math.Exp(n.random.NormFloat64()) * float64(n.conditions.Jitter))
	}
	return delayUnit + delay.Truncate(delayUnit)
}

// drawSkewedDelayLocked returns a delay up to limit, of a random order of magnitude.
func (n *Network) drawSkewedDelayLocked(limit time.Duration) time.Duration {
	return delayUnit + time.Duration(n.random.Int64N(int64(limit))>>n.random.IntN(12)).Truncate(delayUnit)
}
