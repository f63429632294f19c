package repair

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

const workersPerQueue = 8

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
	hints      hintSources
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
}

// getIntactVersion returns the highest version that a peer has listed as intact.
func (t *task) getIntactVersion() uint64 {
	if index := slices.IndexFunc(t.sources, func(s source) bool { return s.isIntact }); index >= 0 {
		return t.sources[index].version
	}
	return 0
}

// taskQueue holds the tasks of the latest round that have not started.
type taskQueue struct {
	signal chan struct{}

	mutex   sync.Mutex
	waiting []task
	running map[shardstore.Key]context.CancelFunc
}

func newTaskQueue() *taskQueue {
	return &taskQueue{signal: make(chan struct{}, 1), running: make(map[shardstore.Key]context.CancelFunc)}
}

func (q *taskQueue) replaceTasks(tasks []task) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.waiting = tasks; len(tasks) > 0 {
		channels.Notify(q.signal)
	}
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
	if len(q.waiting) == 0 {
		return nil, task{}, false
	}
	next, q.waiting = q.waiting[0], q.waiting[1:]
	taskContext, cancel := context.WithCancel(ctx)
	q.running[next.key] = cancel
	if len(q.waiting) > 0 {
		channels.Notify(q.signal)
	}
	return taskContext, next, true
}

func (q *taskQueue) finishTask(key shardstore.Key) (isDrained bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.running[key]()
	delete(q.running, key)
	return len(q.waiting) == 0
}

func (q *taskQueue) cancelRunningTask(key shardstore.Key) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if cancel := q.running[key]; cancel != nil {
		cancel()
	}
}

// queueTasks replaces the waiting tasks. A shard has at most one running task, since a second would abort its transfer.
func (r *Repairer) queueTasks(tasks []task) {
	r.shortQueue.replaceTasks(nil)
	r.copyQueue.replaceTasks(nil)
	r.markStaleRelatives(tasks)
	var blockingTasks, urgentTasks, originTasks, cloneTasks, shortTasks, copyTasks []task
	for _, t := range tasks {
		switch _, isBlocking := r.store.FindBlockingDamage(t.key); {
		case isBlocking:
			blockingTasks = append(blockingTasks, t)
		case t.hasExcessiveHints:
			urgentTasks = append(urgentTasks, t)
		case placement.IsOfOrigin(t.key.Name):
			originTasks = append(originTasks, t)
		default:
			cloneTasks = append(cloneTasks, t)
		}
	}
	for _, t := range slices.Concat(blockingTasks, urgentTasks, originTasks, cloneTasks) {
		switch state, _ := r.store.GetState(t.key); {
		case r.shortQueue.isRunning(t.key) || r.copyQueue.isRunning(t.key):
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
