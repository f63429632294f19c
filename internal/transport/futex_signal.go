package transport

import (
	"sync"
	"sync/atomic"
	"time"
)

// The states of a futexSignal.
const (
	signalClear uint32 = iota
	signalWaiting
	signalSet
)

// sharedWakeCount is the number of other threads that a woken thread wakes.
const sharedWakeCount = 2

// futexSignal wakes a thread with one system call. Through the Go scheduler, a
// locked thread needs a second thread to be woken, only to hand over its processor.
type futexSignal struct {
	state     atomic.Uint32
	wakeQueue *wakeQueue
}

func (s *futexSignal) Notify() {
	if s.state.Swap(signalSet) == signalWaiting {
		wakeFutex(&s.state)
	}
}

func (s *futexSignal) queueNotification() {
	if s.state.Swap(signalSet) == signalWaiting {
		s.wakeQueue.addSignal(s)
	}
}

func (s *futexSignal) flushNotifications() {
	for hasWoken := true; hasWoken; {
		hasWoken = s.wakeQueue.wakeNext()
	}
}

func (s *futexSignal) isSet() bool { return s.state.Load() == signalSet }

func (s *futexSignal) Wait(timeout time.Duration) bool {
	if s.state.CompareAndSwap(signalClear, signalWaiting) {
		startTime := time.Now()
		for elapsed := time.Duration(0); elapsed < timeout && s.state.Load() == signalWaiting; elapsed = time.Since(startTime) {
			waitFutex(&s.state, signalWaiting, timeout-elapsed)
		}
		for range sharedWakeCount {
			s.wakeQueue.wakeNext()
		}
	}
	return s.state.Swap(signalClear) == signalSet
}

// wakeQueue shares the wake-ups after a frame with the threads that are already awake. A wake-up
// costs the waker up to 20 us in a virtual machine, so the last of 30 threads would otherwise wait 0.6 ms.
type wakeQueue struct {
	mutex     sync.Mutex
	signals   []*futexSignal
	nextIndex int
}

func (q *wakeQueue) addSignal(signal *futexSignal) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.signals = append(q.signals, signal)
}

func (q *wakeQueue) wakeNext() (hasWoken bool) {
	q.mutex.Lock()
	if len(q.signals) == 0 {
		q.mutex.Unlock()
		return false
	}
	signal := q.signals[q.nextIndex]
	if q.nextIndex++; q.nextIndex == len(q.signals) {
		clear(q.signals)
		q.signals, q.nextIndex = q.signals[:0], 0
	}
	q.mutex.Unlock()
	wakeFutex(&signal.state)
	return true
}
