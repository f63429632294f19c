package shardstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/node/walwire"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
)

// Invariant: a frozen file never changes. Its windows with shadowed bytes are copied to a new frozen file, with zeros for
// those bytes. A user changes to that file only if it still has the image under which its deltas were inspected.

// maxCopiedWindowCount bounds the windows of one copy, and so the space that they take twice.
const maxCopiedWindowCount = 256

var errUsersChanged = errors.New("the users of a shared window have changed")

// shadowCopy is one new frozen file.
type shadowCopy struct {
	ctx   context.Context
	store *Store
	name  string
	// images has the image of each of users at the start.
	users  []*shard
	images []*image
	// isFolded has the users that the copy has folded.
	isFolded map[Key]bool
	// source is open from the first window with a shadowed byte on, and file from the first with one that is not zero.
	source, file *shardFile
	created      frozenFile
	windowCount  int
	pace         *pacer
}

// replaceShadowedWindows erases the shadowed bytes of the frozen file called name.
func (s *Store) replaceShadowedWindows(ctx context.Context, name string, users []*shard) error {
	end, isFolded := slot(0), map[Key]bool{}
	for _, user := range users {
		end = max(end, user.getHeader().Image.getEnd())
	}
	for next := slot(0); next < end; {
		c := &shadowCopy{ctx: ctx, store: s, name: name, users: users, isFolded: isFolded, created: frozenFile{windows: new(big.Int)}}
		for _, user := range users {
			c.images = append(c.images, user.getHeader().Image)
		}
		var err error
		for ; next < end && c.windowCount < maxCopiedWindowCount && err == nil; next += windowSize {
			err = errors.Join(ctx.Err(), c.copyWindow(next))
		}
		if err := c.finishCopy(err); err != nil {
			return err
		}
	}
	return nil
}

// copyWindow adds the window that starts at the slot first, if it has a shadowed byte that is not zero.
func (c *shadowCopy) copyWindow(first slot) error {
	var reference *frozenFile
	var owner *shard
	// masks has 0xff for each byte that a user needs. A block that one of them needs whole is absent.
	masks := map[slot][]byte{}
	for index, user := range c.users {
		used := c.images[index].findFile(first)
		if used == nil || used.name != c.name {
			continue
		}
		if reference == nil {
			reference, owner = used, user
			for blockSlot := first; blockSlot < getWindowSpan(first, used.extent).end; blockSlot++ {
				masks[blockSlot] = nil
			}
		}
		if err := c.addNeededBytes(user, first, masks); err != nil || len(masks) == 0 {
			return err
		}
	}
	if reference == nil {
		return nil
	}
	return c.writeWindow(owner, reference, getWindowSpan(first, reference.extent), masks)
}

