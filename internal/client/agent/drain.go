package agent

import (
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
)

const (
	drainTimeout = engineabi.DrainTimeoutSeconds * time.Second
	// drainStartDuration is that of engineabi.DrainStarting. During it, the drain also waits for calls outside a transaction, such as opens.
	drainStartDuration = 500 * time.Millisecond
)

func (s *server) drainSessions() {
	s.mutex.Lock()
	s.isDraining = true
	s.mutex.Unlock()
	sessions := s.listSessions()
	setDrainPhase(sessions, engineabi.DrainStarting)
	for _, current := range sessions {
		current.lowerStatus(engineabi.SessionDraining)
	}
	isIdle := waitUntilIdle(drainStartDuration, func() bool { return busyCount.Load() > 0 || hasRunningTransaction(sessions) })
	if !isIdle {
		setDrainPhase(sessions, engineabi.DrainAdmitting)
		isIdle = waitUntilIdle(drainTimeout-drainStartDuration, func() bool { return hasRunningTransaction(sessions) })
	}
	if admitted := setDrainPhase(sessions, engineabi.DrainEnding); !isIdle {
		waitUntilIdle(drainTimeout, func() bool { return hasRunningTransaction(admitted) })
	}
	for _, current := range sessions {
		current.cancel(nil)
	}
	for _, current := range sessions {
		<-current.released
	}
}

// setDrainPhase returns the sessions that have admitted a thread.
func setDrainPhase(sessions []*session, phase uint32) (admitted []*session) {
	for _, current := range sessions {
		current.statusMutex.Lock()
		if current.status != engineabi.SessionClosed {
			state := current.memory.State
			if state.DrainPhase.Store(phase); state.HasAdmittedThread.Load() != 0 {
				admitted = append(admitted, current)
			}
		}
		current.statusMutex.Unlock()
	}
	return admitted
}

// drainSession lets the running transactions end, for timeout at most, and then cancels s with cause.
func (s *session) drainSession(timeout time.Duration, cause error) {
	s.lowerStatus(engineabi.SessionDraining)
	waitUntilIdle(timeout, s.worker.HasRunningTransaction)
	s.cancel(cause)
}

func hasRunningTransaction(sessions []*session) bool {
	return slices.ContainsFunc(sessions, func(current *session) bool { return current.worker.HasRunningTransaction() })
}

// waitUntilIdle returns false after timeout.
func waitUntilIdle(timeout time.Duration, isBusy func() bool) (isIdle bool) {
	// A transaction that has just found its session active takes its first lock a moment later.
	const minIdlePollCount = 5
	for deadline, idleCount := time.Now().Add(timeout), 0; idleCount < minIdlePollCount; idleCount++ {
		if !time.Now().Before(deadline) {
			return false
		}
		if time.Sleep(pollInterval); isBusy() {
			idleCount = 0
		}
	}
	return true
}
