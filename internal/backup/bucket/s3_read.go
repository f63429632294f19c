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

var errObjectTooLarge = fmt.Errorf("%w: expected at most %d bytes", ErrTooLarge, MaxObjectSize)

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
		content, hasDeclaredSize, err := b.collectRange(ctx, key, offset, size)
		if err != nil {
			return nil, err
		}
		if !hasDeclaredSize && int64(len(content)) != size {
			end := offset + int64(len(content))
			switch isEnd, err := b.confirmObjectEnd(ctx, key, end); {
			case err != nil:
				return nil, err
			case !isEnd && attemptCount == maxAttemptCount:
				return nil, fmt.Errorf("%w: it ends at byte %d, which the server does not confirm as the end of the object", errIncompleteResponse, end)
			case !isEnd:
				continue
			}
		}
		if int64(len(content)) < size {
			return nil, ErrTruncated
		}
		return content, nil
	}
}

// confirmObjectEnd reports whether the object has no byte at the offset end. It also requests the previous byte, because an empty response may have been cut too.
func (b s3Bucket) confirmObjectEnd(ctx context.Context, key string, end int64) (bool, error) {
	overlapSize := min(end, 1)
	content, hasDeclaredSize, err := b.collectRange(ctx, key, end-overlapSize, overlapSize+1)
	if isBeyondEnd(err) {
		return true, nil
	}
	return int64(len(content)) == overlapSize || len(content) == 0 && hasDeclaredSize, err
}

func isBeyondEnd(err error) bool {
	return minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable
}

// collectRange returns at most size bytes, and the last responseBody.hasDeclaredSize. It requests the rest after a partial response that has only the start of the range.
func (b s3Bucket) collectRange(ctx context.Context, key string, offset, size int64) (content []byte, hasDeclaredSize bool, err error) {
	for remainingSize := size; ; {
		body, err := b.requestRange(ctx, key, offset+int64(len(content)), remainingSize)
		if len(content) > 0 && isBeyondEnd(err) {
			return content, true, nil
		} else if err != nil {
			return nil, false, err
		}
		if content == nil {
			content = body.content
		} else if content = append(content, body.content...); len(content) > MaxObjectSize {
			return nil, false, errObjectTooLarge
		}
		if size != wholeObject {
			remainingSize -= int64(len(body.content))
		}
		if remainingSize == 0 || len(body.content) == 0 || !body.isPartial || !body.hasDeclaredSize || body.reachesEnd {
			return content, body.hasDeclaredSize, nil
		}
	}
}

// requestRange returns a body whose content starts at offset, and has at most size bytes.
func (b s3Bucket) requestRange(ctx context.Context, key string, offset, size int64) (*responseBody, error) {
	var options minio.GetObjectOptions
	if size != wholeObject {
		if err := options.SetRange(offset, offset+size-1); err != nil {
			return nil, err
		}
	} else if offset > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	}
	reader, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.getFullKey(key), options)
	if err != nil {
		return nil, err
	}
	body := reader.(*responseBody)
	if len(body.content) > MaxObjectSize {
		return nil, errObjectTooLarge
	}
	if !body.isPartial {
		body.content = body.content[min(offset, int64(len(body.content))):]
	}
	if size != wholeObject {
		body.content = body.content[:min(size, int64(len(body.content)))]
	}
	return body, nil
}
