// Package bucket stores immutable objects in S3 or in a directory.
package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/url"
	"strings"
)

// MaxObjectSize is the limit in bytes of an object.
const MaxObjectSize = 32 << 20

// Errors of a Bucket.
var (
	ErrNotFound  = errors.New("the object is missing")
	ErrExists    = errors.New("the object exists")
	ErrTooLarge  = errors.New("the object is too large")
	ErrTruncated = errors.New("the object is truncated")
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
	// The names of objects ascend. One request fetches up to pageSize names.
	ListDirectory(ctx context.Context, directory string, pageSize int) iter.Seq2[string, error]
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
		return directoryBucket{location.Path}, nil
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
