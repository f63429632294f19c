package delta

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func createRandomBlock() []byte {
	content := make([]byte, blockSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It never fails.
	return content
}

func TestCopiesAndTheirFinalRangesReproduceContent(t *testing.T) {
	random, copyCount := rand.New(rand.NewPCG(4, 4)), 0
	for previous := createRandomBlock(); copyCount < 2000; {
		content := mutateBlock(random, previous)
		for range random.IntN(4) {
			source := random.IntN(blockSize) * min(random.IntN(8), 1)
			destination := min(max(source+random.IntN(2*maxCopyDistance)-maxCopyDistance, 0), blockSize)
			copy(content[destination:], content[source:min(source+random.IntN(blockSize), blockSize)])
		}
		block := parseOnlyBlock(t, AppendDifferenceWithCopies(nil, 1, 7, previous, content))
		checkResult(t, block, previous, content)
		final := parseOnlyBlock(t, AppendBlock(nil, Block{Ranges: block.AppendFinalRanges(nil, content)}))
		checkResult(t, final, previous, content)
		checkResult(t, final, content, content)
		if final.HasCopies() || block.HasCopies() && block.IsWhole() {
			t.Fatalf("ranges %x count as whole, or their final ranges %x have copies", block.Ranges, final.Ranges)
		}
		if previous = content; block.HasCopies() {
			copyCount++
		}
	}
}

func TestInsertIntoArrayIsOneRangeAndOneCopy(t *testing.T) {
	previous := createRandomBlock()
	content := slices.Concat(previous[:100], []byte("ab"), previous[100:700], previous[702:])
	actual := parseOnlyBlock(t, AppendDifferenceWithCopies(nil, 5, 9, previous, content)).Ranges
	if expected := []byte{0, 1, 100, 4, 'a', 'b', 0, 0, 0xd8, 4, 100}; !bytes.Equal(actual, expected) {
		t.Errorf("ranges are %x, expected %x", actual, expected)
	}
}
