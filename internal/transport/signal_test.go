package transport_test

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

func TestSignalHoldsOneNotification(t *testing.T) {
	f := newFixture(t)
	lockedClient := f.createClient()
	lockedClient.ExpectLockedThreads()
	for name, network := range map[string]transport.Network{"futex": lockedClient, "client": f.createClient(), "channel": nil} {
		t.Run(name, func(t *testing.T) {
			checkSignal(t, transport.NewSignal(network))
		})
	}
}

func checkSignal(t *testing.T, signal transport.Signal) {
	t.Helper()
	signal.Notify()
	signal.Notify()
	if !signal.Wait(testTimeout) {
		t.Error("Wait missed an earlier notification")
	}
	const timeout = 5 * time.Millisecond
	if startTime := time.Now(); signal.Wait(timeout) || time.Since(startTime) < timeout {
		t.Errorf("Wait without a notification returned true or returned before %v", timeout)
	}
	time.AfterFunc(timeout, signal.Notify)
	if !signal.Wait(testTimeout) {
		t.Error("Wait missed a later notification")
	}
}

func TestSignalWakesEveryLockedThread(t *testing.T) {
	f := newFixture(t)
	_, endpoint := f.startServer(echoHandler)
	client := f.createClient()
	client.ExpectLockedThreads()
	var callers sync.WaitGroup
	for callerIndex := range 100 {
		callers.Go(func() {
			runtime.LockOSThread()
			signal := transport.NewSignal(client)
			for callIndex := range 100 {
				startTime := time.Now()
				client.Send(endpoint, transport.ClassCommit, createChunk(100, 0), transport.CompletionFunc(func(*wire.Reply, error) { signal.Notify() }))
				if !signal.Wait(testTimeout) || time.Since(startTime) >= testTimeout {
					t.Errorf("caller %d was not woken for call %d", callerIndex, callIndex)
					return
				}
				if callerIndex == 0 && callIndex%10 == 0 {
					runtime.GC()
				}
			}
		})
	}
	callers.Wait()
}
