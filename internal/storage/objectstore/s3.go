package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// s3Timeout bounds the transfer of one object or listing, with the library's retries.
const s3Timeout = 2 * time.Minute

type s3Backend struct {
	client *minio.Client
	bucket string
}

// openS3 has no default endpoint and no other source of credentials, so data goes only where the operator has said.
func openS3(location string) (*Store, error) {
	parsed, err := url.Parse(location)
	// The messages omit location, which may hold a secret by mistake.
	if err != nil || parsed.Host == "" || parsed.User != nil || parsed.Fragment != "" {
		return nil, errors.New("invalid S3 location; expected s3://BUCKET/PREFIX[?endpoint=URL&region=NAME]")
	}
	options, err := url.ParseQuery(parsed.RawQuery)
	if err != nil {
		return nil, fmt.Errorf("invalid options of an S3 location: %w", err)
	}
	for name := range options {
		if name != "endpoint" && name != "region" {
			return nil, fmt.Errorf("unknown option %.32q of an S3 location; expected endpoint or region", name)
		}
	}
	client, err := newS3Client(
		cmp.Or(options.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL")),
		cmp.Or(options.Get("region"), os.Getenv("AWS_REGION")))
	if err != nil {
		return nil, err
	}
	return &Store{s3Backend{client, parsed.Host}, path.Join("/", parsed.Path)}, nil
}

func newS3Client(endpointURL, region string) (*minio.Client, error) {
	endpoint, err := url.Parse(endpointURL)
	if err != nil || (endpoint.Scheme != "http" && endpoint.Scheme != "https") || len(endpoint.Path) > 1 {
		return nil, errors.New("an S3 location needs ?endpoint= or AWS_ENDPOINT_URL, as https://HOST[:PORT]")
	}
	keyID, secretKey := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	if keyID == "" || secretKey == "" {
		return nil, errors.New("an S3 location needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	return minio.New(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(keyID, secretKey, os.Getenv("AWS_SESSION_TOKEN")),
		Secure: endpoint.Scheme == "https", Region: region,
	})
}

func (b s3Backend) createObject(ctx context.Context, key string, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, s3Timeout)
	defer cancel()
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true}
	options.SetMatchETagExcept("*")
	_, err := b.client.PutObject(ctx, b.bucket, key[1:], bytes.NewReader(data), int64(len(data)), options)
	return convertS3Error(err)
}

// readObject repeats a transfer that ends within the body, which the library does not.
func (b s3Backend) readObject(ctx context.Context, key string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, s3Timeout)
	defer cancel()
	for attempt := 1; ; attempt++ {
		body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.bucket, key[1:], minio.GetObjectOptions{})
		if err != nil {
			return nil, convertS3Error(err)
		}
		data, err := io.ReadAll(body)
		_ = body.Close() // The read has reported any failure.
		if err == nil || attempt == maxAttemptCount {
			return data, err
		}
	}
}

// hasObject lists, because the reply to a HEAD does not tell a missing object from a missing bucket.
func (b s3Backend) hasObject(ctx context.Context, key string) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, s3Timeout)
	defer cancel()
	for object := range b.client.ListObjectsIter(ctx, b.bucket, minio.ListObjectsOptions{Prefix: key[1:], MaxKeys: 1}) {
		return object.Key == key[1:], object.Err
	}
	return false, ctx.Err()
}

func (s3Backend) getWriteTime(string) (time.Time, error) { return time.Time{}, nil }

func (b s3Backend) listNames(ctx context.Context, key, after, through string) (names []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, s3Timeout)
	defer cancel()
	options := minio.ListObjectsOptions{Prefix: strings.TrimLeft(key+"/", "/")}
	if after != "" {
		options.StartAfter = options.Prefix + after
	}
	for object := range b.client.ListObjectsIter(ctx, b.bucket, options) {
		if object.Err != nil {
			return nil, object.Err
		}
		if through != "" && path.Base(object.Key) > through {
			break
		}
		if object.Key != options.Prefix {
			names = append(names, path.Base(object.Key))
		}
	}
	return names, ctx.Err() // The iterator ends silently with its context.
}

// listTemporaryFiles finds none, because an upload is atomic.
func (s3Backend) listTemporaryFiles(string) ([]string, error) { return nil, nil }

func (b s3Backend) deleteObject(ctx context.Context, key string) error {
	ctx, cancel := context.WithTimeout(ctx, s3Timeout)
	defer cancel()
	return b.client.RemoveObject(ctx, b.bucket, key[1:], minio.RemoveObjectOptions{})
}

// deleteEmptyDirectory does nothing, because a bucket has no directories.
func (s3Backend) deleteEmptyDirectory(string) {}

func (s3Backend) resolveLinks(key string) string { return key }

func (b s3Backend) formatKey(key string) string { return "s3://" + b.bucket + key }

func convertS3Error(err error) error {
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey:
		return fs.ErrNotExist
	case minio.PreconditionFailed:
		return fs.ErrExist
	}
	return err
}
