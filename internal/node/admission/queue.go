// Package admission orders the requests that a node serves in the background, and drops those whose callers no longer wait.
//
// Renewals and frames of records never pass through it. They are handled as they arrive, and compete
// only with the bounded number of requests that it has admitted.
package admission

import (
	"slices"
	"sync"
	"time"
)

// Priority is the rank of a kind of request. A lower value is more urgent.
type Priority uint8

// The priorities.
const (
	// Unlimited requests start at once.
	Unlimited Priority = iota
	Commit
	Recovery
	Read
	Checkpoint
	CatchUp
	Repair
	ChangeList
	Speculation
	priorityCount
)

// yieldDivisor divides the concurrency of a priority while a more urgent request waits. The remainder
// prevents starvation, and deadlocks: a commit can wait for a checkpoint, and that for a repair.
const yieldDivisor = 8

// getConcurrency returns the number of requests that may run. Writes need many, because they share flushes.
func (p Priority) getConcurrency() int {
	return [priorityCount]int{Commit: 128, Recovery: 32, Read: 64, Checkpoint: 128, CatchUp: 8, Repair: 16, ChangeList: 4, Speculation: 2}[p]
}

// Task is a request that can wait.
type Task interface {
	// GetDatabaseName returns the name under which the task takes turns with others.
	GetDatabaseName() string
	// IsAbandoned reports whether the caller is known to have given up.
	IsAbandoned() bool
	// Exactly one of RunTask and DropTask is called.
	RunTask()
	DropTask()
}

type waitingTask struct {
	Task
	flow        flow
	arrivalTime time.Time
	// round is the priority's round at arrivalTime, plus the unfinished tasks that the flow had then. isFirst says that it had none.
	round   int
	isFirst bool
}

// flow identifies the tasks of one database with one priority.
type flow struct {
	priority     Priority
	databaseName string
}

// Queue admits tasks. It is safe for concurrent use.
type Queue struct {
	// MaxWait is the time after which the caller of a task has given up.
	MaxWait time.Duration
	// StartGoroutine returns false, without calling its argument, during a shutdown.
	StartGoroutine func(func()) bool

	mutex         sync.Mutex
	runningCounts [priorityCount]int
	// waiting holds the tasks of each priority, oldest first.
	waiting [priorityCount][]waitingTask
	// rounds has the highest round that each priority has started.
	rounds           [priorityCount]int
	unfinishedCounts map[flow]int
}

// SubmitTask does not block.
func (q *Queue) SubmitTask(priority Priority, task Task) {
	key := flow{priority, task.GetDatabaseName()}
	q.mutex.Lock()
	if q.unfinishedCounts == nil {
		q.unfinishedCounts = map[flow]int{}
	}
	earlierCount := q.unfinishedCounts[key]
	q.unfinishedCounts[key]++
	q.waiting[priority] = append(q.waiting[priority], waitingTask{task, key, time.Now(), q.rounds[priority] + earlierCount, earlierCount == 0})
	q.dispatchAndUnlock()
}

func (q *Queue) finishTask(key flow) {
	q.mutex.Lock()
	q.runningCounts[key.priority]--
	q.countFinishedTaskLocked(key)
	q.dispatchAndUnlock()
}

func (q *Queue) countFinishedTaskLocked(key flow) {
	if q.unfinishedCounts[key]--; q.unfinishedCounts[key] == 0 {
		delete(q.unfinishedCounts, key)
	}
}

func (q *Queue) dispatchAndUnlock() {
	var dropped []waitingTask
	divisor := 1
	for priority := range priorityCount {
		if priority == CatchUp && q.runningCounts[Recovery] > 0 {
			// Further recoveries wait in their clients, where the queue does not see them.
			divisor = yieldDivisor
		}
		for len(q.waiting[priority]) > 0 && time.Since(q.waiting[priority][0].arrivalTime) >= q.MaxWait {
			dropped = append(dropped, q.removeTaskLocked(priority, 0))
		}
		for len(q.waiting[priority]) > 0 && (priority == Unlimited || q.runningCounts[priority] < max(priority.getConcurrency()/divisor, 1)) {
			if task := q.takeNextLocked(priority); task.IsAbandoned() || !q.startTaskLocked(priority, task) {
				dropped = append(dropped, task)
			}
		}
		if len(q.waiting[priority]) > 0 {
			divisor = yieldDivisor
		}
	}
	for _, task := range dropped {
		q.countFinishedTaskLocked(task.flow)
	}
	q.mutex.Unlock()
	for _, task := range dropped {
		task.DropTask()
	}
}

// takeNextLocked returns the oldest task of the lowest round, so that databases take turns. Once a task has used half of MaxWait, it
// returns the newest, preferably the first of a flow: a long queue that is served in order finishes every task just after its caller has given up.
func (q *Queue) takeNextLocked(priority Priority) waitingTask {
	waiting, next := q.waiting[priority], 0
	if time.Since(waiting[0].arrivalTime) >= q.MaxWait/2 {
		next = len(waiting) - 1
		for index := next; index >= 0 && !waiting[next].isFirst; index-- {
			if waiting[index].isFirst && time.Since(waiting[index].arrivalTime) < q.MaxWait/2 {
				next = index
			}
		}
	} else {
		for index := 1; index < len(waiting) && waiting[next].round > q.rounds[priority]; index++ {
			if waiting[index].round < waiting[next].round {
				next = index
			}
		}
	}
	q.rounds[priority] = max(q.rounds[priority], waiting[next].round)
	return q.removeTaskLocked(priority, next)
}

func (q *Queue) removeTaskLocked(priority Priority, index int) waitingTask {
	waiting := q.waiting[priority]
	task := waiting[index]
	if index == 0 && len(waiting) > 1 {
		// slices.Delete would move all other elements.
		waiting[0], q.waiting[priority] = waitingTask{}, waiting[1:]
	} else {
		q.waiting[priority] = slices.Delete(waiting, index, index+1)
	}
	return task
}

func (q *Queue) startTaskLocked(priority Priority, task waitingTask) (isStarted bool) {
	isStarted = q.StartGoroutine(func() {
		defer q.finishTask(task.flow)
		task.RunTask()
	})
	if isStarted {
		q.runningCounts[priority]++
	}
	return isStarted
}
