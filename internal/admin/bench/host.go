package bench

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
)

const (
	// ledgerSize is sizeof(ledger) in bench/host.
	ledgerSize           = 256
	maxHostDatabaseCount = 1 << 16
	taskPollInterval     = 20 * time.Millisecond
)

// Task names an operation on one database of a Host.
type Task string

// The tasks. TaskSetJournalMode takes the mode as its argument, and TaskExecute a script.
const (
	TaskFill           Task = "fill"
	TaskOpen           Task = "open"
	TaskClose          Task = "close"
	TaskScan           Task = "scan"
	TaskSetJournalMode Task = "journal"
	TaskExecute        Task = "execute"
	taskLoad           Task = "load"
)

// Host is a process of bench/host, whose main.c describes the protocol. It is safe for concurrent use.
type Host struct {
	command *exec.Cmd
	ledgers *os.File
	// exitErr is set before exited is closed.
	exited  chan struct{}
	exitErr error

	mutex     sync.Mutex // Guards the remaining fields.
	input     io.WriteCloser
	output    io.Reader
	databases []*HostDatabase
}

// HostDatabase is one thread of a Host. It runs its tasks in order.
type HostDatabase struct {
	// Index is the argument of AddDatabase.
	Index int
	// Job is "" for a connection that runs the workload.
	Job         Job
	host        *Host
	threadIndex int
	// connectionIndex counts the threads of one database, which are consecutive.
	connectionIndex int
	workload        Workload
	queuedTaskCount atomic.Int64
}

// Sample is a transaction, or a failure of any operation.
type Sample struct {
	// EndTime is in Unix nanoseconds.
	EndTime int64
	// Latency counts from the scheduled start, and ServiceTime from the end of the previous transaction if that is later.
	Latency, ServiceTime time.Duration
}

// IsFailure reports whether the sample stands for an error.
func (s Sample) IsFailure() bool { return s.Latency < 0 }

// HostUsage counts from the start of the process.
type HostUsage struct {
	CPUTime            time.Duration
	ContextSwitchCount int64
}

// StartHost starts command, which runs bench/host, with the extension at extensionPath.
func StartHost(command *exec.Cmd, extensionPath string) (*Host, error) {
	descriptor, err := unix.MemfdCreate("ledgers", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create the ledgers: %w", err)
	}
	h := &Host{command: command, ledgers: os.NewFile(uintptr(descriptor), "ledgers"), exited: make(chan struct{})}
	command.Args, command.ExtraFiles = append(command.Args, extensionPath), []*os.File{h.ledgers}
	if err = h.ledgers.Truncate(ledgerSize * maxHostDatabaseCount); err == nil {
		h.input, h.output, err = startWithPipes(command)
	}
	if err != nil {
		return nil, errors.Join(err, h.ledgers.Close())
	}
	go func() {
		h.exitErr = command.Wait()
		close(h.exited)
	}()
	return h, nil
}

// SendSignal does nothing if the process has exited. After os.Kill it waits for the exit.
func (h *Host) SendSignal(signal os.Signal) {
	if _ = h.command.Process.Signal(signal); signal == os.Kill {
		<-h.exited
	}
}

// CheckRunning returns an error if the process has exited.
func (h *Host) CheckRunning() error {
	select {
	case <-h.exited:
		return fmt.Errorf("%s has ended: %v", h.command.Path, h.command.ProcessState)
	default:
		return nil
	}
}

// Close ends the process without closing its databases, and frees the ledgers.
func (h *Host) Close() error {
	_ = h.input.Close() // The exit of the process closes it too.
	<-h.exited
	return errors.Join(h.exitErr, h.ledgers.Close())
}

func (h *Host) sendCommandLocked(name string, fields ...any) {
	message := append([]byte(name), 0)
	for _, field := range fields {
		message = append(fmt.Append(message, field), 0)
	}
	_, _ = h.input.Write(message) // It fails only after the process has exited, which CheckRunning reports.
}

