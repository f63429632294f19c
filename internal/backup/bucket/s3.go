package bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// operationTimeout ends a transfer that has stalled after the response header, which the library's own timeouts do not.
const operationTimeout = 5 * time.Minute

var errPlainNotFound = errors.New("the response has the HTTP status 404, but is no S3 error; check the proxy or gateway before the bucket")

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
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	providers := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}
	if !strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true") {
		providers = append(providers, &credentials.IAM{Client: &http.Client{Transport: transport}})
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.NewChainCredentials(providers), Secure: endpoint.Scheme == "https", MaxRetries: maxAttemptCount,
		Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")), Transport: validatingTransport{transport},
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
	var header http.Header
	if err := retryRequest(ctx, isTransientReadError, func() (err error) {
		_, _, header, err = minio.Core{Client: b.client}.GetObject(ctx, b.name, b.getFullKey(DescriptorKey), minio.GetObjectOptions{})
		return err
	}); err != nil {
		return time.Time{}, compareDescriptor(nil, nil, translateError(err))
	}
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
	return translateError(retryRequest(ctx, isTransientWriteError, func() error {
		_, err := b.client.PutObject(ctx, b.name, b.getFullKey(key), bytes.NewReader(content), int64(len(content)), options)
		return err
	}))
}

func (b s3Bucket) DeleteObject(ctx context.Context, key string) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	return retryRequest(ctx, isUnavailable, func() error {
		return b.client.RemoveObject(ctx, b.name, b.getFullKey(key), minio.RemoveObjectOptions{})
	})
}

func translateError(err error) error {
	switch response := minio.ToErrorResponse(err); response.Code {
	case minio.NoSuchKey:
		// The library also gives this code to a 404 without an S3 error document, such as that of a proxy without a route.
		if response.XMLName.Local == "" {
			return errPlainNotFound
		}
		return ErrNotFound
	case minio.InvalidRange:
		return ErrTruncated
	case minio.PreconditionFailed:
		return ErrExists
	}
	return err
}
