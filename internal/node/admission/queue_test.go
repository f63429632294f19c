package admission

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const maxWait = 4 * time.Second

// sleepTask counts the outcomes of all of its submissions.
type sleepTask struct {
	databaseName               string
	duration                   time.Duration
	isAbandoned                atomic.Bool
	startedCount, droppedCount atomic.Int64
}

func (s *sleepTask) GetDatabaseName() string { return s.databaseName }
func (s *sleepTask) IsAbandoned() bool       { return s.isAbandoned.Load() }
func (s *sleepTask) DropTask()               { s.droppedCount.Add(1) }

func (s *sleepTask) RunTask() {
	s.startedCount.Add(1)
	time.Sleep(s.duration)
}

func (s *sleepTask) requireCounts(t *testing.T, startedCount, droppedCount int) {
	t.Helper()
	synctest.Wait()
	require.EqualValues(t, startedCount, s.startedCount.Load(), "started tasks")
	require.EqualValues(t, droppedCount, s.droppedCount.Load(), "dropped tasks")
}

func submitTasks(queue *Queue, priority Priority, count int, duration time.Duration) *sleepTask {
	task := &sleepTask{duration: duration}
	for range count {
		queue.SubmitTask(priority, task)
	}
	return task
}

func runWithQueue(t *testing.T, run func(*testing.T, *Queue)) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour)
		run(t, &Queue{MaxWait: maxWait, StartGoroutine: func(task func()) bool {
			go task()
			return true
		}})
	})
}

func TestLessUrgentTasksYieldButDoNotStarve(t *testing.T) {
	runWithQueue(t, func(t *testing.T, queue *Queue) {
		submitTasks(queue, Recovery, Recovery.getConcurrency()+1, time.Second).requireCounts(t, Recovery.getConcurrency(), 0)
		submitTasks(queue, Commit, Commit.getConcurrency(), time.Minute).requireCounts(t, Commit.getConcurrency(), 0)
		submitTasks(queue, Unlimited, 1000, time.Minute).requireCounts(t, 1000, 0)
		checkpoints := submitTasks(queue, Checkpoint, Checkpoint.getConcurrency(), time.Minute)
		checkpoints.requireCounts(t, Checkpoint.getConcurrency()/yieldDivisor, 0)
		time.Sleep(time.Second)
		checkpoints.requireCounts(t, Checkpoint.getConcurrency(), 0)
		repairs := submitTasks(queue, Repair, Repair.getConcurrency(), time.Minute)
		repairs.requireCounts(t, Repair.getConcurrency()/yieldDivisor, 0)
		time.Sleep(time.Second)
		repairs.requireCounts(t, Repair.getConcurrency(), 0)
	})
}

func TestAbandonedAndExpiredTasksAreDropped(t *testing.T) {
	runWithQueue(t, func(t *testing.T, queue *Queue) {
		submitTasks(queue, Repair, Repair.getConcurrency(), maxWait)
		submitTasks(queue, Read, Read.getConcurrency(), time.Second)
		abandoned, expired := submitTasks(queue, Read, 3, 0), submitTasks(queue, Repair, 2, 0)
		abandoned.isAbandoned.Store(true)
		time.Sleep(maxWait)
		abandoned.requireCounts(t, 0, 3)
		expired.requireCounts(t, 0, 2)
	})
}

func TestLongQueueServesNewestTaskFirst(t *testing.T) {
	for delay, expectedOlderCount := range map[time.Duration]int{maxWait / 4: 1, maxWait * 3 / 4: 0} {
		runWithQueue(t, func(t *testing.T, queue *Queue) {
			submitTasks(queue, Read, Read.getConcurrency()-1, time.Minute)
			submitTasks(queue, Read, 1, delay)
			older, newer := submitTasks(queue, Read, 1, time.Minute), submitTasks(queue, Read, 1, time.Minute)
			time.Sleep(delay)
			older.requireCounts(t, expectedOlderCount, 0)
			newer.requireCounts(t, 1-expectedOlderCount, 0)
		})
	}
}

func TestDatabasesTakeTurns(t *testing.T) {
	for _, backlogAge := range []time.Duration{0, maxWait / 2} {
		runWithQueue(t, func(t *testing.T, queue *Queue) {
			submitTasks(queue, Read, 10*Read.getConcurrency(), time.Second)
			time.Sleep(backlogAge + time.Millisecond)
			other := &sleepTask{databaseName: "other"}
			queue.SubmitTask(Read, other)
			submitTasks(queue, Read, 10*Read.getConcurrency(), time.Second)
			time.Sleep(time.Second)
			other.requireCounts(t, 1, 0)
			time.Sleep(time.Minute)
			synctest.Wait()
			require.Empty(t, queue.unfinishedCounts)
		})
	}
}
