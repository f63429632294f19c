// Package fanout collects the replies to a request that went to several nodes.
package fanout

import (
	"context"
	"errors"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// Response is one node's outcome.
type Response struct {
	Node  placement.NodeID
	Reply wire.Reply
	// Err is a transport error or the reply's status.
	Err error
}

// ListNodes returns the sender of each response.
func ListNodes(responses []Response) (nodes []placement.NodeID) {
	for _, response := range responses {
		nodes = append(nodes, response.Node)
	}
	return nodes
}

// Collector gathers responses. Its methods are for one goroutine.
type Collector struct {
	// Check, if set, turns a successful response into a failure by returning an error.
	Check     func(*Response) error
	Successes []Response
	Failures  []Response

	responses    chan Response
	pendingCount int
}

// NewCollector returns a collector for at most capacity requests.
func NewCollector(capacity int) *Collector {
	return &Collector{responses: make(chan Response, capacity)}
}

// AddRequest returns the completion for a request to node.
func (c *Collector) AddRequest(node placement.NodeID) transport.Completion {
	c.pendingCount++
	return transport.CompletionFunc(func(reply *wire.Reply, err error) {
		response := Response{Node: node, Err: err}
		if err == nil {
			response.Reply, response.Err = *reply, reply.GetError()
		}
		c.responses <- response
	})
}

// CountPending returns the number of requests whose response has not been received.
func (c *Collector) CountPending() int { return c.pendingCount }

// ReceiveResponse waits for one response and adds it to Successes or Failures.
func (c *Collector) ReceiveResponse(ctx context.Context) error {
	select {
	case response := <-c.responses:
		c.recordResponse(response)
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// ReceiveReadyResponses is ReceiveResponse for the responses that have arrived, up to the first success.
func (c *Collector) ReceiveReadyResponses() {
	for successCount := len(c.Successes); len(c.responses) > 0 && len(c.Successes) == successCount; {
		c.recordResponse(<-c.responses)
	}
}

func (c *Collector) recordResponse(response Response) {
	c.pendingCount--
	if response.Err == nil && c.Check != nil {
		response.Err = c.Check(&response)
	}
	if response.Err == nil {
		c.Successes = append(c.Successes, response)
	} else {
		c.Failures = append(c.Failures, response)
	}
}

// AwaitSuccesses waits until requiredCount requests have succeeded. It returns
// an error once that is impossible, or when ctx ends.
func (c *Collector) AwaitSuccesses(ctx context.Context, requiredCount int) error {
	for len(c.Successes) < requiredCount {
		if len(c.Successes)+c.pendingCount < requiredCount || c.ReceiveResponse(ctx) != nil {
			return c.describeShortfall(ctx, requiredCount)
		}
	}
	return nil
}

// describeShortfall first waits for the responses that decide whether rejections have caused the shortfall.
func (c *Collector) describeShortfall(ctx context.Context, requiredCount int) error {
	spareCount := max(len(c.Successes)+len(c.Failures)+c.pendingCount-requiredCount, 0)
	c.AwaitCondition(ctx, func() bool {
		count := countFailures(c.Failures, IsRejection)
		return ctx.Err() != nil || count == 0 || count > spareCount || count+c.pendingCount <= spareCount
	})
	return &ShortfallError{len(c.Successes), requiredCount, spareCount, c.Failures}
}

// AwaitAll waits until every request has a response or ctx ends.
func (c *Collector) AwaitAll(ctx context.Context) {
	c.AwaitCondition(ctx, func() bool { return c.pendingCount == 0 })
}

// AwaitCondition receives responses until condition holds. It returns false if none is pending before that, or ctx ends.
func (c *Collector) AwaitCondition(ctx context.Context, condition func() bool) bool {
	for !condition() {
		if c.pendingCount == 0 || c.ReceiveResponse(ctx) != nil {
			return false
		}
	}
	return true
}

// HasFailure reports whether the error of any failure matches target.
func (c *Collector) HasFailure(target error) bool {
	return errors.Is(&ShortfallError{Failures: c.Failures}, target)
}

// RequireBody is a Collector.Check that accepts replies with a body of type T.
func RequireBody[T wire.Message](response *Response) error {
	_, err := wire.GetBody[T](&response.Reply)
	return err
}