// addNeededBytes adds to masks what the run files of user leave visible in the window at first.
// Deltas in the log do not count, because its loss would restore an earlier version on the same bytes.
func (c *shadowCopy) addNeededBytes(user *shard, first slot, masks map[slot][]byte) error {
	blocks := getWindowSpan(first, maxBlockCount)
	user.mutex.RLock()
	// A transfer that has adopted a relative relies on blocks that it has compared.
	isIncomplete := user.header.AppliedLSN == 0
	needsFold := len(newOverlay(user.runs, blocks)) > 0 || user.extent < min(user.header.FileExtent, blocks.end)
	user.mutex.RUnlock()
	if isIncomplete {
		return fmt.Errorf("%w: %v has no version yet", errUsersChanged, user.key)
	}
	if needsFold && !c.isFolded[user.key] {
		if err := c.store.foldShard(c.ctx, user, false); err != nil {
			return err
		}
		c.isFolded[user.key] = true
	}
	return c.store.readStoredWindows(user, span{}, func(w *window) error {
		w.loadOverlay(blocks)
		w.loadRunFiles()
		changes := make(map[slot][]delta.Block)
		for _, change := range w.deltas {
			changes[change.slot] = append(changes[change.slot], change.Block)
		}
		end := max(user.extent, user.header.FileExtent, user.countSlots(user.header.BlockCount))
		for index := first; index < min(blocks.end, end); index++ {
			if mask, isShadowed := masks[index]; isShadowed && len(changes[index]) > 0 {
				masks[index] = addVisibleBytes(mask, changes[index])
			} else {
				delete(masks, index)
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

// writeWindow copies blocks without their shadowed bytes. An intact block gets the checksum
// of its new content, which only the scrubber and an adoption use. A damaged one stays so.
func (c *shadowCopy) writeWindow(owner *shard, reference *frozenFile, blocks span, masks map[slot][]byte) (err error) {
	s := c.store
	if c.source == nil {
		if c.source, err = s.openFrozenFile(owner, reference, disk.OpenRandom|disk.OpenUncached); err != nil {
			return err
		}
	}
	data := make([]byte, (1+blocks.getSize())*blockSize)
	if err := c.source.readPadded(data, getTableOffset(blocks.first)); err != nil {
		return err
	}
	isModified := false
	for index, mask := range masks {
		position := int(index - blocks.first)
		content, entry, erased := getBlockContent(data, 1+position), data[position*tableEntrySize:], make([]byte, blockSize)
		for offset, visible := range mask {
			erased[offset] = content[offset] & visible
		}
		if bytes.Equal(erased, content) {
			continue
		}
		stored, block := decodeTableEntry(entry), owner.getBlockIndex(index)
		if clear(entry[:tableEntrySize]); stored.checksum == delta.ComputeChecksum(owner.seed, block, content) {
			tableEntry{delta.ComputeChecksum(owner.seed, block, erased), stored.stamp}.encodeEntry(entry)
		}
		copy(content, erased)
		isModified = true
	}
	if !isModified {
		return nil
	}
	if err := walwire.CheckUnreservedSpace(s.fileSystem, uint64(len(data))); err != nil {
		return err
	}
	if c.file == nil {
		if err := c.createFile(owner); err != nil {
			return err
		}
	}
	c.created.windows.SetBit(c.created.windows, int(blocks.first/windowSize), 1)
	c.created.extent, c.windowCount = blocks.end, c.windowCount+1
	if err := c.pace.admitWrite(c.file, len(data)); err != nil {
		return err
	}
	s.counters.fileWrittenBytes.Add(uint64(len(data)))
	return c.file.writePieces(data, getTableOffset(blocks.first))
}

func (c *shadowCopy) createFile(owner *shard) (err error) {
	s, generation := c.store, c.store.createGeneration()
	c.created.name, c.created.generation = fmt.Sprintf("%s.%x.frozen", getFileName(owner.key), generation), generation
	c.pace = &pacer{ctx: c.ctx, store: s, shard: owner}
	if c.file, err = s.createFile(s.getPath(c.created.name), generation); err == nil {
		_, err = c.file.WriteAt(encodeFileHeader(c.file.path, fileFormatVersion, generation, generation), 0)
	}
	return err
}

// finishCopy gives the new file to the users unless copyErr is set, and removes it if none takes it.
func (c *shadowCopy) finishCopy(copyErr error) (err error) {
	s := c.store
	if c.source.closeFile(); c.file == nil {
		return copyErr
	}
	retained := &image{files: []*frozenFile{&c.created}}
	s.references.retainImage(retained)
	defer s.releaseImage(c.users[0].key, retained, "")
	if err = copyErr; err == nil {
		err = c.pace.flushBurst(c.file)
	}
	if c.file.closeFile(); err != nil {
		return err
	}
	// A fold during the inspection can have changed an image. Users that change to different copies would no longer share them.
	for index, user := range c.users {
		if user.getHeader().Image != c.images[index] {
			return errUsersChanged
		}
	}
	for index, user := range c.users {
		err = errors.Join(err, s.modifyShard(user.key, func(shard *shard) error { return c.replaceWindows(shard, c.images[index]) }))
	}
	if err == nil && s.references.isAnyWindowUsed(c.name, c.created.windows) {
		return errUsersChanged
	}
	return err
}

// replaceWindows commits an image that has the copied windows in place of those of inspected. The caller holds fileLock and writeLock.
func (c *shadowCopy) replaceWindows(shard *shard, inspected *image) error {
	s, next := c.store, shard.header
	index := slices.IndexFunc(inspected.listFiles(), func(file *frozenFile) bool { return file.name == c.name })
	if index < 0 || next.Image != inspected {
		return nil
	}
	added := *inspected.files[index]
	added.name, added.generation, added.extent = c.created.name, c.created.generation, c.created.extent
	if added.windows = new(big.Int).And(added.windows, c.created.windows); added.windows.Sign() == 0 {
		return nil
	}
	next.Image = &image{files: append(inspected.keepWindows(new(big.Int).Not(added.windows)).listFiles(), &added)}
	s.references.retainImage(next.Image)
	err := s.writeImage(shard.key, next.Image, s.createFileID(&shard.header))
	if err == nil {
		// After any other error the entry may be durable.
		if err = s.commitHeader(shard, next, nil, s.log.Append); !errors.Is(err, wal.ErrFull) {
			return err
		}
	}
	s.releaseImage(shard.key, next.Image, "")
	return err
}
