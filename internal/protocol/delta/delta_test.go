package delta

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
)

// mutateBlock returns a copy of content in which some ranges are random or zero.
func mutateBlock(random *rand.Rand, content []byte) []byte {
	content = slices.Clone(content)
	for range random.IntN(12) {
		start := random.IntN(blockSize)
		changed := content[start:min(blockSize, start+1+random.IntN(1<<random.IntN(13)))]
		clear(changed)
		if random.IntN(3) > 0 {
			for offset := range changed {
				changed[offset] = byte(random.Uint32())
			}
		}
	}
	return content
}

func parseOnlyBlock(t testing.TB, data []byte) Block {
	t.Helper()
	block, rest, err := ParseBlock(data)
	if err != nil || len(rest) > 0 {
		t.Fatalf("ParseBlock(%x) left %d bytes, error %v", data, len(rest), err)
	}
	return block
}

func checkResult(t *testing.T, block Block, previous, expected []byte) {
	t.Helper()
	actual := slices.Clone(previous)
	block.Apply(actual)
	if !bytes.Equal(actual, expected) {
		t.Fatalf("ranges %x produced %x, expected %x", block.Ranges, actual, expected)
	}
}

func TestEncodersReproduceContent(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	previous := make([]byte, blockSize)
	for index := range uint64(3000) {
		content := mutateBlock(random, previous)
		checkResult(t, parseOnlyBlock(t, AppendDifference(nil, index, 7, previous, content)), previous, content)
		encoded := AppendWholeBlock(nil, index<<50, 7, content)
		whole := parseOnlyBlock(t, encoded)
		checkResult(t, whole, bytes.Repeat([]byte{0xff}, blockSize), content)
		if !whole.IsWhole() || whole.Index != index<<50 || whole.Checksum != 7 || len(encoded) > MaxWholeBlockSize {
			t.Fatalf("whole block %d of %d bytes decoded as %+v", index<<50, len(encoded), whole)
		}
		checkResult(t, parseOnlyBlock(t, AppendBlock(nil, whole)), previous, content)
		previous = content
	}
}

func TestUnionAppliesToEveryIntermediateContent(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	var union Union
	for range 500 {
		contents := [][]byte{mutateBlock(random, make([]byte, blockSize))}
		for step := range 1 + random.IntN(6) {
			next := mutateBlock(random, contents[random.IntN(len(contents))])
			union.AddBlock(parseOnlyBlock(t, AppendDifference(nil, 3, uint64(step+1), contents[step], next)))
			contents = append(contents, next)
		}
		combined := parseOnlyBlock(t, union.Flush(nil))
		if expected := uint64(len(contents) - 1); combined.Checksum != expected {
			t.Fatalf("union has checksum %d, expected %d", combined.Checksum, expected)
		}
		for _, content := range contents {
			checkResult(t, combined, content, contents[len(contents)-1])
		}
	}
}

func TestEncodingIsCompactAndStable(t *testing.T) {
	previous, content := make([]byte, blockSize), make([]byte, blockSize)
	copy(content[1001:], "ab")
	header := []byte{5, 9, 0, 0, 0, 0, 0, 0, 0}
	difference := AppendDifference(nil, 5, 9, previous, content)
	if expected := slices.Concat(header, []byte{0x85, 0, 0xe9, 7, 4, 'a', 'b'}); !bytes.Equal(difference, expected) {
		t.Errorf("difference is %x, expected %x", difference, expected)
	}
	if parseOnlyBlock(t, difference).IsWhole() {
		t.Error("a difference of 2 bytes is reported as whole")
	}
	whole := AppendWholeBlock(nil, 5, 9, content)
	if expected := slices.Concat(header, []byte{0x8a, 0, 0, 0xd3, 15, 0, 4, 'a', 'b', 0, 0xab, 48}); !bytes.Equal(whole, expected) {
		t.Errorf("whole block is %x, expected %x", whole, expected)
	}
}

func TestChecksumDependsOnSeedIndexAndContent(t *testing.T) {
	checksums := []uint64{
		ComputeChecksum(GetSeed("a"), 0, []byte("x")), ComputeChecksum(GetSeed("b"), 0, []byte("x")),
		ComputeChecksum(GetSeed("a"), 1, []byte("x")), ComputeChecksum(GetSeed("a"), 0, []byte("y")),
	}
	if len(slices.Compact(slices.Sorted(slices.Values(checksums)))) != len(checksums) {
		t.Errorf("checksums %x are not distinct", checksums)
	}
}

func TestParseBlockRejectsInvalidRanges(t *testing.T) {
	for name, ranges := range map[string][]byte{
		"empty range":             {0, 0},
		"copy without the marker": {0, 0, 1, 0},
		"empty copy":              {0, 1, 0, 0, 0, 0},
		"missing source":          {0, 1, 0, 0, 1},
		"source beyond the end":   {0, 1, 0, 0, 2, 0xff, 31},
		"copy beyond the end":     {0, 1, 0xff, 31, 0, 2, 0},
		"missing length":          {0},
		"missing bytes":           {0, 4, 'a'},
		"beyond the end":          {0xff, 31, 5},
		"overflowing gap":         {0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1, 3},
	} {
		if _, _, err := ParseBlock(AppendBlock(nil, Block{Ranges: ranges})); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: error is %v, expected ErrMalformed", name, err)
		}
	}
}

func FuzzParseBlock(f *testing.F) {
	zeros := make([]byte, blockSize)
	content := mutateBlock(rand.New(rand.NewPCG(3, 3)), zeros)
	f.Add(AppendWholeBlock(nil, 1, 2, content))
	f.Add(AppendDifference(nil, 1, 2, zeros, content))
	f.Add(AppendDifferenceWithCopies(nil, 1, 2, content, slices.Concat(content[2:], content[:2])))
	f.Fuzz(func(t *testing.T, data []byte) {
		block, _, err := ParseBlock(data)
		if err != nil {
			return
		}
		expected := slices.Clone(content)
		block.Apply(expected)
		var union Union
		union.AddBlock(Block{Ranges: block.AppendFinalRanges(nil, expected)})
		checkResult(t, parseOnlyBlock(t, union.Flush(nil)), content, expected)
	})
}
