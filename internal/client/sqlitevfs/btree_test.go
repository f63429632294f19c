package sqlitevfs

import "testing"

func FuzzAppendChildIndexes(f *testing.F) {
	f.Add([]byte{interiorTablePageType, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 9, 0, 14, 0, 0, 0, 7})
	f.Add([]byte{interiorIndexPageType, 0, 0, 0xff, 0xff, 0, 0, 0, 0, 0, 0, 0, 0x01, 0xfd, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, prefix []byte) {
		page := make([]byte, minPageSize)
		copy(page, prefix)
		if count := len(appendChildIndexes(nil, page)); count == 0 || count > len(page)/2 {
			t.Errorf("a page of %d bytes has %d children", len(page), count)
		}
	})
}