// AddDatabase starts a thread for each connection and each job of the database at uri, and returns the first.
func (h *Host) AddDatabase(options *Options, uri string, index int) *HostDatabase {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	first := h.addConnectionLocked(options, uri, index, 0, "")
	if options.hasPools() {
		for connectionIndex := 1; connectionIndex < options.ConnectionCount; connectionIndex++ {
			h.addConnectionLocked(options, uri, index, connectionIndex, "")
		}
		h.sendCommandLocked("pool", options.ConnectionCount)
	}
	for jobIndex, job := range options.ListJobs() {
		h.addConnectionLocked(options, uri, index, max(options.ConnectionCount, 1)+jobIndex, job)
	}
	return first
}

func (h *Host) addConnectionLocked(options *Options, uri string, index, connectionIndex int, job Job) *HostDatabase {
	database := &HostDatabase{Index: index, Job: job, host: h, threadIndex: len(h.databases), connectionIndex: connectionIndex, workload: options.Workload}
	h.databases = append(h.databases, database)
	h.sendCommandLocked("add", listDatabaseFields(options, uri, options.Seed<<24+uint64(index+connectionIndex*options.DatabaseCount), job)...)
	return database
}

// ListDatabases returns the threads that AddDatabase has started. The caller must not modify the slice.
func (h *Host) ListDatabases() []*HostDatabase {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.databases
}

// CollectSamples calls visit for each sample since the previous call. It blocks the other methods while the process is stopped.
func (h *Host) CollectSamples(visit func(*HostDatabase, Sample)) (usage HostUsage, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.sendCommandLocked("collect")
	readValue := func(value any) bool {
		if err == nil {
			err = binary.Read(h.output, binary.NativeEndian, value)
		}
		return err == nil
	}
	readValue(&usage)
	for _, database := range h.databases {
		var count int64
		readValue(&count)
		if values := make([]int64, 3*count); readValue(values) {
			for ; len(values) > 0; values = values[3:] {
				visit(database, Sample{values[0], time.Duration(values[1]), time.Duration(values[2])})
			}
		}
	}
	return usage, err
}

// QueueTasks queues task for every database.
func (h *Host) QueueTasks(task Task, arguments ...any) {
	for _, database := range h.ListDatabases() {
		database.QueueTask(task, arguments...)
	}
}

// WaitForTasks waits for the tasks of every database.
func (h *Host) WaitForTasks(ctx context.Context) error {
	for _, database := range h.ListDatabases() {
		if err := database.WaitForTasks(ctx); err != nil {
			return err
		}
	}
	return nil
}

// QueueTask returns at once. A task that fails raises Ledger.ErrorCount.
func (d *HostDatabase) QueueTask(task Task, arguments ...any) {
	d.host.mutex.Lock()
	defer d.host.mutex.Unlock()
	d.queuedTaskCount.Add(1)
	d.host.sendCommandLocked(string(task), append([]any{d.threadIndex}, arguments...)...)
}

// QueueLoad queues the warmup and the measurement of phase, at rate transactions per second.
func (d *HostDatabase) QueueLoad(phase *Options, startTime time.Time, rate float64) {
	keySkew, measurementStart := phase.KeySkew, startTime.Add(phase.Warmup)
	if d.workload == WorkloadWide {
		keySkew = 0
	}
	isPoisson := phase.IsPoisson
	if d.Job != "" {
		rate, isPoisson = 1/phase.JobInterval.Seconds(), false
	}
	d.QueueTask(taskLoad, startTime.UnixNano(), measurementStart.UnixNano(), measurementStart.Add(phase.Duration).UnixNano(), rate, isPoisson, keySkew)
}

// WaitForTasks returns when the tasks that were queued before the call have ended.
func (d *HostDatabase) WaitForTasks(ctx context.Context) error {
	for count := d.queuedTaskCount.Load(); d.ReadLedger().CompletedTaskCount < count; {
		if err := errors.Join(d.host.CheckRunning(), clock.Sleep(ctx, taskPollInterval)); err != nil {
			return err
		}
	}
	return nil
}

// ReadLedger also works after the process has exited. While a task runs, the fields may be from different moments.
func (d *HostDatabase) ReadLedger() (ledger Ledger) {
	// Reading memory fails only after Close. A zero ledger then fails the verification.
	_ = binary.Read(io.NewSectionReader(d.host.ledgers, int64(d.threadIndex)*ledgerSize, ledgerSize), binary.NativeEndian, &ledger)
	return ledger
}
