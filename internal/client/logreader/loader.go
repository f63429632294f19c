package logreader

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// estimatedPageSize is the size in bytes at which a page of payloads counts toward a transfer window.
const estimatedPageSize = 256 << 10

// Loader fetches log pages for all opens of one process. It is safe for concurrent use.
type Loader struct {
	client *cluster.Client
	// keptChecksum is the argument of KeepDisputedRecord, or 0.
	keptChecksum atomic.Uint64

	mutex sync.Mutex
	// replyTimes has the time of each node's latest page.
	replyTimes map[placement.NodeID]time.Time
	// timeoutTimes has the time at which a request to each node last ended without a reply, unless it has returned payloads since.
	timeoutTimes map[placement.NodeID]time.Time
	// retained holds, by database name, the progress of the opens that have failed recently.
	retained map[string]*Progress
}

// NewLoader returns the loader of client.
func NewLoader(client *cluster.Client) *Loader {
	return &Loader{
		client: client, retained: map[string]*Progress{},
		replyTimes: map[placement.NodeID]time.Time{}, timeoutTimes: map[placement.NodeID]time.Time{},
	}
}

// isLate reports whether reads should prefer other members to node.
func (l *Loader) isLate(node placement.NodeID) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return time.Since(l.timeoutTimes[node]) < timing.LogAvoidanceDuration
}

// fetchPage does not time out while node returns the pages of other databases. A repeated request would only wait behind them again.
func (l *Loader) fetchPage(ctx context.Context, node placement.NodeID, request *wire.ReadLog) (page *wire.LogPage, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go l.cancelOnStall(ctx, cancel, node)
	startTime := time.Now()
	fetch := func() (err error) {
		page, err = transport.Fetch[*wire.LogPage](ctx, l.client.Network, l.client.GetView().GetEndpoint(node), transport.ClassBulk, request)
		return err
	}
	if request.OmitsPayloads {
		err = fetch()
	} else {
		err = l.client.RecoveryTransfers.RunTransfer(ctx, []placement.NodeID{node}, estimatedPageSize, fetch)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil {
		if ctx.Err() != nil && time.Since(startTime) >= timing.LogHedgeDelay {
			l.timeoutTimes[node] = time.Now()
		}
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	// Headers come from memory, and so prove nothing about the disk.
	if l.replyTimes[node] = time.Now(); !request.OmitsPayloads {
		delete(l.timeoutTimes, node)
	}
	return page, nil
}

func (l *Loader) cancelOnStall(ctx context.Context, cancel context.CancelCauseFunc, node placement.NodeID) {
	defer panics.Recover(cancel)
	for timeout := timing.LogRequestTimeout; timeout > 0; {
		if clock.Sleep(ctx, timeout) != nil {
			return
		}
		l.mutex.Lock()
		timeout = timing.LogRequestTimeout - time.Since(l.replyTimes[node])
		l.mutex.Unlock()
	}
	cancel(fmt.Errorf("%s has returned no log page for %v: %w", node.GetName(), timing.LogRequestTimeout, context.DeadlineExceeded))
}
