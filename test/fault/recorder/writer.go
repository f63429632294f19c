package recorder

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/pumice-fleetworks/picket/test/fault/history"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// writer is a client process.
type writer struct {
	recorder *Recorder
	database string
	client   *sqlclient.Client
	process  *os.Process
	hasEnded atomic.Bool
	// pausedTime is the sum of the completed pauses, in nanoseconds.
	pausedTime atomic.Int64
}

func startWriter(recorder *Recorder, database string) (*writer, error) {
	options := &recorder.options
	// Half of the processes wait for a live owner's lease, and the others get SQLITE_BUSY.
	uri := database + chooseElement([]string{"", fmt.Sprintf("?lock_timeout=%v", options.Lease)})
	command := exec.Command(options.PythonPath, "-S", "-c", sqlclient.ExtensionScript, options.ExtensionPath, uri)
	command.Env = append(os.Environ(), "PICKET_CONFIG="+chooseElement(options.ConfigPaths))
	command.Stderr = options.ErrorOutput
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	client, err := sqlclient.Start(command)
	if err != nil {
		return nil, fmt.Errorf("start a writer for database %q: %w", database, err)
	}
	return &writer{recorder: recorder, database: database, client: client, process: command.Process}, nil
}

// executeOperation executes statements, lets handleOutput complete event after a success, and records it.
// It kills a process that does not answer in twice the time that the checker allows.
func (w *writer) executeOperation(event *history.Event, handleOutput func(string, *history.Event), statements ...string) (isSuccess bool) {
	if w.hasEnded.Load() {
		return false
	}
	watchdog := time.AfterFunc(2*(w.recorder.options.Lease+history.OperationTimeout), w.client.Kill)
	defer watchdog.Stop()
	initialPausedTime := w.pausedTime.Load()
	event.Database, event.Start = w.database, w.recorder.GetTime()
	output, err := w.client.Execute(statements...)
	event.PausedTime = time.Duration(w.pausedTime.Load() - initialPausedTime)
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

func (w *writer) killProcess(session int64) {
	event := &history.Event{Kind: history.Kill, Database: w.database, Session: session, Start: w.recorder.GetTime()}
	w.hasEnded.Store(true)
	w.client.Kill()
	w.recorder.AddEvent(event)
}

func (w *writer) pauseProcess(session int64, duration time.Duration) {
	event := &history.Event{Kind: history.Pause, Database: w.database, Session: session, Start: w.recorder.GetTime()}
	_ = w.process.Signal(syscall.SIGSTOP) // The next operation reports a process that has ended.
	time.Sleep(duration)
	w.pausedTime.Add(int64(duration))
	_ = w.process.Signal(syscall.SIGCONT)
	w.recorder.AddEvent(event)
}
