package bucket

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/minio/minio-go/v7"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
)

const (
	// probeDirectory has the empty objects of CheckSupport. Their keys follow all others of a backup.
	probeDirectory = "write-probe"
	// probeCount leaves a listing in random order a chance of 1 in 40,320 to ascend.
	probeCount = 8
)

var errIncompleteListing = errors.New("the server has omitted objects from a listing")

// ListDirectory does not take an empty page for the end of the directory, because a server that is stopping can send one; see confirmEnd.
func (b s3Bucket) ListDirectory(ctx context.Context, directory string, pageSize int) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		ctx, cancel := context.WithTimeout(ctx, operationTimeout)
		defer cancel()
		prefix := b.getFullKey(directory) + "/"
		// A repetition lists the directory again, and skips the keys that it has yielded.
		isYielded := map[string]bool{}
		for attemptCount := 1; ; attemptCount++ {
			keyCount, maxKey := 0, prefix
			for key, err := range b.listKeys(ctx, minio.ListObjectsOptions{Prefix: prefix, MaxKeys: pageSize}) {
				if (err != nil || !isYielded[key]) && !yield(path.Base(key), err) || err != nil {
					return
				}
				keyCount, maxKey, isYielded[key] = keyCount+1, max(maxKey, key), true
			}
			if keyCount%pageSize != 0 || b.descriptor == nil {
				return // The last page had keys, or no key is known to exist.
			}
			err := b.confirmEnd(ctx, prefix, maxKey)
			if errors.Is(err, errIncompleteListing) && attemptCount < maxAttemptCount && clock.Sleep(ctx, retryDelay) == nil {
				continue
			} else if err != nil {
				yield("", err)
			}
			return
		}
	}
}

// listKeys ends after an error.
func (b s3Bucket) listKeys(ctx context.Context, options minio.ListObjectsOptions) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for object := range b.client.ListObjectsIter(ctx, b.name, options) {
			if !yield(object.Key, object.Err) || object.Err != nil {
				return
			}
		}
		// The library's iterator can end without an error when ctx does.
		if err := ctx.Err(); err != nil {
			yield("", err)
		}
	}
}

// findNextKey returns the first key of the backup after startKey, or "".
func (b s3Bucket) findNextKey(ctx context.Context, startKey string) (string, error) {
	options := minio.ListObjectsOptions{Prefix: strings.TrimSuffix(b.getFullKey(DescriptorKey), DescriptorKey), StartAfter: startKey, Recursive: true, MaxKeys: 1}
	for key, err := range b.listKeys(ctx, options) {
		return key, err
	}
	return "", nil
}

// confirmEnd wraps errIncompleteListing unless maxKey is the last key with prefix. The proof is the key that follows it, so no empty reply counts.
func (b s3Bucket) confirmEnd(ctx context.Context, prefix, maxKey string) error {
	if maxKey != prefix && strings.HasSuffix(maxKey, "/") {
		maxKey += "~" // Skip the objects of that subdirectory.
	}
	switch nextKey, err := b.findNextKey(ctx, maxKey); {
	case err != nil:
		return err
	case strings.HasPrefix(nextKey, prefix) && nextKey > maxKey:
		return errIncompleteListing
	case nextKey != "":
		return nil
	case prefix < b.getFullKey(DescriptorKey):
		return errIncompleteListing
	}
	if _, err := b.ReadObject(ctx, getProbeKey(0)); err == nil {
		return errIncompleteListing
	} else if !errors.Is(err, ErrNotFound) {
		return err
	}
	// Only release 0.3.0 has written this backup, so no key need follow. The server must at least list one.
	if firstKey, err := b.findNextKey(ctx, ""); firstKey != "" || err != nil {
		return err
	}
	return errIncompleteListing
}

func getProbeKey(index int) string { return path.Join(probeDirectory, strconv.Itoa(index)) }

func (b s3Bucket) CheckSupport(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	for attemptCount := 1; attemptCount <= maxAttemptCount; attemptCount++ {
		var keys []string
		for key, err := range b.listKeys(ctx, minio.ListObjectsOptions{Prefix: b.getFullKey(probeDirectory) + "/"}) {
			if err != nil {
				return fmt.Errorf("list %s: %w", probeDirectory, err)
			}
			keys = append(keys, key)
		}
		if !slices.IsSorted(keys) {
			return fmt.Errorf("%w: its listings are not sorted by key, as in a directory bucket; use a general purpose bucket", ErrUnsupported)
		} else if len(keys) >= probeCount {
			return b.checkConditionalWrite(ctx)
		}
		// In this order of creation, neither the oldest nor the newest object has the first key.
		for index := range probeCount {
			key := getProbeKey((3*index + 1) % probeCount)
			if err := b.putObject(ctx, key, nil); err != nil && !errors.Is(err, ErrExists) {
				return fmt.Errorf("%w: write object %s: %w", ErrOrderUnchecked, key, err)
			}
		}
	}
	return fmt.Errorf("list %s: %w", probeDirectory, errIncompleteListing)
}

func (b s3Bucket) checkConditionalWrite(ctx context.Context) error {
	switch err := b.putObject(ctx, getProbeKey(0), nil); {
	case err == nil:
		return fmt.Errorf("%w: it ignores conditional writes (If-None-Match), so concurrent writers would overwrite each other's restore points", ErrUnsupported)
	case !errors.Is(err, ErrExists):
		return fmt.Errorf("%w: write object %s: %w", ErrConditionUnchecked, getProbeKey(0), err)
	}
	return nil
}
