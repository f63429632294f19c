package bucket

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/minio/minio-go/v7"
)

// wholeObject is the size of a read without a range.
const wholeObject = -1

func (b s3Bucket) ReadObject(ctx context.Context, key string) ([]byte, error) {
	return b.ReadRange(ctx, key, 0, wholeObject)
}

// ReadRange wraps ErrUnreadable only if the object fails both before and after a successful read of the descriptor, which excludes an outage.
func (b s3Bucket) ReadRange(ctx context.Context, key string, offset, size int64) (content []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	download := func() (err error) {
		content, err = b.downloadRange(ctx, key, offset, size)
		return err
	}
	if key == DescriptorKey || b.descriptor == nil {
		err = retryRequest(ctx, isTransientReadError, download)
	} else if err = retryRequest(ctx, isUnavailable, download); isObjectFailure(err) && b.CheckDescriptor(ctx) == nil {
		if err = retryRequest(ctx, isUnavailable, download); isObjectFailure(err) && ctx.Err() == nil {
			return nil, fmt.Errorf("%w: %w", ErrUnreadable, err)
		}
	}
	return content, translateError(err)
}

// isObjectFailure reports whether err can be specific to one object: one that is corrupt, archived or forbidden, or whose encryption key is disabled.
func isObjectFailure(err error) bool {
	switch minio.ToErrorResponse(err).StatusCode {
	case http.StatusBadRequest, http.StatusForbidden, http.StatusConflict, http.StatusInternalServerError:
		return !isUnavailable(err)
	}
	return errors.Is(err, errIncompleteResponse)
}

// downloadRange accepts an end of the object that no header has declared only if the server has no byte after it.
func (b s3Bucket) downloadRange(ctx context.Context, key string, offset, size int64) ([]byte, error) {
	for attemptCount := 1; ; attemptCount++ {
		content, hasDeclaredSize, err := b.requestRange(ctx, key, offset, size)
		if err != nil {
			return nil, err
		}
		if !hasDeclaredSize && int64(len(content)) != size {
			end := offset + int64(len(content))
			nextByte, _, err := b.requestRange(ctx, key, end, 1)
			switch {
			case err != nil && minio.ToErrorResponse(err).StatusCode != http.StatusRequestedRangeNotSatisfiable:
				return nil, err
			case len(nextByte) > 0 && attemptCount == maxAttemptCount:
				return nil, fmt.Errorf("%w: it ends at byte %d, before the object does", errIncompleteResponse, end)
			case len(nextByte) > 0:
				continue
			}
		}
		if int64(len(content)) < size {
			return nil, ErrTruncated
		}
		return content, nil
	}
}

// requestRange returns at most size bytes, and responseBody.hasDeclaredSize.
func (b s3Bucket) requestRange(ctx context.Context, key string, offset, size int64) (content []byte, hasDeclaredSize bool, err error) {
	var options minio.GetObjectOptions
	if size != wholeObject {
		if err := options.SetRange(offset, offset+size-1); err != nil {
			return nil, false, err
		}
	}
	reader, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.getFullKey(key), options)
	if err != nil {
		return nil, false, err
	}
	body := reader.(*responseBody)
	if content = body.content; len(content) > MaxObjectSize {
		return nil, false, fmt.Errorf("%w: expected at most %d bytes", ErrTooLarge, MaxObjectSize)
	}
	if !body.isPartial {
		content = content[min(offset, int64(len(content))):]
	}
	if size != wholeObject {
		content = content[:min(size, int64(len(content)))]
	}
	return content, body.hasDeclaredSize, nil
}
