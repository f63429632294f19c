package bucket

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/platform/durable"
)

// maxCreateAttemptCount bounds the attempts to create a file in a directory that DeleteObject removes meanwhile.
const maxCreateAttemptCount = 8

// directoryBucket keeps each object in a file. A killed writer can leave an
// incomplete object, whose key is the intended one with the suffix ".tmp-RANDOM".
type directoryBucket struct {
	root string
	// descriptor is nil unless the bucket is bound.
	descriptor []byte
}

func (b directoryBucket) BindDescriptor(content []byte) Bucket {
	return directoryBucket{b.root, content}
}

// runInRoot passes action a path that keeps naming the directory whose descriptor it has checked, also if that is moved or unmounted.
// No file stays open between two operations, so that the file system can be unmounted. Unlike os.Root, the path follows symbolic links.
func (b directoryBucket) runInRoot(ctx context.Context, action func(root string) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if b.descriptor == nil {
		return action(b.root)
	}
	directory, err := os.Open(b.root)
	if errors.Is(err, fs.ErrNotExist) {
		return ErrDetached
	} else if err != nil {
		return err
	}
	defer func() { _ = directory.Close() }()
	root := "/proc/self/fd/" + strconv.Itoa(int(directory.Fd()))
	content, err := readFile(filepath.Join(root, DescriptorKey), readWholeFile)
	if err := compareDescriptor(b.descriptor, content, err); err != nil {
		return err
	}
	return action(root)
}

func (b directoryBucket) CheckDescriptor(ctx context.Context) error {
	return b.runInRoot(ctx, func(string) error { return nil })
}

// CheckSupport has nothing to check: os.ReadDir sorts, and CreateObject fails on a file system without hard links.
func (directoryBucket) CheckSupport(context.Context) error { return nil }

func (directoryBucket) FetchTime(context.Context) (time.Time, error) { return time.Time{}, nil }

func (b directoryBucket) IdentifyLocation() (string, error) {
	var file unix.Statx_t
	var fileSystem unix.Statfs_t
	descriptorPath := filepath.Join(b.root, DescriptorKey)
	if err := errors.Join(unix.Statx(unix.AT_FDCWD, descriptorPath, 0, unix.STATX_INO|unix.STATX_BTIME, &file), unix.Statfs(descriptorPath, &fileSystem)); err != nil {
		return "", fmt.Errorf("stat %s: %w", descriptorPath, err)
	}
	location := fmt.Sprintln(filepath.Clean(b.root), file.Ino, file.Btime.Sec, file.Btime.Nsec)
	switch fileSystem.Type {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC:
		// No other machine shares this file system, but one can have a copy of its blocks.
		bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
		if err != nil {
			return location + rand.Text(), nil //nolint:nilerr // A unique location only prevents the division of the work.
		}
		return location + string(bootID), nil
	}
	return location, nil
}

func (b directoryBucket) CreateObject(ctx context.Context, key string, content []byte) error {
	return b.runInRoot(ctx, func(root string) error {
		// Only a top-level object, such as the first of a backup, creates the root.
		if _, err := os.Stat(root); err != nil && path.Dir(key) != "." {
			return err
		}
		objectPath := filepath.Join(root, key)
		file, err := createWithDirectory(objectPath + ".tmp-" + rand.Text())
		if err != nil {
			return err
		}
		defer func() { _ = os.Remove(file.Name()) }()
		if err = inheritOwner(root, key, file); err == nil {
			_, err = file.Write(content)
		}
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
	})
}

// inheritOwner gives file and the directories of key to the owner of the descriptor, who could not read what the superuser has created.
func inheritOwner(root, key string, file *os.File) error {
	if os.Geteuid() != 0 || key == DescriptorKey {
		return nil
	}
	var descriptor, created unix.Stat_t
	if unix.Stat(filepath.Join(root, DescriptorKey), &descriptor) != nil || unix.Fstat(int(file.Fd()), &created) != nil || created.Uid == descriptor.Uid {
		return nil //nolint:nilerr // Without a descriptor, the directory has no other user yet.
	}
	// The owner of the backup could otherwise obtain another directory through a symbolic link.
	confined, err := os.OpenRoot(root)
	if err != nil {
		return err
	}
	defer func() { _ = confined.Close() }()
	for directory := path.Dir(key); directory != "." && err == nil; directory = path.Dir(directory) {
		err = confined.Lchown(directory, int(descriptor.Uid), int(descriptor.Gid))
	}
	if err = errors.Join(err, file.Chown(int(descriptor.Uid), int(descriptor.Gid))); err != nil {
		return fmt.Errorf("the backup belongs to user %d, so run the command as that user: %w", descriptor.Uid, err)
	}
	return nil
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
	return b.readObjectWith(ctx, key, readWholeFile)
}

func (b directoryBucket) ReadRange(ctx context.Context, key string, offset, size int64) ([]byte, error) {
	return b.readObjectWith(ctx, key, func(file *os.File, fileSize int64) ([]byte, error) {
		if offset+size > fileSize {
			return nil, ErrTruncated
		}
		return readContent(io.NewSectionReader(file, offset, size), size)
	})
}

type fileReader func(file *os.File, fileSize int64) ([]byte, error)

func readWholeFile(file *os.File, fileSize int64) ([]byte, error) { return readContent(file, fileSize) }

func (b directoryBucket) readObjectWith(ctx context.Context, key string, read fileReader) (content []byte, err error) {
	err = b.runInRoot(ctx, func(root string) (err error) {
		// File systems report a bad sector or a wrong checksum with these errors.
		content, err = readFile(filepath.Join(root, key), read)
		if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, syscall.EUCLEAN) ||
			errors.Is(err, fs.ErrPermission) && b.descriptor != nil {
			return fmt.Errorf("%w: %w", ErrUnreadable, err)
		}
		return err
	})
	return content, err
}

func readFile(filePath string, read fileReader) ([]byte, error) {
	file, err := os.Open(filePath)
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
	return b.runInRoot(ctx, func(root string) error {
		if err := os.Remove(filepath.Join(root, key)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		// As in S3, a directory ends with its last object. Unlike os.Remove, Rmdir keeps a symbolic link.
		for directory := path.Dir(key); directory != "." && unix.Rmdir(filepath.Join(root, directory)) == nil; {
			directory = path.Dir(directory)
		}
		return nil
	})
}

func (b directoryBucket) ListDirectory(ctx context.Context, directory string, _ int) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		var entries []os.DirEntry
		if err := b.runInRoot(ctx, func(root string) (err error) {
			if entries, err = os.ReadDir(filepath.Join(root, directory)); errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		}); err != nil {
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
