package volume

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
)

// maxCheckpointStallDuration is the time for which a commit or a close waits while the process writes no part of any batch.
const maxCheckpointStallDuration = 20 * time.Second

var errStalled = fmt.Errorf("%w: no checkpoint has made progress for %v", quorum.ErrUnavailable, maxCheckpointStallDuration)

// checkpointProgress bounds the waits for a checkpoint. Each request has a timeout, but the wait for other volumes' batch slots has none.
type checkpointProgress struct {
	// partTime is when a part of any volume's batch last succeeded, or nil.
	partTime atomic.Pointer[time.Time]
}

func (p *checkpointProgress) recordPart() { p.partTime.Store(new(time.Now())) }

// withStallDeadline returns a context that ends with the cause errStalled after maxCheckpointStallDuration. Each part extends that deadline.
func (p *checkpointProgress) withStallDeadline(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	var checkProgress func()
	checkProgress = func() {
		if partTime := p.partTime.Load(); ctx.Err() == nil && partTime != nil && time.Since(*partTime) < maxCheckpointStallDuration {
			time.AfterFunc(maxCheckpointStallDuration-time.Since(*partTime), checkProgress)
		} else {
			cancel(errStalled)
		}
	}
	timer := time.AfterFunc(maxCheckpointStallDuration, checkProgress)
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}
