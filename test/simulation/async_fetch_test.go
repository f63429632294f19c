package simulation

import (
	"bytes"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// fetchWaiter panics at a second call.
type fetchWaiter chan struct{}

func (w fetchWaiter) FinishFetch() { close(w) }

// startFetch returns a function that waits for the fetch, and reports whether the cache then has block. Its content must be current.
func (s *scenario) startFetch(owner *session, pending *volume.AsyncFetch, block int) (wait func() (isCached bool)) {
	waiter, offset := make(fetchWaiter), int64(block*blockSize)
	s.requireEqual("start of the fetch", owner.volume.StartFetch(pending, offset, blockSize, waiter, new(transport.SendBatch)), true)
	return func() bool {
		<-waiter
		content := make([]byte, blockSize)
		isCached := owner.volume.GetReadAhead().PeekAt(content, offset)
		s.requireEqual("cached block is stale", isCached && !bytes.Equal(content, owner.content[offset:][:blockSize]), false)
		return isCached
	}
}

// fetchUntilCached repeats the fetch, because the network's latency can exceed the hedge delay.
func (s *scenario) fetchUntilCached(owner *session, pending *volume.AsyncFetch, block int) {
	for attemptCount := int64(1); !s.startFetch(owner, pending, block)(); attemptCount++ {
		s.requireAtMost("attempts to fetch the block", attemptCount, 20)
	}
}

func TestAsyncFetchAppliesTheMemtable(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		owner := s.openOn(memberLetters)
		owner.requireCommit(5, "delta")
		s.requireSuccess("replace a block", owner.fillBlocks(7, 1, 'w'))
		owner.volume.DropCache()
		var pending volume.AsyncFetch
		for _, block := range []int{5, 7, 1} {
			s.fetchUntilCached(owner, &pending, block)
		}
	})
}

func TestOverdueAsyncFetchIsHedgedAtOnce(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		owner := s.openOn(memberLetters)
		owner.volume.DropCache()
		time.Sleep(timing.ReadAvoidanceDuration)
		s.addFilter(simnet.Drop, selectTypes("A", &wire.ReadBlocks{}))
		_, hedgeCount := s.addFilter(simnet.Deliver, selectTypes("BC", &wire.ReadBlocks{}))
		var pending volume.AsyncFetch
		startTime := time.Now()
		s.requireEqual("block is cached without a reply", s.startFetch(owner, &pending, 1)(), false)
		s.requireAtMost("nanoseconds of the fetch", int64(time.Since(startTime)), int64(2*timing.ReadHedgeDelay))

		wait := startOperation(func() error { return owner.verifyRange(blockSize, blockSize, owner.content) })
		time.Sleep(timing.ReadHedgeDelay / 2)
		s.requireEqual("hedged reads", hedgeCount.Load(), int64(1))
		s.requireSuccess("read", wait())
	})
}
