package bucket

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// operationTimeout ends a transfer that has stalled after the response header, which the library's own timeouts do not.
	operationTimeout = 5 * time.Minute
	maxAttemptCount  = 5
)

type s3Bucket struct {
	client     *minio.Client
	name, root string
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
	return s3Bucket{client, name, root}, err
}

func (b s3Bucket) getFullKey(key string) string { return path.Join("/", b.root, key)[1:] }

func (b s3Bucket) CreateObject(ctx context.Context, key string, content []byte) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	options.SetMatchETagExcept("*")
	_, err := b.client.PutObject(ctx, b.name, b.getFullKey(key), bytes.NewReader(content), int64(len(content)), options)
	return translateError(err)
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

func (b s3Bucket) getObject(ctx context.Context, key string, options minio.GetObjectOptions) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	body, info, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.getFullKey(key), options)
	if err != nil {
		return nil, translateError(err)
	}
	defer func() { _ = body.Close() }()
	return readContent(body, info.Size)
}

func (b s3Bucket) DeleteObject(ctx context.Context, key string) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	return b.client.RemoveObject(ctx, b.name, b.getFullKey(key), minio.RemoveObjectOptions{})
}

func (b s3Bucket) ListDirectory(ctx context.Context, directory string, pageSize int) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		ctx, cancel := context.WithTimeout(ctx, operationTimeout)
		defer cancel()
		for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.getFullKey(directory) + "/", MaxKeys: pageSize}) {
			if !yield(path.Base(object.Key), object.Err) || object.Err != nil {
				return
			}
		}
		// The library's iterator can end without an error when ctx does.
		if err := ctx.Err(); err != nil {
			yield("", err)
		}
	}
}

func translateError(err error) error {
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey:
		return ErrNotFound
	case minio.InvalidRange:
		return ErrTruncated
	case minio.PreconditionFailed:
		return ErrExists
	}
	return err
}
