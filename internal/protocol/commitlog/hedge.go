package commitlog

import (
	"context"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// ReadHedgedUnion is ReadUnion for any requiredCount of sources. It asks the first requiredCount,
// and the others after a failure or hedgeDelay. The union keeps the order of its sources.
func ReadHedgedUnion(ctx context.Context, sources []Source, requiredCount int, firstLSN uint64, hedgeDelay time.Duration) (*Union, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		index   int
		headers wire.LogPage
		err     error
	}
	results, startedCount := make(chan *result, len(sources)), 0
	startReads := func(count int) {
		for ; startedCount < count; startedCount++ {
			go func(read *result) {
				defer func() { results <- read }()
				defer panics.Capture(&read.err)
				read.headers, read.err = ReadHeaders(ctx, sources[read.index], firstLSN)
			}(&result{index: startedCount})
		}
	}
	startReads(requiredCount)
	hedgeTimer := time.NewTimer(hedgeDelay)
	defer hedgeTimer.Stop()
	headers := make([]*wire.LogPage, len(sources))
	var cause error
	for successCount, failureCount := 0, 0; successCount < requiredCount; {
		select {
		case <-hedgeTimer.C:
		case read := <-results:
			if read.err == nil {
				headers[read.index] = &read.headers
				successCount++
				continue
			}
			// A rejection ends the caller's retries, so any other cause takes precedence.
			if cause == nil || fanout.IsRejection(cause) {
				cause = read.err
			}
			if failureCount++; failureCount > len(sources)-requiredCount || ctx.Err() != nil {
				return nil, fmt.Errorf("read log headers: %w", cause)
			}
		}
		startReads(len(sources))
	}
	union := &Union{}
	for index, page := range headers {
		if page != nil {
			union.sources, union.headers = append(union.sources, sources[index]), append(union.headers, *page)
		} else {
			union.spareSources = append(union.spareSources, sources[index])
		}
	}
	union.selectEntries()
	return union, nil
}
