package catalog

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestVerificationFindsADifferenceInEverySegment(t *testing.T) {
	const size = (verifierCount+1)*segmentSize + 512
	file, err := os.Create(filepath.Join(t.TempDir(), "copy"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = file.Close() })
	hashes, err := segmentReader{bytes.NewReader(make([]byte, size)), size, &Progress{}}.copyTo(t.Context(), file)
	if err != nil {
		t.Fatal(err)
	}
	if err := (segmentReader{file, size, &Progress{}}).verifyHashes(t.Context(), hashes); err != nil {
		t.Errorf("an equal copy has error %v", err)
	}
	for offset := 0; offset < size; offset += segmentSize {
		content := make([]byte, size)
		content[offset+511] = 1
		err := segmentReader{bytes.NewReader(content), size, &Progress{}}.verifyHashes(t.Context(), hashes)
		if expected := fmt.Sprintf("offset %d differ", offset); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one that contains %q", err, expected)
		}
	}
}
