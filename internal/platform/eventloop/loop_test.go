package eventloop

import (
	"encoding/binary"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const testTimeout = time.Minute

type jobFunc func()

func (f jobFunc) Run() { f() }

// testSource follows the protocol of the extension's queue.
type testSource struct {
	loop       *Loop
	descriptor int
	jobs       chan jobFunc
	isPolled   atomic.Bool
	stopsLoop  bool
}

func (s *testSource) HasRequests() bool            { return len(s.jobs) > 0 }
func (s *testSource) SetPolled(isPolled bool)      { s.isPolled.Store(isPolled) }
func (*testSource) GetSpinDuration() time.Duration { return 0 }

func (s *testSource) StartRequests() {
	for {
		select {
		case job := <-s.jobs:
			s.loop.StartJob(job, s.stopsLoop)
		default:
			return
		}
	}
}

func openEventfd(t *testing.T) int {
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, unix.Close(descriptor)) })
	return descriptor
}

func writeEventfd(t *testing.T, descriptor int) {
	_, err := unix.Write(descriptor, binary.NativeEndian.AppendUint64(nil, 1))
	assert.NoError(t, err)
}

func (s *testSource) submitJob(t *testing.T, job jobFunc) {
	if s.jobs <- job; !s.isPolled.Load() {
		writeEventfd(t, s.descriptor)
	}
}

// runLoop also checks that the loop stops by itself after the test.
func runLoop(t *testing.T, source Source, s *testSource, processorCount int) {
	var err error
	s.loop, err = Open(source, s.descriptor)
	require.NoError(t, err)
	s.loop.processorCount = processorCount
	result := make(chan error)
	go func() { result <- s.loop.Run() }()
	t.Cleanup(func() {
		assert.Eventually(t, s.loop.IsStopped, testTimeout, time.Millisecond)
		assert.NoError(t, s.loop.events.relayFile.SetDeadline(time.Now()))
		assert.ErrorIs(t, <-result, os.ErrDeadlineExceeded)
	})
}

func awaitSignal(t *testing.T, signal <-chan struct{}) (isNotified bool) {
	select {
	case <-signal:
		return true
	case <-time.After(testTimeout):
		return assert.Fail(t, "a wake-up was lost")
	}
}

// Each job waits for a descriptor and for a signal. The random delays make events coincide with every change of the loop's state.
func TestLoopLosesNoWakeup(t *testing.T) {
	for name, test := range map[string]struct {
		processorCount, callerCount int
		stopsLoop                   bool
	}{"stopping": {1, 1, false}, "stopping for each job": {8, 1, true}, "sleeping": {8, 1, false}, "many runners": {8, 40, true}} {
		t.Run(name, func(t *testing.T) {
			source := &testSource{descriptor: openEventfd(t), jobs: make(chan jobFunc, 100), stopsLoop: test.stopsLoop}
			runLoop(t, source, source, test.processorCount)
			var callers sync.WaitGroup
			for range test.callerCount {
				descriptor := openEventfd(t)
				watcher, err := source.loop.WatchDescriptor(descriptor)
				require.NoError(t, err)
				t.Cleanup(watcher.Close)
				callers.Go(func() { runCalls(t, source, watcher, 2000/test.callerCount) })
			}
			callers.Wait()
		})
	}
}

func runCalls(t *testing.T, source *testSource, watcher *Watcher, callCount int) {
	spinRandomly := func() {
		for endTime := readClock() + rand.N(60*time.Microsecond); readClock() < endTime; {
			continue
		}
	}
	signal, done := make(chan struct{}, 1), make(chan struct{}, 1)
	for range callCount {
		source.submitJob(t, func() {})
		spinRandomly()
		source.submitJob(t, func() { done <- struct{}{} })
		if !awaitSignal(t, done) {
			return
		}
		source.submitJob(t, func() {
			watcher.AwaitInput(func(descriptor uintptr) bool {
				_, err := unix.Read(int(descriptor), make([]byte, 8))
				return err == nil
			})
			<-signal
			done <- struct{}{}
		})
		spinRandomly()
		writeEventfd(t, watcher.descriptor)
		spinRandomly()
		if source.loop.Notify(signal); !awaitSignal(t, done) {
			return
		}
	}
}

// stallingSource keeps its runner in StartRequests until release is closed.
type stallingSource struct {
	*testSource
	isPending        atomic.Bool
	stalled, release chan struct{}
}

func (s *stallingSource) HasRequests() bool { return s.isPending.Load() || s.testSource.HasRequests() }

func (s *stallingSource) StartRequests() {
	if s.isPending.Swap(false) {
		s.loop.resetWatchdog() // As before a task.
		close(s.stalled)
		<-s.release
	}
	s.testSource.StartRequests()
}

func TestStalledRunnerIsReplaced(t *testing.T) {
	s := &stallingSource{
		testSource: &testSource{descriptor: openEventfd(t), jobs: make(chan jobFunc, 1)}, stalled: make(chan struct{}), release: make(chan struct{}),
	}
	runLoop(t, s, s.testSource, 8)
	s.isPending.Store(true)
	writeEventfd(t, s.descriptor)
	awaitSignal(t, s.stalled)
	s.submitJob(t, func() { close(s.release) })
	awaitSignal(t, s.release)
}
