package fault

import (
	"bytes"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// flipCountPerFile is high enough to hit live data in a log segment that is mostly dead entries.
const flipCountPerFile = 64

// damageKinds maps a name to a function that damages the file at path.
var damageKinds = map[string]func(path string) error{
	"flipped bits": flipBits,
	"truncated":    truncateFile,
	"deleted":      os.Remove,
}

// flipBits changes random bits below the last byte that is not zero.
func flipBits(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if usedSize := len(bytes.TrimRight(content, "\x00")); usedSize > 0 {
		for range flipCountPerFile {
			content[rand.IntN(usedSize)] ^= 1 << rand.IntN(8)
		}
	}
	return os.WriteFile(path, content, 0o600)
}

func truncateFile(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	return os.Truncate(path, rand.Int64N(info.Size()/2+1))
}

// listFiles returns the paths of the regular files below directory.
func listFiles(t *testing.T, directory string) (paths []string) {
	t.Helper()
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

// damageRandomFiles applies a random kind of damage to a third of the files below directory.
func damageRandomFiles(t *testing.T, directory string) {
	t.Helper()
	paths := listFiles(t, directory)
	for _, path := range chooseElements(paths, (len(paths)+2)/3) {
		for _, damageFile := range damageKinds { // The iteration order is random.
			require.NoError(t, damageFile(path))
			break
		}
	}
}
