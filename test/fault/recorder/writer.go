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
	id        int64
	recorder  *Recorder
	handle    *os.Process
	databases []database
	writers   []*writer
	hasEnded  atomic.Bool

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
	if r.options.DriverPath != "" && rand.IntN(2) == 0 {
		command = r.newCommand(context.Background(), r.options.DriverPath, uris...)
	}
	command.Stderr = r.options.ErrorOutput
	return command
}

// getWatchdogTimeout returns when a process without an answer is killed: after twice the time that the checker allows.
func (r *Recorder) getWatchdogTimeout() time.Duration {
	return 2 * (r.options.Lease + history.OperationTimeout)
}

// startProcess adds parameters to each URI, and environment to the variables of the process.
func startProcess(recorder *Recorder, databases []database, parameters string, environment ...string) (*process, error) {
	options := &recorder.options
	if options.HasCommands {
		parameters += "&owner_address=" + drawOwnerAddress()
	}
	var uris []string
	requestsHandover := make([]bool, len(databases))
	for index, database := range databases {
		// Half of the writers wait for a live owner's lease, and the others get SQLITE_BUSY.
		uri := database.name + "?" + parameters + chooseElement([]string{"", fmt.Sprintf("&lock_timeout=%v", options.Lease)})
		firstURI := uri
		if requestsHandover[index] = rand.IntN(5) == 0; requestsHandover[index] {
			firstURI = fmt.Sprintf("%s?%s&takeover=1&lock_timeout=%dms", database.name, parameters, rand.N(2*options.Lease).Milliseconds())
		}
		// Two thirds of the connections use group commit.
		uris = append(uris, fmt.Sprint(firstURI, "&group_commit=", min(rand.IntN(3), 1)), fmt.Sprint(uri, "&group_commit=", min(rand.IntN(3), 1)))
	}
	command := recorder.newClientCommand(uris...)
	command.Env = append(command.Env, environment...)
	clients, err := sqlclient.StartClients(command, 2*len(databases))
	if err != nil {
		return nil, fmt.Errorf("start a process for databases %v: %w", databases, err)
	}
	p := &process{id: generateID(), recorder: recorder, handle: command.Process, databases: databases}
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
func (r *Recorder) recordFault(kind history.Kind, processID int64, databases []database, inject func()) {
	start := r.GetTime()
	inject()
	for _, database := range databases {
		r.AddEvent(&history.Event{Kind: kind, Database: database.name, Process: processID, Start: start})
	}
}

func (p *process) killProcess() {
	p.recorder.recordFault(history.Kill, p.id, p.databases, p.endProcess)
}

// generatePauseDuration returns a time that may be shorter or longer than the lease.
func (o *Options) generatePauseDuration() time.Duration { return o.Lease/2 + rand.N(2*o.TimeScale) }

// pauseProcess stops the process for a random time. Calls must not overlap.
func (p *process) pauseProcess() {
	duration := p.recorder.options.generatePauseDuration()
	p.recorder.recordFault(history.Pause, p.id, p.databases, func() {
		_ = p.handle.Signal(syscall.SIGSTOP) // The next operation reports a process that has ended.
		p.pauseMutex.Lock()
		p.pausedTime, p.resumeTime = p.pausedTime+duration, time.Now().Add(duration)
		p.pauseMutex.Unlock()
		time.Sleep(duration)
		_ = p.handle.Signal(syscall.SIGCONT)
	})
}
