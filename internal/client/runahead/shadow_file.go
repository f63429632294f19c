package runahead

import (
	"encoding/binary"
	"io"
	"slices"
	"sync"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/vfs"

	"github.com/pumice-fleetworks/picket/internal/client/btree"
)

const vfsName = "picket-shadow"

// maxWrittenSize bounds the bytes of pass.writtenPages.
const maxWrittenSize = 4 << 20

// Fields of the file's header; see https://www.sqlite.org/fileformat2.html#the_database_header.
const (
	writeVersionOffset, readVersionOffset = 18, 19
	changeCounterOffset                   = 24
	pageCountOffset                       = 28
	largestRootOffset                     = 52
	incrementalVacuumOffset               = 64
	validForOffset                        = 92
	headerSize                            = 100
)

var registerVFS = sync.OnceFunc(func() { vfs.Register(vfsName, shadowVFS{}) })

// shadowVFS has no file but a shadowFile.
type shadowVFS struct{}

func (shadowVFS) Open(_ string, flags vfs.OpenFlag) (vfs.File, vfs.OpenFlag, error) {
	if flags&vfs.OPEN_MAIN_DB == 0 {
		return nil, flags, sqlite3.CANTOPEN
	}
	return new(shadowFile), flags, nil
}

func (shadowVFS) Delete(string, bool) error                   { return nil }
func (shadowVFS) Access(string, vfs.AccessFlag) (bool, error) { return false, nil }
func (shadowVFS) FullPathname(name string) (string, error)    { return name, nil }

// shadowFile has the cached pages of the current pass's database, and substitutes for the others. No write outlasts its pass.
type shadowFile struct {
	pass        *pass // Nil between passes.
	substitutes btree.Substitutes
	scratch     []byte // One page.
	// changeCounter differs in each pass, also after a commit of the shadow, so that SQLite discards its page cache.
	changeCounter uint32
}

func (f *shadowFile) startPass(p *pass, treesByRoot map[uint32]btree.Tree) {
	f.pass, f.scratch = p, slices.Grow(f.scratch[:0], p.header.PageSize)[:p.header.PageSize]
	f.changeCounter += 1 << 8
	f.substitutes.Reset(p.header, p.pageCount, treesByRoot)
}

func (f *shadowFile) ReadAt(data []byte, offset int64) (int, error) {
	p := f.pass
	if p == nil {
		return 0, io.EOF
	}
	if p.Err() != nil {
		return 0, sqlite3.IOERR_READ
	}
	pageSize := int64(p.header.PageSize)
	pageIndex := uint32(offset / pageSize)
	switch {
	case pageIndex == 0:
		return len(data), f.readFirstPage(data, offset)
	case int64(len(data)) != pageSize: // SQLite reads an overflow page directly into a value.
		content := f.scratch
		err := f.readPage(content, pageIndex)
		return copy(data, content[offset%pageSize:]), err
	default:
		return len(data), f.readPage(data, pageIndex)
	}
}

func (f *shadowFile) readPage(content []byte, pageIndex uint32) error {
	p, offset := f.pass, int64(pageIndex)*int64(len(content))
	switch {
	case !p.isExecuting: // The shadow would keep what it parses of a substitute.
		if !p.readSchemaBytes(content, offset) {
			return sqlite3.IOERR_READ
		}
	case p.writtenPages[pageIndex] != nil:
		copy(content, p.writtenPages[pageIndex])
		f.substitutes.RecordPage(content, pageIndex)
		return nil
	case pageIndex >= p.pageCount:
		f.substitutes.BuildPage(content, pageIndex)
	case p.source.PeekAt(content, offset):
		isInterior := f.substitutes.RecordPage(content, pageIndex)
		p.recordCachedPage(pageIndex, isInterior)
	default:
		f.substitutes.BuildPage(content, pageIndex)
		p.recordMissingPage(pageIndex)
	}
	if p.typesByPage != nil {
		p.typesByPage[pageIndex] = content[0]
	}
	return nil
}

// readFirstPage shows a file in a rollback mode, with the pages of the substitutes, and with a schema that never changes.
func (f *shadowFile) readFirstPage(data []byte, offset int64) error {
	content := f.scratch
	if !f.pass.readSchemaBytes(content[:min(max(int(offset)+len(data), headerSize), len(content))], 0) {
		return sqlite3.IOERR_READ
	}
	content[writeVersionOffset], content[readVersionOffset] = 1, 1
	binary.BigEndian.PutUint32(content[changeCounterOffset:], f.changeCounter)
	binary.BigEndian.PutUint32(content[validForOffset:], f.changeCounter)
	binary.BigEndian.PutUint32(content[pageCountOffset:], f.substitutes.CountPages())
	binary.BigEndian.PutUint32(content[btree.SchemaCookieOffset:], 1)
	// A commit with auto_vacuum=FULL would move the last pages, which are invented.
	copy(content[incrementalVacuumOffset:][:4], content[largestRootOffset:])
	clear(data[copy(data, content[offset:]):])
	return nil
}

// WriteAt discards the changes of existing leaves, which are nearly all. A tree stays valid with their earlier content.
func (f *shadowFile) WriteAt(data []byte, offset int64) (int, error) {
	p, pageIndex := f.pass, uint32(offset/int64(len(data)))
	isExistingLeaf := btree.IsLeaf(data) && p.typesByPage[pageIndex] == data[0]
	if !isExistingLeaf && pageIndex != 0 && len(p.writtenPages)*len(data) < maxWrittenSize {
		if p.writtenPages == nil {
			p.writtenPages = map[uint32][]byte{}
		}
		p.writtenPages[pageIndex] = slices.Clone(data)
		delete(p.typesByPage, pageIndex)
	}
	return len(data), nil
}

func (f *shadowFile) Size() (int64, error) {
	if f.pass == nil {
		return 0, nil
	}
	return int64(f.substitutes.CountPages()) * int64(f.pass.header.PageSize), nil
}

func (*shadowFile) Truncate(int64) error             { return nil }
func (*shadowFile) Sync(vfs.SyncFlag) error          { return nil }
func (*shadowFile) Lock(vfs.LockLevel) error         { return nil }
func (*shadowFile) Unlock(vfs.LockLevel) error       { return nil }
func (*shadowFile) CheckReservedLock() (bool, error) { return false, nil }
func (*shadowFile) SectorSize() int                  { return 0 }
func (*shadowFile) DeviceCharacteristics() vfs.DeviceCharacteristic {
	return vfs.IOCAP_POWERSAFE_OVERWRITE
}
func (*shadowFile) Close() error { return nil }
