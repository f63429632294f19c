package repair

import (
	"context"
	"slices"
	"sync"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// familyLocks lets a node copy one of a database, its snapshots and its clones at a time, so that the next can share its blocks.
type familyLocks struct {
	mutex sync.Mutex
	// released has a channel for each locked family, which its holder closes.
	released map[shardstore.Key]chan struct{}
}

func getFamilyKey(key shardstore.Key) shardstore.Key {
	return shardstore.Key{Name: placement.GetFamilyName(key.Name), Shard: key.Shard}
}

func (l *familyLocks) lockFamily(ctx context.Context, key shardstore.Key) (unlock func(), err error) {
	key = getFamilyKey(key)
	l.mutex.Lock()
	for released := l.released[key]; released != nil; released = l.released[key] {
		l.mutex.Unlock()
		select {
		case <-released:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		l.mutex.Lock()
	}
	defer l.mutex.Unlock()
	if l.released == nil {
		l.released = make(map[shardstore.Key]chan struct{})
	}
	l.released[key] = make(chan struct{})
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		close(l.released[key])
		delete(l.released, key)
	}, nil
}

// isSupersededSnapshot reports whether the replica is an earlier version of a snapshot that two peers have intact at t.version.
// A snapshot never changes, so that replica belongs to a deleted snapshot with the same label.
func (r *Repairer) isSupersededSnapshot(t *task) bool {
	if _, _, isSnapshot := placement.SplitSnapshotName(placement.GetLockName(t.key.Name)); !isSnapshot {
		return false
	}
	intactCount := 0
	for _, source := range t.sources {
		if source.isIntact && source.version == t.version {
			intactCount++
		}
	}
	state, _ := r.store.GetState(t.key)
	return intactCount >= placement.ReplicaCount-1 && state.AppliedLSN > 0 && state.MaxWrittenLSN < t.version
}

// staleReplica may hold the rows of a deleted database with the same name until it has version, so no copy may share its files.
type staleReplica struct {
	key     shardstore.Key
	version uint64
}

func (r *Repairer) markStaleRelatives(tasks []task) {
	families := map[shardstore.Key][]staleReplica{}
	for _, t := range tasks {
		if state, _ := r.store.GetState(t.key); state.BlockCount > 0 && state.AppliedLSN < t.version {
			families[getFamilyKey(t.key)] = append(families[getFamilyKey(t.key)], staleReplica{t.key, t.version})
		}
	}
	for index := range tasks {
		tasks[index].staleRelatives = families[getFamilyKey(tasks[index].key)]
	}
}

// awaitStaleRelatives waits for one attempt to repair each of t.staleRelatives, and returns the names of those that are still behind.
// To avoid a deadlock, a task in their own queue waits only for running ones with lower keys.
func (r *Repairer) awaitStaleRelatives(ctx context.Context, t *task, isInShortQueue bool) (staleNames []string, err error) {
	for _, relative := range t.staleRelatives {
		isBehind := func() bool { return r.isBehind(&task{key: relative.key, version: relative.version}) }
		isPending := func() bool {
			if isInShortQueue {
				return relative.key.Compare(t.key) < 0 && r.shortQueue.isRunning(relative.key)
			}
			return relative.key != t.key && (r.shortQueue.isWaiting(relative.key) || r.shortQueue.isRunning(relative.key))
		}
		for isBehind() && isPending() {
			if err := clock.Sleep(ctx, servertiming.RelativePollInterval); err != nil {
				return nil, err
			}
		}
		if isBehind() {
			staleNames = append(staleNames, relative.key.Name)
		}
	}
	return staleNames, nil
}

// awaitOrigin makes a clone wait for a running copy of its origin, which precedes it in the queue and waits for no clone's copy.
func (r *Repairer) awaitOrigin(ctx context.Context, key shardstore.Key) (err error) {
	for err == nil && !placement.IsOfOrigin(key.Name) && r.copyQueue.isRunning(key) && r.copyQueue.isRunningAny(func(running shardstore.Key) bool {
		return placement.IsOfOrigin(running.Name) && getFamilyKey(running) == getFamilyKey(key)
	}) {
		err = clock.Sleep(ctx, servertiming.RelativePollInterval)
	}
	return err
}

// startTransfer begins an empty or superseded replica as a fork of a local shard with which it shares files on source. The caller calls finish.
func (r *Repairer) startTransfer(ctx context.Context, t *task, source *placement.Node) (transfer shardstore.Receiver, finish func(), err error) {
	key, isSuperseded := t.key, r.isSupersededSnapshot(t)
	if state, _ := r.store.GetState(key); state.BlockCount > 0 && !isSuperseded {
		return r.store.StartTransfer(key), func() {}, nil
	}
	staleNames, err := r.awaitStaleRelatives(ctx, t, r.shortQueue.isRunning(key))
	if err == nil {
		err = r.awaitOrigin(ctx, key)
	}
	if err != nil {
		return nil, nil, err
	}
	if finish, err = r.families.lockFamily(ctx, key); err != nil {
		return nil, nil, err
	}
	if transfer = r.store.StartTransfer(key); isSuperseded {
		transfer.AllowReplacement(t.version)
	}
	if !transfer.CanAdoptRelative() {
		return transfer, finish, nil
	}
	request := &wire.ListRelatives{Name: key.Name, Shard: key.Shard}
	relatives, err := transport.Fetch[*wire.RelativeList](ctx, r.options.Network, transport.GetNodeEndpoint(source), transport.ClassBulk, request)
	if err == nil {
		relatives.Names = slices.DeleteFunc(relatives.Names, func(name string) bool {
			// A copy keeps all bytes of the relative that it starts from, and the deletion of a clone must erase that clone's own rows.
			return slices.Contains(staleNames, name) || placement.IsOfOrigin(key.Name) && !placement.IsOfOrigin(name)
		})
		err = transfer.AdoptRelative(relatives)
	}
	if err != nil {
		finish()
		return nil, nil, err
	}
	return transfer, finish, nil
}
