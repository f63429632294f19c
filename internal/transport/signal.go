package transport

import (
	"math"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/channels"
)

// Signal lets a Completion wake the goroutine that waits for it. It behaves
// like a channel of capacity 1.
type Signal interface {
	// Notify sets the signal. It does not block.
	Notify()
	// Wait clears the signal and returns true once it is set, or returns false
	// after timeout. Only one goroutine may wait at a time.
	Wait(timeout time.Duration) (isNotified bool)
	isSet() bool
	// queueNotification is Notify, but the wake-up may wait for flushNotifications of any signal of the same network.
	queueNotification()
	flushNotifications()
}

// NotifyAll notifies signals, which must be results of NewSignal for one network.
func NotifyAll(signals []Signal) {
	for _, signal := range signals {
		signal.queueNotification()
	}
	if len(signals) > 0 {
		signals[0].flushNotifications()
	}
}

// NoTimeout makes Signal.Wait start no timer.
const NoTimeout = time.Duration(math.MaxInt64)

// clientSignal lets AwaitReplies find the connections of its client.
type clientSignal struct {
	Signal
	client *Client
}

// ExpectLockedThreads makes the client's signals wait on futexes, and must precede its first use. That is much cheaper
// for a goroutine that is locked to its thread, as every callback from C is, but it occupies a thread for each wait.
func (c *Client) ExpectLockedThreads() {
	c.expectsLockedThreads = true
	// Without coroutines, the poller gains nothing from keeping one of the host's processors.
	c.classes[ClassCommit].pollerOptions = pollerOptions{recoversPanics: true}
}

// NewSignal returns a signal for the completions of network.
func NewSignal(network Network) Signal {
	client, isClient := network.(*Client)
	switch {
	case !isClient:
		return NewChannelSignal()
	case client.expectsLockedThreads:
		return &clientSignal{&futexSignal{wakeQueue: &client.wakeQueue}, client}
	}
	return &clientSignal{NewChannelSignal(), client}
}

// NewChannelSignal returns a signal whose wait occupies no thread.
func NewChannelSignal() Signal { return make(channelSignal, 1) }

type channelSignal chan struct{}

func (s channelSignal) Notify() { channels.Notify(s) }

func (s channelSignal) queueNotification() { s.Notify() }

func (channelSignal) flushNotifications() {}

func (s channelSignal) isSet() bool { return len(s) > 0 }

func (s channelSignal) Wait(timeout time.Duration) bool {
	if timeout == NoTimeout || s.isSet() {
		<-s
		return true
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-s:
		return true
	case <-timer.C:
		return false
	}
}
