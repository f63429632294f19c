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
	"time"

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

// ListDirectory takes no page for the end of the directory, because a server that is stopping can omit keys from one; see confirmEnd.
func (b s3Bucket) ListDirectory(ctx context.Context, directory string, pageSize int) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		ctx, cancel := context.WithTimeout(ctx, operationTimeout)
		defer cancel()
		prefix := b.getFullKey(directory) + "/"
		options := minio.ListObjectsOptions{Prefix: prefix, MaxKeys: pageSize}
		isYielded, maxKey := map[string]bool{}, prefix
		for attemptCount := 1; ; attemptCount++ {
			for key, err := range b.listKeys(ctx, options) {
				switch {
				case err != nil:
					yield("", err)
					return
				case isYielded[key]:
					continue
				case !yield(path.Base(key), nil):
					return
				}
				maxKey, isYielded[key], attemptCount = max(maxKey, key), true, 1
			}
			if b.descriptor == nil {
				return // No key is known to exist.
			}
			err := b.confirmEnd(ctx, prefix, maxKey, isYielded)
			if err == nil {
				return
			} else if !errors.Is(err, errIncompleteListing) || attemptCount == maxAttemptCount || clock.Sleep(ctx, time.Duration(attemptCount-1)*retryDelay) != nil {
				yield("", err)
				return
			}
			// A repetition from the start would never catch up with the writers of a large directory.
			if maxKey != prefix {
				options.StartAfter = skipSubdirectory(maxKey)
			}
		}
	}
}

// skipSubdirectory returns the StartAfter for the keys that follow key and, if that is a subdirectory, its objects.
func skipSubdirectory(key string) string {
	if strings.HasSuffix(key, "/") {
		return key + "~"
	}
	return key
}

// listKeys yields each key once, and ends after an error.
func (b s3Bucket) listKeys(ctx context.Context, options minio.ListObjectsOptions) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		isYielded := map[string]bool{}
		if err := retryRequest(ctx, isTransientReadError, func() error {
			for object := range b.client.ListObjectsIter(ctx, b.name, options) {
				if object.Err != nil || !isYielded[object.Key] && !yield(object.Key, nil) {
					return object.Err
				}
				isYielded[object.Key] = true
			}
			return ctx.Err() // The library's iterator can end without an error when ctx does.
		}); err != nil {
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

// findKeyAfterDirectory returns the first key after maxKey without prefix, or "". It fails at a key with prefix that is not listed.
func (b s3Bucket) findKeyAfterDirectory(ctx context.Context, prefix, maxKey string, isListed map[string]bool) (string, error) {
	startKey := prefix
	if maxKey != prefix {
		startKey = skipSubdirectory(maxKey)
	}
	// SeaweedFS sorts subdirectories without their slash, so listed ones can follow maxKey.
	for isVisited := map[string]bool{}; !isVisited[startKey]; {
		isVisited[startKey] = true
		nextKey, err := b.findNextKey(ctx, startKey)
		suffix, hasPrefix := strings.CutPrefix(nextKey, prefix)
		if err != nil || !hasPrefix {
			return nextKey, err
		}
		listedKey := prefix + strings.SplitAfter(suffix, "/")[0]
		if !isListed[listedKey] {
			break
		}
		startKey = skipSubdirectory(listedKey)
	}
	return "", errIncompleteListing
}

// confirmEnd wraps errIncompleteListing unless the listing of prefix ends at maxKey. The proof is the key that follows it, so no empty reply counts.
func (b s3Bucket) confirmEnd(ctx context.Context, prefix, maxKey string, isListed map[string]bool) error {
	switch nextKey, err := b.findKeyAfterDirectory(ctx, prefix, maxKey, isListed); {
	case err != nil:
		return err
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
