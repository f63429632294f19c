package recorder

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/test/fault/history"
)

const workersPerHost = 3

// Host is an app server whose processes use share=host.
type Host struct {
	// Environment selects the agent's directory.
	Environment []string
	// FindAgent returns the process ID of the running agent, or 0.
	FindAgent func() int
}

// host runs the workers of one Host, each of which writes to all databases.
type host struct {
	*Recorder
	Host
	index     int
	databases []database
	// agentID is the history.Event.Process of opens and of the agent's faults. It changes before each kill.
	agentID atomic.Int64
	// workerFaults has a channel for each worker, which takes one fault at a time.
	workerFaults [workersPerHost]chan func(*process)
}

func (r *Recorder) runHost(ctx context.Context, index int, databases []database) error {
	h := &host{Recorder: r, Host: r.options.Hosts[index], index: index, databases: databases}
	h.agentID.Store(generateID())
	workers, ctx := errgroup.WithContext(ctx)
	for workerIndex := range h.workerFaults {
		h.workerFaults[workerIndex] = make(chan func(*process))
		workers.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				err = h.runWorker(ctx, h.workerFaults[workerIndex])
			}
			return err
		})
	}
	faults := []func(){
		h.killAgent,
		func() { h.injectIntoWorkers(ctx, (*process).pauseProcess) },
		func() { h.signalAgent(syscall.SIGTERM) },
		h.pauseAgent,
		func() { h.injectIntoWorkers(ctx, (*process).killProcess) },
	}
	for faultCount := 0; clock.Sleep(ctx, r.options.TimeScale+rand.N(2*r.options.TimeScale)) == nil; faultCount++ {
		faults[faultCount%len(faults)]()
	}
	return workers.Wait()
}

// injectIntoWorkers lets another host get the databases while the agent runs.
func (h *host) injectIntoWorkers(ctx context.Context, inject func(*process)) {
	for _, faults := range h.workerFaults {
		select {
		case faults <- inject:
		case <-ctx.Done():
		}
	}
}

// signalAgent returns the process ID of the agent, or 0 if none runs.
func (h *host) signalAgent(signal syscall.Signal) int {
	processID := h.FindAgent()
	if processID == 0 || syscall.Kill(processID, signal) != nil {
		return 0
	}
	return processID
}

func (h *host) killAgent() {
	h.recordFault(history.Kill, h.agentID.Swap(generateID()), h.databases, func() { h.signalAgent(syscall.SIGKILL) })
}

func (h *host) pauseAgent() {
	h.recordFault(history.Pause, h.agentID.Load(), h.databases, func() {
		if processID := h.signalAgent(syscall.SIGSTOP); processID != 0 {
			time.Sleep(h.options.generatePauseDuration())
			_ = syscall.Kill(processID, syscall.SIGCONT) // It may have been exiting.
		}
	})
}

// runWorker runs one process until it is killed or ctx ends. It gets random faults beside those of the whole host.
func (h *host) runWorker(ctx context.Context, hostFaults <-chan func(*process)) error {
	p, err := startProcess(h.Recorder, h.databases, fmt.Sprint("share=host&reacquire=", rand.IntN(2)), h.Environment...)
	if err != nil {
		return err
	}
	var connections sync.WaitGroup
	defer connections.Wait()
	defer p.endProcess()
	for databaseIndex, w := range p.writers {
		for index := range w.connections {
			connections.Go((&workerConnection{host: h, writer: w, index: index, isWAL: databaseIndex%2 == 0}).runTransactions)
		}
	}
	for ctx.Err() == nil && !p.hasEnded.Load() {
		select {
		case inject := <-hostFaults:
			inject(p)
		case <-time.After(rand.N(8 * h.options.TimeScale)):
			chooseElement([]func(){p.killProcess, p.killProcess, p.pauseProcess})()
		case <-ctx.Done():
		}
	}
	return nil
}
