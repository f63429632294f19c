package shardstore

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

const (
	// Indexing and coalescing an entry takes several times as long as reading it, so replayWorkerCount goroutines share that work.
	replayWorkerCount = 16
	replayQueueLength = 32
)

// replayer applies the entries of the log. Those of one shard go to one worker, and so keep their order.
type replayer struct {
	store *Store
	// ctx ends when a worker fails.
	ctx     context.Context
	group   *errgroup.Group
	workers [replayWorkerCount]replayWorker
}

type replayWorker struct {
	entries chan replayedEntry
	// obsolete has the entries that later ones have replaced.
	obsolete []wal.Location
}

type replayedEntry struct {
	*entry
	location wal.Location
}

func (s *Store) startReplayer(ctx context.Context) *replayer {
	r := &replayer{store: s}
	r.group, r.ctx = errgroup.WithContext(ctx)
	for index := range r.workers {
		worker := &r.workers[index]
		worker.entries = make(chan replayedEntry, replayQueueLength)
		r.group.Go(func() error {
			for next := range worker.entries {
				replaced, err := s.replayEntry(next.entry, next.location)
				if err != nil {
					return fmt.Errorf("replay the entry at %+v: %w", next.location, err)
				}
				worker.obsolete = append(worker.obsolete, replaced...)
			}
			return nil
		})
	}
	return r
}

// queueEntry does not retain data.
func (r *replayer) queueEntry(location wal.Location, data []byte) error {
	record := &entry{}
	if err := codec.DecodeValue(data, record); err != nil {
		return fmt.Errorf("decode the entry at %+v: %w", location, err)
	}
	key := GetKey(&record.ShardState)
	if err := cmp.Or(r.store.validateKey(key), r.ctx.Err()); err != nil {
		return err
	}
	record.Deltas = bytes.Clone(record.Deltas)
	select {
	case r.workers[xxh3.HashStringSeed(key.Name, uint64(key.Shard))%replayWorkerCount].entries <- replayedEntry{record, location}:
		return nil
	case <-r.ctx.Done():
		return r.ctx.Err()
	}
}

// finishReplay waits for the queued entries, and returns the locations of the obsolete ones.
func (r *replayer) finishReplay() (obsolete []wal.Location, err error) {
	for index := range r.workers {
		close(r.workers[index].entries)
	}
	err = r.group.Wait()
	for index := range r.workers {
		obsolete = append(obsolete, r.workers[index].obsolete...)
	}
	return obsolete, err
}

func (s *Store) replayEntry(record *entry, location wal.Location) (obsolete []wal.Location, err error) {
	shard := s.findOrCreateShard(GetKey(&record.ShardState))
	if record.CopiedSerial != 0 {
		return s.publishCopy(shard, record, location), nil
	}
	added, err := shard.parseRun(record.Deltas, record.Stamp)
	if err != nil {
		return nil, err
	}
	obsolete = s.publishHeader(shard, record.header, added, location)
	s.coalesceNewestRuns(shard)
	return obsolete, nil
}
