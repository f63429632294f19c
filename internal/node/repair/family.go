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

// startTransfer begins an empty replica as a fork of a local shard with which it shares files on source. The caller calls finish.
func (r *Repairer) startTransfer(ctx context.Context, key shardstore.Key, source *placement.Node) (transfer shardstore.Receiver, finish func(), err error) {
	if state, _ := r.store.GetState(key); state.BlockCount > 0 {
		return r.store.StartTransfer(key), func() {}, nil
	}
	if finish, err = r.families.lockFamily(ctx, key); err != nil {
		return nil, nil, err
	}
	if transfer = r.store.StartTransfer(key); !transfer.CanAdoptRelative() {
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
