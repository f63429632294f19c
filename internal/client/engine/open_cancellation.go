package engine

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"
)

// SQLite's open has no context, so the Go driver passes one to the agent in URI parameters. An open then requests no handover after
// the end of its caller's context. The parameters apply only to a connection's first open.
const (
	deadlineParameter = "_open_deadline"
	openIDParameter   = "_open_id"
	// cancelParameter turns an open into the cancellation of the session's running open with that ID. It opens nothing.
	cancelParameter = "_cancel_open"
)

// errCancellationServed is the ordinary answer to an open with cancelParameter.
var errCancellationServed = errors.New("the request has canceled an open, and opens no database")

// FormatContext returns the suffix for the URI of request that applies the deadline of ctx, and the one that cancels that open.
// Both are empty unless request can ask for a handover and ctx can end.
func (request OpenRequest) FormatContext(ctx context.Context) (openSuffix, cancelSuffix string) {
	if ctx.Done() == nil || !request.usesTakeover() {
		return "", ""
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		openSuffix = fmt.Sprintf("&%s=%d", deadlineParameter, deadline.UnixMilli()+1)
	}
	id := rand.Uint64()
	return fmt.Sprintf("%s&%s=%d", openSuffix, openIDParameter, id), fmt.Sprintf("&%s=%d", cancelParameter, id)
}

// acquireCancelable is Acquire with the context that the parameters of request describe.
func (s *Session) acquireCancelable(request OpenRequest) (*Database, error) {
	if id := request.Parameters.Get(cancelParameter); id != "" {
		if cancel, isRunning := s.cancelableOpens.Load(id); isRunning {
			cancel.(context.CancelFunc)()
		}
		return nil, errCancellationServed
	}
	ctx, cancel := s.getContext(), context.CancelFunc(nil)
	if milliseconds, err := strconv.ParseInt(request.Parameters.Get(deadlineParameter), 10, 64); err == nil {
		ctx, cancel = context.WithDeadline(ctx, time.UnixMilli(milliseconds))
		defer cancel()
	}
	if id := request.Parameters.Get(openIDParameter); id != "" {
		ctx, cancel = context.WithCancel(ctx)
		defer cancel()
		s.cancelableOpens.Store(id, cancel)
		defer s.cancelableOpens.Delete(id)
	}
	return Acquire(ctx, request)
}
