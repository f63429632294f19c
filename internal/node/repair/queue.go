package repair

import (
	"context"
	"errors"
	"sync"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

const workersPerQueue = 4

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
}

type source struct {
	node    *placement.Node
	version uint64
}

// taskQueue holds the tasks of the latest round that have not started.
type taskQueue struct {
	signal chan struct{}

	mutex   sync.Mutex
	waiting []task
	running map[shardstore.Key]bool
}

func newTaskQueue() *taskQueue {
	return &taskQueue{signal: make(chan struct{}, 1), running: make(map[shardstore.Key]bool)}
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
	return q.running[key]
}

func (q *taskQueue) startTask() (next task, isFound bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiting) == 0 {
		return task{}, false
	}
	next, q.waiting = q.waiting[0], q.waiting[1:]
	q.running[next.key] = true
	if len(q.waiting) > 0 {
		channels.Notify(q.signal)
	}
	return next, true
}

func (q *taskQueue) finishTask(key shardstore.Key) (isDrained bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	delete(q.running, key)
	return len(q.waiting) == 0
}

// queueTasks replaces the waiting tasks. A shard has at most one running task, since a second would abort its transfer.
func (r *Repairer) queueTasks(tasks []task) {
	r.shortQueue.replaceTasks(nil)
	r.copyQueue.replaceTasks(nil)
	var shortTasks, copyTasks []task
	for _, t := range tasks {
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
		next, isFound := queue.startTask()
		if !isFound {
			select {
			case <-ctx.Done():
			case <-queue.signal:
			}
			continue
		}
		var err error
		if !r.isTaskObsolete(ctx, &next) {
			err = errors.Join(r.repairShard(ctx, &next), r.replayHints(ctx, &next))
		}
		if err != nil && ctx.Err() == nil {
			r.options.Logger.Info("repair is incomplete", "database", next.key.Name, "shard", next.key.Shard, "error", err)
		}
		if isDrained := queue.finishTask(next.key); isDrained && err == nil {
			channels.Notify(r.roundSignal)
		}
	}
}
