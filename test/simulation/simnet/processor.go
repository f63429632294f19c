package simnet

import (
	"sync"
	"time"
)

// ServiceCost returns the work that a server spends on a request before its handler runs, or on a reply before it is queued.
// Other messages can be served between two steps. Only a reply from a goroutine that may block can have a cost.
type ServiceCost func(*Message) (stepCount int, stepDuration time.Duration)

// processor serves the steps of all messages one at a time, in the order of their arrival.
type processor struct {
	getCost ServiceCost

	mutex    sync.Mutex
	idleTime time.Time
}

// SetServiceCost gives the process a finite service rate.
func (p *Process) SetServiceCost(getCost ServiceCost) {
	p.processor.Store(&processor{getCost: getCost})
}

func (p *Process) serveMessage(message *Message) {
	shared := p.processor.Load()
	if shared == nil {
		return
	}
	stepCount, stepDuration := shared.getCost(message)
	for ; stepCount > 0 && p.WaitUntilResumed(); stepCount-- {
		shared.mutex.Lock()
		delay := max(time.Until(shared.idleTime), 0) + stepDuration
		shared.idleTime = time.Now().Add(delay)
		shared.mutex.Unlock()
		time.Sleep(delay)
	}
}
