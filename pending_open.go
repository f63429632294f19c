package picket

import (
	"context"
	"database/sql/driver"
	"slices"
	"sync"
)

type openResult struct {
	connection driver.Conn
	err        error
}

// pendingOpen receives the result of SQLite's own open, which reads the database and has no context.
type pendingOpen chan openResult

// pendingOpens has the opens that have outlasted their contexts. Each occupies a thread, which the limit of the pool
// does not count. A later Connect continues one, so they never outnumber the concurrent calls of Connect.
type pendingOpens struct {
	mutex     sync.Mutex
	abandoned []pendingOpen
}

// startOpen closes the result of open if no caller awaits it then.
func (p *pendingOpens) startOpen(open func() (driver.Conn, error)) pendingOpen {
	pending := make(pendingOpen, 1)
	go func() {
		connection, err := open()
		p.mutex.Lock()
		index := slices.Index(p.abandoned, pending)
		if index < 0 {
			pending <- openResult{connection, err}
		} else {
			p.abandoned = slices.Delete(p.abandoned, index, index+1)
		}
		p.mutex.Unlock()
		if index >= 0 && err == nil {
			_ = connection.Close() // The next open waits for a lease that was not released.
		}
	}()
	return pending
}

// takeAbandonedOpen returns nil if there is none.
func (p *pendingOpens) takeAbandonedOpen() (pending pendingOpen) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.abandoned) > 0 {
		pending, p.abandoned = p.abandoned[0], p.abandoned[1:]
	}
	return pending
}

// awaitOpen abandons pending and returns false if ctx ends first.
func (p *pendingOpens) awaitOpen(ctx context.Context, pending pendingOpen) (result openResult, isFinished bool) {
	select {
	case result = <-pending:
		return result, true
	case <-ctx.Done():
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	select {
	case result = <-pending:
		return result, true
	default:
		p.abandoned = append(p.abandoned, pending)
		return result, false
	}
}
