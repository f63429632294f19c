package repair

import (
	"context"
	"errors"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const (
	maxFetchAttemptCount = 4
	// maxPagesPerCopy is the number of pages that one copy has in flight or stores. They cover a round trip of three times a page's write.
	maxPagesPerCopy = 4
	// maxPageSize is the size of the blocks in a page of a full copy.
	maxPageSize = 1 << 20
)

// pageFetch is a page in flight. Its creator calls storePage or discardPage.
type pageFetch struct {
	request  *wire.ReadChanges
	throttle *throttle
	reserved reservation
	endCopy  func()
	cancel   context.CancelFunc
	// isDone is closed once page and err are set.
	isDone chan struct{}
	page   *wire.ChangePage
	err    error
}

// startFetch waits for throttle before the read, which keeps the page fresh, as the last pass of a catch-up needs.
func (r *Repairer) startFetch(ctx context.Context, throttle *throttle, source *placement.Node, request wire.ReadChanges) (*pageFetch, error) {
	endCopy, err := r.options.BeginCopy(source.ID)
	if err != nil {
		return nil, err
	}
	reserved, err := throttle.reservePage(ctx)
	if err != nil {
		endCopy()
		return nil, err
	}
	request.IsRebalancing = !r.hasMissingCopies()
	ctx, cancel := context.WithCancel(ctx)
	fetch := &pageFetch{request: &request, throttle: throttle, reserved: reserved, endCopy: endCopy, cancel: cancel, isDone: make(chan struct{})}
	go func() {
		defer close(fetch.isDone)
		if fetch.page, fetch.err = r.fetchPage(ctx, source, &request); fetch.err == nil {
			r.pulledBytes.Add(uint64(measurePage(fetch.page)))
		}
	}()
	return fetch, nil
}

// fetchPage repeats a request that a busy source has dropped, since a failed transfer starts again at its first block.
func (r *Repairer) fetchPage(ctx context.Context, source *placement.Node, request *wire.ReadChanges) (page *wire.ChangePage, err error) {
	for range maxFetchAttemptCount {
		page, err = transport.Fetch[*wire.ChangePage](ctx, r.options.Network, transport.GetNodeEndpoint(source), transport.ClassBulk, request)
		if !errors.Is(err, wire.StatusOverloaded) {
			break
		}
	}
	return page, err
}

// storePage waits for the page, and passes it to store.
func (f *pageFetch) storePage(store func(*wire.ChangePage) error) error {
	defer f.endCopy()
	defer f.cancel()
	if <-f.isDone; f.err != nil {
		f.throttle.finishPage(f.reserved, 0, 0)
		return f.err
	}
	size, start := measurePage(f.page), time.Now()
	err := store(f.page)
	// Pages below minBulkSize share their flushes, so their time counts in part.
	f.throttle.finishPage(f.reserved, size, time.Since(start)*time.Duration(min(size, minBulkSize))/minBulkSize)
	return err
}

func discardPages(fetches []*pageFetch) {
	for _, fetch := range fetches {
		fetch.cancel()
		_ = fetch.storePage(func(*wire.ChangePage) error { return nil }) // Nothing needs the page.
	}
}

// isSuccessor waits for the page, and reports whether it answers request as if the source had read it after previous.
func (f *pageFetch) isSuccessor(request *wire.ReadChanges, previous *wire.ShardState) bool {
	if request.Since != f.request.Since || request.FirstBlock != f.request.FirstBlock {
		return false
	}
	<-f.isDone
	return f.err != nil || f.page.State.AppliedLSN >= previous.AppliedLSN && f.page.State.MaxWrittenLSN >= previous.MaxWrittenLSN
}

// pullPage reads a page and passes it to store.
func (r *Repairer) pullPage(ctx context.Context, throttle *throttle, source *placement.Node, request *wire.ReadChanges, store func(*wire.ChangePage) error) error {
	fetch, err := r.startFetch(ctx, throttle, source, *request)
	if err != nil {
		return err
	}
	return fetch.storePage(store)
}

// pullPages passes pages to store, which applies them to transfer, until that is complete.
//
// Invariant: store gets the pages that requests in series could have returned. Any other predicted page is discarded.
// Rebalancing predicts none, because requests that wait for the source's share would exceed maxSourceDelay.
func (r *Repairer) pullPages(ctx context.Context, throttle *throttle, source *placement.Node, transfer shardstore.Receiver, store func(*wire.ChangePage) error) error {
	var fetches []*pageFetch
	defer func() { discardPages(fetches) }()
	var previous *pageFetch
	for !transfer.IsComplete() {
		requests := []*wire.ReadChanges{transfer.GetRequest()}
		if len(fetches) > 0 && !fetches[0].isSuccessor(requests[0], &previous.page.State) {
			discardPages(fetches)
			fetches = nil
		}
		if previous != nil && !previous.page.IsLastPage && len(requests[0].KnownDigests) == 0 && r.hasMissingCopies() {
			predicted := shardstore.PredictRequests(r.options.Layout, previous.request, previous.page, maxPagesPerCopy)
			requests = append(requests, predicted[min(1, len(predicted)):]...)
		}
		for len(fetches) < len(requests) {
			fetch, err := r.startFetch(ctx, throttle, source, *requests[len(fetches)])
			if err != nil {
				return err
			}
			fetches = append(fetches, fetch)
		}
		previous, fetches = fetches[0], fetches[1:]
		if err := previous.storePage(store); err != nil {
			return err
		}
	}
	return nil
}

// measurePage counts whole blocks: the zeros that the encoding omits cost as much to store.
func measurePage(page *wire.ChangePage) (size int) {
	for rest := page.Deltas; len(rest) > 0; size += placement.BlockSize {
		var err error
		if _, rest, err = delta.ParseBlock(rest); err != nil {
			break // The store reports it.
		}
	}
	return size
}
