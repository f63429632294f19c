package repair

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

const (
	largeTasksPerQueue = 8
	// pagesPerQueue bounds the sum of task.pageCount over the running tasks. So four times as many small shards share their round trips and flushes.
	pagesPerQueue = largeTasksPerQueue * maxPagesPerCopy
)

// task is the repair of one shard.
type task struct {
	key shardstore.Key
	// version and epoch are the highest that a peer has listed.
	version, epoch uint64
	// sources are in descending order of version.
	sources []source
	// maxWrittenLSN is the highest that a peer has listed.
	maxWrittenLSN uint64
	// blockCount is the largest size of the database that a peer has listed.
	blockCount uint64
	// pageCount is the number of pages that the task can have in flight.
	pageCount int
	hints     hintSources
	// acceptsLostBlocks permits a copy of a block that the peers have lost, if no hint restores it.
	acceptsLostBlocks bool
	// hasExcessiveHints puts the task at the front of its queue.
	hasExcessiveHints bool
	// staleRelatives are the replicas of the family that had content and were behind in the task's round.
	staleRelatives []staleReplica
}

type source struct {
	node    *placement.Node
	version uint64
	// isIntact says that the peer has inspected the replica, and knows of no damage.
	isIntact bool
	// isVerified says that it has also read all blocks since its start.
	isVerified bool
}

// getIntactVersion returns the highest version that a peer has listed as intact and verified.
func (t *task) getIntactVersion() uint64 {
	if index := slices.IndexFunc(t.sources, func(s source) bool { return s.isVerified }); index >= 0 {
		return t.sources[index].version
	}
	return 0
}

// taskQueue holds the tasks of the latest round that have not started.
type taskQueue struct {
	signal chan struct{}
	// missingCount is the number of waiting and running tasks for missing copies.
	missingCount atomic.Int64

	mutex   sync.Mutex
	waiting []task
	running map[shardstore.Key]*runningTask
	// pageCount is the sum of that field in running.
	pageCount int
}

type runningTask struct {
	cancel    context.CancelFunc
	pageCount int
	// isMissingCopy is from the latest round that had a task for the shard.
	isMissingCopy bool
}

func newTaskQueue() *taskQueue {
	return &taskQueue{signal: make(chan struct{}, 1), running: make(map[shardstore.Key]*runningTask)}
}

// stopTasks lets no further task start until replaceTasks.
func (q *taskQueue) stopTasks() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiting = nil
}

func (q *taskQueue) replaceTasks(tasks []task) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	var missingCount int64
	for index := range tasks {
		if tasks[index].isMissingCopy() {
			missingCount++
		}
	}
	for _, running := range q.running {
		if running.isMissingCopy {
			missingCount++
		}
	}
	q.missingCount.Store(missingCount)
	if q.waiting = tasks; len(tasks) > 0 {
		channels.Notify(q.signal)
	}
}

// updateRunningTask reports whether the shard of t has a running task. The caller then calls replaceTasks.
func (q *taskQueue) updateRunningTask(t *task) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	running := q.running[t.key]
	if running != nil {
		running.isMissingCopy = t.isMissingCopy()
	}
	return running != nil
}

func (q *taskQueue) isRunning(key shardstore.Key) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.running[key] != nil
}

func (q *taskQueue) isRunningAny(isSelected func(shardstore.Key) bool) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.ContainsFunc(slices.Collect(maps.Keys(q.running)), isSelected)
}

func (q *taskQueue) isWaiting(key shardstore.Key) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.ContainsFunc(q.waiting, func(t task) bool { return t.key == key })
}

func (q *taskQueue) startTask(ctx context.Context) (taskContext context.Context, next task, isFound bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiting) == 0 || q.pageCount+q.waiting[0].pageCount > pagesPerQueue {
		return nil, task{}, false
	}
	next, q.waiting = q.waiting[0], q.waiting[1:]
	taskContext, cancel := context.WithCancel(ctx)
	q.running[next.key] = &runningTask{cancel, next.pageCount, next.isMissingCopy()}
	q.pageCount += next.pageCount
	if len(q.waiting) > 0 {
		channels.Notify(q.signal)
	}
	return taskContext, next, true
}

func (q *taskQueue) finishTask(key shardstore.Key) (isDrained bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	running := q.running[key]
	running.cancel()
	if q.pageCount -= running.pageCount; running.isMissingCopy {
		q.missingCount.Add(-1)
	}
	delete(q.running, key)
	return len(q.waiting) == 0
}

func (q *taskQueue) cancelRunningTask(key shardstore.Key) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if running := q.running[key]; running != nil {
		running.cancel()
	}
}

// taskRank orders a queue. A clone follows its origin, whose blocks it can share.
type taskRank int

const (
	rankBlockingDamage taskRank = iota
	rankExcessiveHints
	rankMissingOrigin
	rankMissingClone
	rankRebalancedOrigin
	rankRebalancedClone
	taskRankCount
)

func (r *Repairer) rankTask(t *task) taskRank {
	switch _, isBlocking := r.store.FindBlockingDamage(t.key); {
	case isBlocking:
		return rankBlockingDamage
	case t.hasExcessiveHints:
		return rankExcessiveHints
	case t.isMissingCopy() && placement.IsOfOrigin(t.key.Name):
		return rankMissingOrigin
	case t.isMissingCopy():
		return rankMissingClone
	case placement.IsOfOrigin(t.key.Name):
		return rankRebalancedOrigin
	}
	return rankRebalancedClone
}

// queueTasks replaces the waiting tasks. A shard has at most one running task, since a second would abort its transfer.
func (r *Repairer) queueTasks(tasks []task) {
	r.shortQueue.stopTasks()
	r.copyQueue.stopTasks()
	r.markStaleRelatives(tasks)
	var rankedTasks [taskRankCount][]task
	for _, t := range tasks {
		t.pageCount = int(min(1+estimateShardSize(r.options.Layout, t.blockCount)/maxPageSize, maxPagesPerCopy))
		rank := r.rankTask(&t)
		rankedTasks[rank] = append(rankedTasks[rank], t)
	}
	var shortTasks, copyTasks []task
	for _, t := range slices.Concat(rankedTasks[:]...) {
		switch state, _ := r.store.GetState(t.key); {
		case r.shortQueue.updateRunningTask(&t) || r.copyQueue.updateRunningTask(&t):
		case state.AppliedLSN == 0:
			copyTasks = append(copyTasks, t)
		default:
			shortTasks = append(shortTasks, t)
		}
	}
	r.shortQueue.replaceTasks(shortTasks)
	r.copyQueue.replaceTasks(copyTasks)
}

func (r *Repairer) runWorker(ctx context.Context, queue *taskQueue) {
	for ctx.Err() == nil {
		taskContext, next, isFound := queue.startTask(ctx)
		if !isFound {
			select {
			case <-ctx.Done():
			case <-queue.signal:
			}
			continue
		}
		var err error
		if !r.isTaskObsolete(taskContext, &next) {
			err = errors.Join(r.repairShard(taskContext, &next), r.replayHints(taskContext, &next))
		}
		if err != nil && taskContext.Err() == nil {
			r.options.Logger.Info("repair is incomplete", "database", next.key.Name, "shard", next.key.Shard, "error", err)
		}
		if isDrained := queue.finishTask(next.key); isDrained && err == nil {
			channels.Notify(r.roundSignal)
		}
	}
}
