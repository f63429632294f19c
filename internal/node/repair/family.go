package repair

import (
	"context"
	"sync"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// familyLocks lets a node copy one of a database, its snapshots and its clones at a time, so that the next can share its blocks.
type familyLocks struct {
	mutex sync.Mutex
	// released has a channel for each locked family, which its holder closes.
	released map[shardstore.Key]chan struct{}
}

func (l *familyLocks) lockFamily(ctx context.Context, key shardstore.Key) (unlock func(), err error) {
	key.Name = placement.GetFamilyName(key.Name)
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

// startTransfer begins an empty or superseded replica as a fork of a local shard with which it shares files on source. The caller calls finish.
func (r *Repairer) startTransfer(ctx context.Context, t *task, source *placement.Node) (transfer shardstore.Receiver, finish func(), err error) {
	key, isSuperseded := t.key, r.isSupersededSnapshot(t)
	if state, _ := r.store.GetState(key); state.BlockCount > 0 && !isSuperseded {
		return r.store.StartTransfer(key), func() {}, nil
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
		err = transfer.AdoptRelative(relatives)
	}
	if err != nil {
		finish()
		return nil, nil, err
	}
	return transfer, finish, nil
}
