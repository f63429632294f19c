package catalog

import (
	"bytes"
	"testing"
)

func TestVerificationAcceptsOnlyAnEqualCopy(t *testing.T) {
	const size = 2*copyBufferSize + 512
	content := make([]byte, size)
	hash, err := copyContent(t.Context(), copyPass{source: bytes.NewReader(content), size: size}, &Progress{})
	if err != nil {
		t.Fatal(err)
	}
	verifyCopy := func() error { return verifyContent(t.Context(), bytes.NewReader(content), size, hash, &Progress{}) }
	if err := verifyCopy(); err != nil {
		t.Errorf("an equal copy has error %v", err)
	}
	for _, offset := range []int{0, copyBufferSize, size - 1} {
		content[offset] ^= 1
		if verifyCopy() == nil {
			t.Errorf("a copy that differs at offset %d has no error", offset)
		}
		content[offset] ^= 1
	}
}
