package volume

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
)

var errStalled = fmt.Errorf("%w: no checkpoint has made progress for %v", quorum.ErrUnavailable, timing.MaxCheckpointStallDuration)

// checkpointProgress bounds the waits for a checkpoint. Each request has a timeout, but the wait for other volumes' batch slots has none.
type checkpointProgress struct {
	// partTime is when a part of any volume's batch last succeeded, or nil.
	partTime atomic.Pointer[time.Time]
}

func (p *checkpointProgress) recordPart() { p.partTime.Store(new(time.Now())) }

// withStallDeadline returns a context that ends with the cause errStalled after timing.MaxCheckpointStallDuration. Each part extends that deadline.
func (p *checkpointProgress) withStallDeadline(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	var checkProgress func()
	checkProgress = func() {
		if partTime := p.partTime.Load(); ctx.Err() == nil && partTime != nil && time.Since(*partTime) < timing.MaxCheckpointStallDuration {
			time.AfterFunc(timing.MaxCheckpointStallDuration-time.Since(*partTime), checkProgress)
		} else {
			cancel(errStalled)
		}
	}
	timer := time.AfterFunc(timing.MaxCheckpointStallDuration, checkProgress)
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}
