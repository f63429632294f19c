package shardstore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// A byte of a frozen file is shadowed if each user has a delta for it in a run file, or ends before it. No read can return it again.
// Repair bases a clone on a relative, whose own rows are shadowed once that relative is deleted. This file schedules their erasure.

const (
	// shadowErasureDelay precedes each pass, so that one serves several deletions. shadowRetryDelay takes its place after a failure.
	shadowErasureDelay = 5 * time.Second
	shadowRetryDelay   = 30 * time.Second
)

// requestShadowErasure schedules a pass over the family of key.
func (s *Store) requestShadowErasure(key Key) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.shadowedFamilies[getOriginKey(key)] = true
	channels.Notify(s.shadowSignal)
}

func getOriginKey(key Key) Key { return Key{placement.GetFamilyName(key.Name), key.Shard} }

// runShadowErasures starts with every family that has a clone, since an earlier process may have ended before its pass.
func (s *Store) runShadowErasures(ctx context.Context) {
	for _, shard := range s.collectShards(s.listKnownGroups()) {
		if !placement.IsOfOrigin(shard.key.Name) && shard.getHeader().Image != nil {
			s.requestShadowErasure(shard.key)
		}
	}
	for delay := shadowErasureDelay; ; {
		select {
		case <-ctx.Done():
			return
		case <-s.shadowSignal:
		}
		if clock.Sleep(ctx, delay) != nil {
			return
		}
		s.mutex.Lock()
		families := slices.SortedFunc(maps.Keys(s.shadowedFamilies), Key.Compare)
		s.shadowedFamilies, delay = make(map[Key]bool), shadowErasureDelay
		s.mutex.Unlock()
		for _, key := range families {
			if err := s.eraseShadowedBytes(ctx, key); err != nil && ctx.Err() == nil {
				s.options.Logger.Warn("erasing unused bytes of a shared file will be repeated", "family", key.Name, "shard", key.Shard, "error", err)
				s.requestShadowErasure(key)
				delay = shadowRetryDelay
			}
		}
	}
}

// eraseShadowedBytes handles the frozen files of clones that a deleted shard other than originKey has written.
// A copy is named after a remaining user, so a window is copied only once until that user is deleted too.
func (s *Store) eraseShadowedBytes(ctx context.Context, originKey Key) (failures error) {
	users, isOfClone := map[string][]*shard{}, map[string]bool{}
	isLiveWriter := map[string]bool{getFileName(originKey): true}
	for _, shard := range s.listFamily(originKey) {
		if shard.hasBlocks() {
			isLiveWriter[getFileName(shard.key)] = true
		}
		for _, file := range shard.getHeader().Image.listFiles() {
			users[file.name] = append(users[file.name], shard)
			isOfClone[file.name] = isOfClone[file.name] || !placement.IsOfOrigin(shard.key.Name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(users)) {
		if writer, _, _ := strings.Cut(name, "."); isOfClone[name] && !isLiveWriter[writer] {
			if err := s.replaceShadowedWindows(ctx, name, users[name]); err != nil {
				failures = errors.Join(failures, fmt.Errorf("%s: %w", name, err))
			}
		}
	}
	return failures
}
