package bucket

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"

	"github.com/pumice-fleetworks/picket/internal/platform/durable"
)

// maxCreateAttemptCount bounds the attempts to create a file in a directory that DeleteObject removes meanwhile.
const maxCreateAttemptCount = 8

// directoryBucket keeps each object in a file. A killed writer can leave an
// incomplete object, whose key is the intended one with the suffix ".tmp-RANDOM".
type directoryBucket struct{ root string }

func (b directoryBucket) CreateObject(ctx context.Context, key string, content []byte) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	// Only a top-level object, such as the first of a backup, creates the root. Otherwise its absence means that it has been moved or unmounted.
	if _, err := os.Stat(b.root); err != nil && path.Dir(key) != "." {
		return err
	}
	objectPath := filepath.Join(b.root, key)
	file, err := createWithDirectory(objectPath + ".tmp-" + rand.Text())
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(file.Name()) }()
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	// Unlike a rename, a link fails if the object exists.
	if err := os.Link(file.Name(), objectPath); errors.Is(err, fs.ErrExist) {
		return ErrExists
	} else if err != nil {
		return err
	}
	return durable.SyncDirectory(filepath.Dir(objectPath))
}

func createWithDirectory(filePath string) (*os.File, error) {
	for attemptCount := 1; ; attemptCount++ {
		file, err := os.OpenFile(filePath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if !errors.Is(err, fs.ErrNotExist) || attemptCount == maxCreateAttemptCount {
			return file, err
		}
		if err := durable.CreateDirectory(filepath.Dir(filePath), 0o700); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
}

func (b directoryBucket) ReadObject(ctx context.Context, key string) ([]byte, error) {
	return b.readFile(ctx, key, func(file *os.File, fileSize int64) ([]byte, error) { return readContent(file, fileSize) })
}

func (b directoryBucket) ReadRange(ctx context.Context, key string, offset, size int64) ([]byte, error) {
	return b.readFile(ctx, key, func(file *os.File, fileSize int64) ([]byte, error) {
		if offset+size > fileSize {
			return nil, ErrTruncated
		}
		return readContent(io.NewSectionReader(file, offset, size), size)
	})
}

func (b directoryBucket) readFile(ctx context.Context, key string, read func(file *os.File, fileSize int64) ([]byte, error)) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	file, err := os.Open(filepath.Join(b.root, key))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrNotFound
	} else if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return read(file, info.Size())
}

func (b directoryBucket) DeleteObject(ctx context.Context, key string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := os.Remove(filepath.Join(b.root, key)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// As in S3, a directory ends with its last object.
	for directory := path.Dir(key); directory != "." && os.Remove(filepath.Join(b.root, directory)) == nil; {
		directory = path.Dir(directory)
	}
	return nil
}

func (b directoryBucket) ListDirectory(_ context.Context, directory string, _ int) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		entries, err := os.ReadDir(filepath.Join(b.root, directory))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			yield("", err)
			return
		}
		for _, entry := range entries {
			if !yield(entry.Name(), nil) {
				return
			}
		}
	}
}
