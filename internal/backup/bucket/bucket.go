// Package bucket stores immutable objects in S3 or in a directory.
package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/url"
	"strings"
	"time"
)

const (
	// MaxObjectSize is the limit in bytes of an object.
	MaxObjectSize = 32 << 20
	// DescriptorKey is that of the first object of a backup. Its content is unique, and never changes.
	DescriptorKey = "picket-backup"
)

// Errors of a Bucket.
var (
	ErrNotFound  = errors.New("the object is missing")
	ErrExists    = errors.New("the object exists")
	ErrTooLarge  = errors.New("the object is too large")
	ErrTruncated = errors.New("the object is truncated")
	// ErrUnreadable reports a failure of one object, in a bucket that works otherwise.
	ErrUnreadable = errors.New("the storage cannot read the object")
	// ErrDetached and ErrReplaced report a location that does not have the descriptor of Bucket.BindDescriptor.
	ErrDetached = errors.New("the backup has been removed or unmounted: its URL has no object " + DescriptorKey)
	ErrReplaced = errors.New("another backup has replaced the one at the URL")
	// ErrMisplaced follows ErrReplaced if CreateObject has stored its object, possibly in the other backup.
	ErrMisplaced = errors.New("the object may be in that backup")
	// ErrUnsupported reports a bucket without conditional writes or without sorted listings.
	ErrUnsupported = errors.New("the bucket is not supported")
	// ErrOrderUnchecked and ErrConditionUnchecked report a failed write of CheckSupport. With the latter, the listings are known to be sorted.
	ErrOrderUnchecked     = errors.New("cannot check the order of the bucket's listings")
	ErrConditionUnchecked = errors.New("cannot check the bucket's conditional writes")
)

// Bucket is a set of objects whose keys are relative paths. Each operation sees all that have
// completed before it. It is safe for concurrent use.
type Bucket interface {
	// CreateObject stores an object durably, whole or not at all. It wraps ErrExists if key
	// has an object, which can also be the result of its own earlier attempt.
	CreateObject(ctx context.Context, key string, content []byte) error
	// ReadObject wraps ErrNotFound if key has no object.
	ReadObject(ctx context.Context, key string) ([]byte, error)
	// ReadRange returns size bytes, at most MaxObjectSize. It wraps ErrNotFound, or ErrTruncated if the object ends before them.
	ReadRange(ctx context.Context, key string, offset, size int64) ([]byte, error)
	// DeleteObject also succeeds if key has no object.
	DeleteObject(ctx context.Context, key string) error
	// ListDirectory yields the base names of the objects and subdirectories in directory, and ends after an error.
	// If CheckSupport succeeds, the names of objects ascend. One request fetches up to pageSize names.
	ListDirectory(ctx context.Context, directory string, pageSize int) iter.Seq2[string, error]

	// BindDescriptor returns the same bucket, restricted to the backup whose object DescriptorKey has content.
	// A successful CreateObject has then stored its object in that backup. Otherwise it wraps ErrDetached or ErrReplaced.
	BindDescriptor(content []byte) Bucket
	// CheckDescriptor wraps ErrDetached or ErrReplaced unless the location has the content of BindDescriptor.
	CheckDescriptor(ctx context.Context) error
	// CheckSupport wraps ErrUnsupported if the bucket overwrites objects or does not sort its listings. It may create objects in probeDirectory.
	CheckSupport(ctx context.Context) error
	// FetchTime returns an upper bound of the storage's clock at some moment of the call, or zero if it has no clock of its own.
	FetchTime(ctx context.Context) (time.Time, error)
	// IdentifyLocation returns different results for a backup and its copy. Two ways to reach one backup can differ too.
	IdentifyLocation() (string, error)
}

// Open returns the bucket at s3://BUCKET/PATH or file:///PATH. It does no I/O.
func Open(address string) (Bucket, error) {
	const expected = "expected s3://BUCKET/PATH or file:///PATH"
	location, err := url.Parse(address)
	switch {
	case err != nil:
		return nil, fmt.Errorf("URL is invalid, %s: %w", expected, errors.Unwrap(err))
	case location.User != nil || strings.ContainsAny(address, "?#"):
		return nil, fmt.Errorf("URL has a user, a query or a fragment, %s; credentials and the endpoint come from the AWS_* variables", expected)
	case location.Scheme == "s3" && location.Host != "":
		return openS3(location.Host, location.Path)
	case location.Scheme == "file" && location.Host == "" && location.Path != "":
		return directoryBucket{root: location.Path}, nil
	}
	return nil, fmt.Errorf("URL is %q, %s", address, expected)
}

func readContent(source io.Reader, size int64) ([]byte, error) {
	if size < 0 || size > MaxObjectSize {
		return nil, fmt.Errorf("%w: it has %d bytes, expected 0 to %d", ErrTooLarge, size, MaxObjectSize)
	}
	content := make([]byte, size)
	_, err := io.ReadFull(source, content)
	return content, err
}

// compareDescriptor takes the result of a read of DescriptorKey.
func compareDescriptor(expected, actual []byte, readErr error) error {
	switch {
	case errors.Is(readErr, ErrNotFound):
		return ErrDetached
	case readErr != nil:
		return fmt.Errorf("read object %s: %s", DescriptorKey, readErr.Error()) // The cause says nothing about the caller's object.
	case !bytes.Equal(expected, actual):
		return ErrReplaced
	}
	return nil
}
