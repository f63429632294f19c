package bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
)

const (
	// operationTimeout ends a transfer that has stalled after the response header, which the library's own timeouts do not.
	operationTimeout = 5 * time.Minute
	maxAttemptCount  = 5
	// retryDelay precedes the repetition of a request that the library does not repeat.
	retryDelay = 100 * time.Millisecond
)

type s3Bucket struct {
	client     *minio.Client
	name, root string
	// descriptor is nil unless the bucket is bound.
	descriptor []byte
}

// openS3 takes its settings from the variables and files of the AWS command-line tool.
func openS3(name, root string) (Bucket, error) {
	address := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")
	endpoint, err := url.Parse(address)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL is %q, expected https://HOST[:PORT] or http://HOST[:PORT]", address)
	}
	providers := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}
	if !strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true") {
		providers = append(providers, &credentials.IAM{})
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.NewChainCredentials(providers), Secure: endpoint.Scheme == "https", MaxRetries: maxAttemptCount,
		Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
	})
	return s3Bucket{client: client, name: name, root: root}, err
}

func (b s3Bucket) getFullKey(key string) string { return path.Join("/", b.root, key)[1:] }

func (b s3Bucket) BindDescriptor(content []byte) Bucket {
	b.descriptor = content
	return b
}

func (b s3Bucket) CheckDescriptor(ctx context.Context) error {
	if b.descriptor == nil {
		return nil
	}
	content, err := b.ReadObject(ctx, DescriptorKey)
	return compareDescriptor(b.descriptor, content, err)
}

// FetchTime reads the Date header, which has whole seconds.
func (b s3Bucket) FetchTime(ctx context.Context) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	body, _, header, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.getFullKey(DescriptorKey), minio.GetObjectOptions{})
	if err != nil {
		return time.Time{}, compareDescriptor(nil, nil, translateError(err))
	}
	_, _ = io.Copy(io.Discard, io.LimitReader(body, MaxObjectSize)) // The connection can then be reused.
	_ = body.Close()
	if date, err := http.ParseTime(header.Get("Date")); err == nil {
		return date.Add(time.Second), nil
	}
	return time.Time{}, nil
}

func (b s3Bucket) IdentifyLocation() (string, error) {
	return path.Join(b.client.EndpointURL().Host, b.name, b.root), nil
}

// CreateObject checks the descriptor before and after the write, because S3 has no condition on another object.
func (b s3Bucket) CreateObject(ctx context.Context, key string, content []byte) error {
	if err := b.CheckDescriptor(ctx); err != nil {
		return err
	}
	putErr := b.putObject(ctx, key, content)
	if putErr != nil && !errors.Is(putErr, ErrExists) {
		return putErr
	}
	err := b.CheckDescriptor(ctx)
	if putErr == nil && errors.Is(err, ErrReplaced) {
		return fmt.Errorf("%w, and %w", err, ErrMisplaced)
	}
	return cmp.Or(err, putErr)
}

func (b s3Bucket) putObject(ctx context.Context, key string, content []byte) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	options.SetMatchETagExcept("*")
	for attemptCount := 1; ; attemptCount++ {
		// Amazon answers a conditional write with 409 while another request changes the key.
		_, err := b.client.PutObject(ctx, b.name, b.getFullKey(key), bytes.NewReader(content), int64(len(content)), options)
		if minio.ToErrorResponse(err).StatusCode != http.StatusConflict || attemptCount == maxAttemptCount || clock.Sleep(ctx, retryDelay) != nil {
			return translateError(err)
		}
	}
}

func (b s3Bucket) ReadObject(ctx context.Context, key string) ([]byte, error) {
	return b.getObject(ctx, key, minio.GetObjectOptions{})
}

func (b s3Bucket) ReadRange(ctx context.Context, key string, offset, size int64) ([]byte, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+size-1); err != nil {
		return nil, err
	}
	content, err := b.getObject(ctx, key, options)
	if err == nil && int64(len(content)) < size {
		return nil, ErrTruncated
	}
	return content, err
}

// getObject repeats a download that ends within its body.
func (b s3Bucket) getObject(ctx context.Context, key string, options minio.GetObjectOptions) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	for attemptCount := 1; ; attemptCount++ {
		body, info, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.getFullKey(key), options)
		if minio.ToErrorResponse(err).StatusCode == http.StatusInternalServerError {
			return nil, b.explainServerError(ctx, key, err)
		} else if err != nil {
			return nil, translateError(err)
		}
		content, err := readContent(body, info.Size)
		if _ = body.Close(); err == nil || errors.Is(err, ErrTooLarge) {
			return content, err
		}
		if attemptCount == maxAttemptCount || clock.Sleep(ctx, retryDelay) != nil {
			return nil, b.explainServerError(ctx, key, err)
		}
	}
}

// explainServerError takes a repeated failure to read key, and wraps ErrUnreadable if the server can read another object.
func (b s3Bucket) explainServerError(ctx context.Context, key string, err error) error {
	if key != DescriptorKey && b.descriptor != nil && b.CheckDescriptor(ctx) == nil {
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return err
}

func (b s3Bucket) DeleteObject(ctx context.Context, key string) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	return b.client.RemoveObject(ctx, b.name, b.getFullKey(key), minio.RemoveObjectOptions{})
}

func translateError(err error) error {
	switch response := minio.ToErrorResponse(err); response.Code {
	case minio.NoSuchKey:
		// The library also gives this code to a 404 without an S3 error document, such as that of a proxy without a route.
		if response.XMLName.Local == "" {
			return errors.New("the response has the HTTP status 404, but is no S3 error; check the proxy or gateway before the bucket")
		}
		return ErrNotFound
	case minio.InvalidRange:
		return ErrTruncated
	case minio.PreconditionFailed:
		return ErrExists
	}
	return err
}
