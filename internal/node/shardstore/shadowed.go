package shardstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// A byte of a frozen file is shadowed if each user has a delta for it in a run file, or ends before it. No read can return it again.
// Repair bases a clone on a relative, whose own rows are shadowed once that relative is deleted. This file zeroes them.

const (
	defaultShadowErasureDelay = 5 * time.Second
	// shadowRetryDelay precedes the pass after a failed one.
	shadowRetryDelay = 30 * time.Second
)

var errUsersChanged = errors.New("the users of a shared window have changed")

// requestShadowErasure schedules a pass over the family of key.
func (s *Store) requestShadowErasure(key Key) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.shadowedFamilies[Key{placement.GetFamilyName(key.Name), key.Shard}] = true
	channels.Notify(s.shadowSignal)
}

// runShadowErasures starts with every family that has a clone, since an earlier process may have ended before its pass.
func (s *Store) runShadowErasures(ctx context.Context) {
	for _, shard := range s.collectShards(s.listKnownGroups()) {
		if !placement.IsOfOrigin(shard.key.Name) && shard.getHeader().Image != nil {
			s.requestShadowErasure(shard.key)
		}
	}
	for delay := s.options.ShadowErasureDelay; ; {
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
		s.shadowedFamilies, delay = make(map[Key]bool), s.options.ShadowErasureDelay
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

// shadowPass is one pass over the frozen files of the clones in a family.
type shadowPass struct {
	store *Store
	// users has the shards of each frozen file at the start of the pass.
	users map[string][]*shard
	// isFolded has the users that the pass has folded.
	isFolded map[Key]bool

	// The other fields describe one window. inspected has the references of the users so far.
	blocks    span
	inspected map[*frozenFile]bool
	// masks has 0xff for each byte that those users need. A block that one of them needs whole is absent.
	masks map[slot][]byte
}

func (s *Store) eraseShadowedBytes(ctx context.Context, key Key) (err error) {
	pass := &shadowPass{store: s, users: make(map[string][]*shard), isFolded: make(map[Key]bool)}
	files := footprint{}
	for _, shard := range s.listFamily(key) {
		for _, file := range shard.getHeader().Image.listFiles() {
			if pass.users[file.name] = append(pass.users[file.name], shard); !placement.IsOfOrigin(shard.key.Name) {
				files.addFile(file.name, fileFootprint{units: file.windows})
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		for windowIndex := 0; windowIndex < files[name].units.BitLen() && ctx.Err() == nil; windowIndex++ {
			if files[name].units.Bit(windowIndex) == 0 {
				continue
			}
			if windowErr := pass.eraseWindow(ctx, name, slot(windowIndex)*windowSize); windowErr != nil {
				err = fmt.Errorf("window %d of %s: %w", windowIndex, name, windowErr)
			}
		}
	}
	return err
}

// eraseWindow handles the window that starts at the slot first in the frozen file called name.
func (p *shadowPass) eraseWindow(ctx context.Context, name string, first slot) error {
	// retained keeps the window from being freed during the write.
	var retained *image
	defer func() { p.store.releaseImage(p.users[name][0].key, retained, "") }()
	findReference := func(user *shard) *frozenFile {
		if reference := user.getHeader().Image.findFile(first); reference != nil && reference.name == name {
			return reference
		}
		return nil
	}
	var lastUser *shard
	for _, user := range p.users[name] {
		if findReference(user) == nil {
			continue
		}
		if err := p.foldUser(ctx, user, first); err != nil {
			return err
		}
		// A fold that has begun before a delta needs the bytes under it.
		user.fileLock.acquire()
		reference := findReference(user)
		var err error
		if reference != nil {
			if lastUser = user; retained == nil {
				retained = p.startWindow(reference, first)
			}
			p.inspected[reference], err = true, p.addNeededBytes(user)
		}
		if user.fileLock.release(); err != nil || retained != nil && len(p.masks) == 0 {
			return err
		}
	}
	if retained == nil {
		return nil
	}
	return p.writeWindow(lastUser, retained.files[0])
}

// foldUser moves the user's deltas for the window at first out of the log, whose loss would restore an earlier version on the same bytes.
func (p *shadowPass) foldUser(ctx context.Context, user *shard, first slot) error {
	user.mutex.RLock()
	hasDeltas := len(newOverlay(user.runs, getWindowSpan(first, maxBlockCount))) > 0
	user.mutex.RUnlock()
	if !hasDeltas || p.isFolded[user.key] {
		return nil
	}
	err := p.store.foldShard(ctx, user, false)
	p.isFolded[user.key] = err == nil
	return err
}

// startWindow returns a retained image of the window at first. The caller holds the fileLock of the owner of reference.
func (p *shadowPass) startWindow(reference *frozenFile, first slot) *image {
	own := *reference
	own.windows = new(big.Int).SetBit(new(big.Int), int(first/windowSize), 1)
	p.blocks, p.inspected, p.masks = getWindowSpan(first, own.extent), map[*frozenFile]bool{&own: true}, make(map[slot][]byte)
	for index := p.blocks.first; index < p.blocks.end; index++ {
		p.masks[index] = nil
	}
	retained := &image{files: []*frozenFile{&own}}
	p.store.references.retainImage(retained)
	return retained
}

// addNeededBytes adds to masks what the run files of user leave visible. The caller holds its fileLock.
func (p *shadowPass) addNeededBytes(user *shard) error {
	return p.store.readStoredWindows(user, span{}, func(w *window) error {
		w.loadOverlay(p.blocks)
		w.loadRunFiles()
		changes := make(map[slot][]delta.Block)
		for _, change := range w.deltas {
			changes[change.slot] = append(changes[change.slot], change.Block)
		}
		end := max(user.extent, user.countSlots(user.header.BlockCount))
		for index := p.blocks.first; index < min(p.blocks.end, end); index++ {
			if mask, isShadowed := p.masks[index]; isShadowed && len(changes[index]) > 0 {
				p.masks[index] = addVisibleBytes(mask, changes[index])
			} else {
				delete(p.masks, index)
			}
		}
		return w.readErr
	})
}

// addVisibleBytes sets the bytes of mask, which may be nil, that changes do not overwrite.
func addVisibleBytes(mask []byte, changes []delta.Block) []byte {
	zeros, ones := make([]byte, blockSize), bytes.Repeat([]byte{0xff}, blockSize)
	for _, change := range changes {
		change.Apply(zeros)
		change.Apply(ones)
	}
	if mask == nil {
		mask = make([]byte, blockSize)
	}
	for offset := range mask {
		mask[offset] |= zeros[offset] ^ ones[offset]
	}
	return mask
}

// writeWindow zeroes the shadowed bytes. An intact block gets the checksum of its new content, which only the scrubber and an adoption use.
func (p *shadowPass) writeWindow(user *shard, reference *frozenFile) error {
	s := p.store
	// A later fork has the deltas of its source, unless it omits them under this lock.
	s.shadowLock.acquire()
	defer s.shadowLock.release()
	if s.references.hasOtherUser(reference.name, int(p.blocks.first/windowSize), p.inspected) {
		return errUsersChanged
	}
	file, err := s.openFrozenFile(user, reference, disk.OpenRandom)
	if err != nil {
		return err
	}
	defer file.closeFile()
	isModified, content, entry := false, make([]byte, blockSize), make([]byte, tableEntrySize)
	for _, index := range slices.Sorted(maps.Keys(p.masks)) {
		if err := errors.Join(file.readPadded(content, getBlockOffset(index)), file.readPadded(entry, getTableOffset(index))); err != nil {
			return err
		}
		erased := make([]byte, blockSize)
		for offset, visible := range p.masks[index] {
			erased[offset] = content[offset] & visible
		}
		if bytes.Equal(erased, content) {
			continue
		}
		if stored := decodeTableEntry(entry); stored.checksum == delta.ComputeChecksum(user.seed, user.getBlockIndex(index), content) {
			tableEntry{delta.ComputeChecksum(user.seed, user.getBlockIndex(index), erased), stored.stamp}.encodeEntry(entry)
		}
		isModified = true
		if err := errors.Join(file.writePieces(erased, getBlockOffset(index)), file.writePieces(entry, getTableOffset(index))); err != nil {
			return err
		}
	}
	if !isModified {
		return nil
	}
	return s.checkFlush(file.Sync())
}

// hasOtherUser reports whether a window of the frozen file called name has a user that is not among known.
func (r *fileReferences) hasOtherUser(name string, windowIndex int, known map[*frozenFile]bool) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(r.frozenFiles[name].references, func(other *frozenFile) bool { return other.windows.Bit(windowIndex) != 0 && !known[other] })
}
