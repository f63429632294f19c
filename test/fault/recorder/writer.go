package recorder

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/pumice-fleetworks/picket/test/fault/history"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// process is a client process with one writer for each of its databases.
type process struct {
	id       int64
	recorder *Recorder
	handle   *os.Process
	writers  []*writer
	hasEnded atomic.Bool

	pauseMutex sync.Mutex
	// pausedTime is the sum of all pauses, the last of which ends at resumeTime.
	pausedTime time.Duration
	resumeTime time.Time
}

// writer runs the sessions of one database in a process. Each connection has its own thread.
type writer struct {
	*process
	database         database
	connections      [2]*sqlclient.Client
	requestsHandover bool
}

func (r *Recorder) newCommand(ctx context.Context, path string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, path, arguments...)
	command.Env = append(os.Environ(), "PICKET_CONFIG="+chooseElement(r.options.ConfigPaths))
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

func (r *Recorder) newClientCommand(uris ...string) *exec.Cmd {
	command := r.newCommand(context.Background(), r.options.PythonPath, append([]string{"-S", "-c", sqlclient.ExtensionScript, r.options.ExtensionPath}, uris...)...)
	command.Stderr = r.options.ErrorOutput
	return command
}

// getWatchdogTimeout returns when a process without an answer is killed: after twice the time that the checker allows.
func (r *Recorder) getWatchdogTimeout() time.Duration {
	return 2 * (r.options.Lease + history.OperationTimeout)
}

func startProcess(recorder *Recorder, databases []database) (*process, error) {
	options := &recorder.options
	var uris []string
	requestsHandover := make([]bool, len(databases))
	for index, database := range databases {
		// Half of the writers wait for a live owner's lease, and the others get SQLITE_BUSY.
		uri := database.name + chooseElement([]string{"", fmt.Sprintf("?lock_timeout=%v", options.Lease)})
		firstURI := uri
		if requestsHandover[index] = rand.IntN(5) == 0; requestsHandover[index] {
			firstURI = fmt.Sprintf("%s?takeover=1&lock_timeout=%dms", database.name, rand.N(2*options.Lease).Milliseconds())
		}
		uris = append(uris, firstURI, uri)
	}
	command := recorder.newClientCommand(uris...)
	clients, err := sqlclient.StartClients(command, 2*len(databases))
	if err != nil {
		return nil, fmt.Errorf("start a process for databases %v: %w", databases, err)
	}
	p := &process{id: generateID(), recorder: recorder, handle: command.Process}
	for index, database := range databases {
		p.writers = append(p.writers, &writer{p, database, [2]*sqlclient.Client(clients[2*index:]), requestsHandover[index]})
	}
	return p, nil
}

// executeOperation executes statements on the connection that event names, lets handleOutput complete event after
// a success, and records it.
func (w *writer) executeOperation(event *history.Event, handleOutput func(string, *history.Event), statements ...string) (isSuccess bool) {
	if w.hasEnded.Load() {
		return false
	}
	client := w.connections[event.Connection]
	watchdog := time.AfterFunc(w.recorder.getWatchdogTimeout(), client.Kill)
	defer watchdog.Stop()
	initialPausedTime := w.getPausedTime()
	event.Database, event.Process, event.IsSharedProcess, event.Start = w.database.name, w.id, len(w.writers) > 1, w.recorder.GetTime()
	output, err := client.Execute(statements...)
	event.PausedTime = w.getPausedTime() - initialPausedTime
	if err != nil {
		event.Code, event.Message = cmp.Or(sqlclient.GetCode(err), history.CodeCrashed), err.Error()
	} else if handleOutput != nil {
		handleOutput(output, event)
	}
	if event.Code == history.CodeCrashed && w.hasEnded.Swap(true) {
		event.Code = history.CodeKilled
	}
	w.recorder.AddEvent(event)
	return event.Code == history.CodeOK
}

// getPausedTime returns the time for which the process has been stopped so far.
func (p *process) getPausedTime() time.Duration {
	p.pauseMutex.Lock()
	defer p.pauseMutex.Unlock()
	return p.pausedTime - max(0, time.Until(p.resumeTime))
}

func (p *process) endProcess() {
	p.hasEnded.Store(true)
	p.writers[0].connections[0].Kill()
}

// recordFault runs inject, and adds an event to the history of each database.
func (p *process) recordFault(kind history.Kind, inject func()) {
	start := p.recorder.GetTime()
	inject()
	for _, w := range p.writers {
		p.recorder.AddEvent(&history.Event{Kind: kind, Database: w.database.name, Process: p.id, Start: start})
	}
}

func (p *process) killProcess() { p.recordFault(history.Kill, p.endProcess) }

// pauseProcess stops the process for a time that may be shorter or longer than the lease. Calls must not overlap.
func (p *process) pauseProcess() {
	options := &p.recorder.options
	duration := options.Lease/2 + rand.N(2*options.TimeScale)
	p.recordFault(history.Pause, func() {
		_ = p.handle.Signal(syscall.SIGSTOP) // The next operation reports a process that has ended.
		p.pauseMutex.Lock()
		p.pausedTime, p.resumeTime = p.pausedTime+duration, time.Now().Add(duration)
		p.pauseMutex.Unlock()
		time.Sleep(duration)
		_ = p.handle.Signal(syscall.SIGCONT)
	})
}
