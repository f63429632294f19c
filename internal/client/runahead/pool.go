package runahead

import (
	"errors"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	// maxIdleSize bounds the resident memory of the idle shadows. It holds about 150 with small schemas and statements.
	maxIdleSize = 64 << 20
	// idleTimeout is the time after which an unused shadow is closed.
	idleTimeout = 10 * time.Second
	// maxRunningCount bounds the passes of a process, as does four times its number of processors.
	maxRunningCount = 32
)

var errBusy = errors.New("too many passes are running")

// Pool has the shadows of a process. Databases with equal schemas share them. It is safe for concurrent use.
type Pool struct {
	// GetLogger must be set.
	GetLogger func() *slog.Logger
	counters  counters

	mutex sync.Mutex
	// idle is ordered by releaseTime.
	idle                   []*shadow
	idleSize, runningCount int
	hasTimer               bool
}

// GetCounters returns the totals of all databases.
func (p *Pool) GetCounters() Counters { return p.counters.getValues() }

// runPass returns the error with which the statement has ended, which says nothing about the pages that it has found.
func (p *Pool) runPass(key schemaKey, current *pass) error {
	s := p.takeShadow(key)
	if s == nil {
		return errBusy
	}
	isReusable, err := s.runPass(current)
	p.releaseShadow(s, isReusable)
	return err
}

func (p *Pool) takeShadow(key schemaKey) *shadow {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.runningCount >= 4 && p.runningCount >= min(maxRunningCount, 4*runtime.GOMAXPROCS(0)) {
		return nil
	}
	p.runningCount++
	for index, s := range slices.Backward(p.idle) {
		if s.key == key {
			p.idle, p.idleSize = slices.Delete(p.idle, index, index+1), p.idleSize-s.size
			return s
		}
	}
	return &shadow{key: key}
}

func (p *Pool) releaseShadow(s *shadow, isReusable bool) {
	if !isReusable {
		p.closeShadow(s)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.runningCount--; isReusable {
		s.releaseTime = time.Now()
		p.idle, p.idleSize = append(p.idle, s), p.idleSize+s.size
		p.trimLocked(s.releaseTime)
	}
}

// trimLocked closes the shadows beyond the limits, and ensures a later call while any is left.
func (p *Pool) trimLocked(now time.Time) {
	for len(p.idle) > 0 && (p.idleSize > maxIdleSize || now.Sub(p.idle[0].releaseTime) >= idleTimeout) {
		p.closeShadow(p.idle[0])
		p.idleSize -= p.idle[0].size
		p.idle = slices.Delete(p.idle, 0, 1)
	}
	if len(p.idle) > 0 && !p.hasTimer {
		p.hasTimer = true
		time.AfterFunc(idleTimeout, func() {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.hasTimer = false
			p.trimLocked(time.Now())
		})
	}
}

func (p *Pool) closeShadow(s *shadow) {
	if err := s.close(); err != nil {
		p.GetLogger().Warn("run-ahead cannot free memory", "error", err)
	}
}
