package btree

import (
	"math/rand/v2"
	"testing"
)

const testPageSize = 512

// parseEveryWay uses content as every page of a database. No parser may panic or loop.
func parseEveryWay(t *testing.T, content []byte) {
	parsed := page{content: content}
	if count := len(AppendChildIndexes(nil, content)); count == 0 || count > len(content)/cellPointerSize {
		t.Errorf("a page of %d bytes has %d children", len(content), count)
	}
	for _, chain := range parsed.appendOverflowChains(nil) {
		if chain.offset < 0 || chain.size <= testPageSize {
			t.Errorf("chain is %+v, expected several pages at a valid offset", chain)
		}
	}
	reader := treeReader{func(p []byte, _ int64) bool { return copy(p, content) > 0 }, testPageSize}
	reader.listInteriorPages(16)
	ReadSchema(func(p []byte, offset int64) bool {
		if copy(p, content); offset == 0 {
			copy(p, fileMagic+"\x02\x00")
		}
		return true
	})
	(&indexScan{direction: -1}).listNextLeaves(parsed)
	finder, buffer := joinFinder{}, []int64(nil)
	for index := range uint32(joinProbeLength) {
		finder.addLeaf(recentLeaf{pageIndex: 1 + index, headerSize: 2})
	}
	finder.findJoin(reader, &buffer)
	finder.continueJoin(reader, &indexScan{field: joinField{true, 1, 24, 57}}, rowIDRange{}, &buffer)
	reader.findRoot(1, int64(len(parsed.appendRowIDs(nil))))
}

func TestInvalidPagesAreHarmless(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	values := []byte{0, 0, 0, 0, 1, 1, 2, 6, 9, interiorTableType, leafIndexType, leafTableType, 0x7f, 0x81, 0xff, 0xff}
	content := make([]byte, testPageSize)
	for range 5000 {
		for index := range content {
			content[index] = values[random.IntN(len(values))]
		}
		parseEveryWay(t, content)
	}
}

func FuzzParsePage(f *testing.F) {
	f.Add([]byte{interiorTableType, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 9, 0, 14, 0, 0, 0, 7})
	f.Add([]byte{leafIndexType, 0, 0, 0xff, 0xff, 0, 0, 0, 0, 0, 0, 0, 0x01, 0xfd, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, prefix []byte) {
		content := make([]byte, testPageSize)
		copy(content, prefix)
		parseEveryWay(t, content)
	})
}
