package sqlitevfs

import "github.com/pumice-fleetworks/picket/internal/client/btree"

// recordPageRead steers read-ahead by a page of the main file that SQLite has read.
func (f *file) recordPageRead(page []byte, offset int64) {
	f.announceChildren(page)
	if len(page) >= minPageSize {
		f.prefetcher.RecordPage(f.database.volume, page, offset)
	}
}

// announceChildren lets the volume read ahead among the children of page, if that is an interior
// B-tree page. The leaves of a table or index that has changed for long are scattered over the file.
func (f *file) announceChildren(page []byte) {
	if len(page) >= minPageSize && (page[0] == interiorTablePageType || page[0] == interiorIndexPageType) {
		f.database.volume.AddPageList(len(page), func(indexes []uint32) []uint32 { return btree.AppendChildIndexes(indexes, page) })
	}
}
