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
	"slices"
	"strings"
	"sync"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/errgroup"
)

// getTransport lets all buckets share their connections.
var getTransport = sync.OnceValues(func() (*transport, error) { return newTransport(stallTimeout, retryTimeout) })

// bucket is the Location at an s3:// URL.
type bucket struct {
	client       *minio.Core
	transport    *transport
	name, prefix string
}

func openBucket(address string) (*bucket, error) {
	rest, isS3 := strings.CutPrefix(address, "s3://")
	name, prefix, _ := strings.Cut(rest, "/")
	// The error omits the URL, which may hold a password.
	if !isS3 || name == "" || strings.ContainsAny(name, "@:?") || strings.Contains(prefix, "?") {
		return nil, errors.New("a URL must have the form s3://BUCKET/PATH; credentials and the endpoint come from AWS_* environment variables")
	}
	if slices.Contains(strings.Split(prefix, "/"), "..") {
		return nil, fmt.Errorf(`%s is ambiguous: S3 takes ".." as a name, and a proxy as the parent directory`, address)
	}
	endpoint, err := getEndpoint()
	if err != nil {
		return nil, err
	}
	transport, err := getTransport()
	if err != nil {
		return nil, err
	}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds:  credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}),
		Secure: endpoint.Scheme == "https", Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")), Transport: transport,
		// The client needs retries to follow a redirection to the bucket's region.
		MaxRetries: 3,
	})
	return &bucket{client, transport, name, prefix}, err
}

// getEndpoint refuses the parts of a URL that the client would drop, since a path can select other objects.
func getEndpoint() (*url.URL, error) {
	endpoint, err := url.Parse(cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"))
	if err != nil || endpoint.Host == "" || endpoint.User != nil || endpoint.RequestURI() != "/" || endpoint.Scheme != "http" && endpoint.Scheme != "https" {
		return nil, errors.New("AWS_ENDPOINT_URL must have the form https://HOST:PORT, without a user, path or query")
	}
	return endpoint, nil
}

// getKey treats the prefix as the path of a directory, in which repeated slashes equal one.
func (b *bucket) getKey(name string) string { return path.Join(b.prefix, name) }

// runRequest repeats sendRequest after transient errors, and adds the URL of key to the last error.
func (b *bucket) runRequest(ctx context.Context, key string, sendRequest func() error) error {
	err := b.transport.retryRequest(ctx, sendRequest)
	switch {
	case err == nil:
		return nil
	case minio.ToErrorResponse(err).Code == minio.NoSuchKey:
		err = fs.ErrNotExist
	case minio.ToErrorResponse(err).Code == minio.PreconditionFailed:
		err = fs.ErrExist
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		// Callers would take these for the end of the object.
		err = errors.New("the connection was closed before the response was complete")
	}
	return fmt.Errorf("s3://%s/%s: %w", b.name, key, err)
}

func (b *bucket) Open(ctx context.Context, name string) (io.ReadSeekCloser, int64, error) {
	return b.openKey(ctx, b.getKey(name))
}

func (b *bucket) openKey(ctx context.Context, key string) (io.ReadSeekCloser, int64, error) {
	var info minio.ObjectInfo
	err := b.runRequest(ctx, key, func() (err error) {
		info, err = b.client.StatObject(ctx, b.name, key, minio.StatObjectOptions{})
		return err
	})
	if err != nil {
		return nil, 0, err
	}
	reader := &objectReader{ctx: ctx, bucket: b, key: key, etag: info.ETag}
	return reader.newFile(info.Size), info.Size, nil
}

// OpenToRead takes the size and the content from one response, so that they belong to one version.
func (b *bucket) OpenToRead(ctx context.Context, name string) (io.ReadSeekCloser, int64, error) {
	reader := &objectReader{ctx: ctx, bucket: b, key: b.getKey(name)}
	var info minio.ObjectInfo
	err := b.runRequest(ctx, reader.key, func() (err error) {
		reader.body, info, _, err = b.client.GetObject(ctx, b.name, reader.key, minio.GetObjectOptions{})
		return err
	})
	if err != nil {
		return nil, 0, err
	}
	if info.Size < 0 {
		// A proxy has removed Content-Length.
		_ = reader.Close()
		return b.Open(ctx, name)
	}
	reader.etag = info.ETag
	return reader.newFile(info.Size), info.Size, nil
}

func (b *bucket) Write(ctx context.Context, name string, content []byte) error {
	return b.putObject(ctx, b.getKey(name), content, minio.PutObjectOptions{})
}

func (b *bucket) Create(ctx context.Context, name string, content []byte) error {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	return b.putObject(ctx, b.getKey(name), content, options)
}

// putObject uses one request, because a canceled multipart upload leaves its parts behind. It sends Content-MD5,
// because over TLS the client sends no other checksum with a single request.
func (b *bucket) putObject(ctx context.Context, key string, content []byte, options minio.PutObjectOptions) error {
	options.DisableMultipart, options.SendContentMd5 = true, true
	return b.runRequest(ctx, key, func() error {
		_, err := b.client.Client.PutObject(ctx, b.name, key, bytes.NewReader(content), int64(len(content)), options)
		return err
	})
}

func (*bucket) Sync(string) error { return nil }

func (b *bucket) RemoveAll(ctx context.Context, name string) error {
	const concurrentRequestCount = 16
	keys, err := b.listDirectory(ctx, name, true)
	var removals errgroup.Group
	removals.SetLimit(concurrentRequestCount)
	for _, key := range append(keys, b.getKey(name)) {
		removals.Go(func() error {
			return b.runRequest(ctx, key, func() error { return b.client.RemoveObject(ctx, b.name, key, minio.RemoveObjectOptions{}) })
		})
	}
	return cmp.Or(removals.Wait(), err)
}

func (b *bucket) List(ctx context.Context, directory string) ([]string, error) {
	names, err := b.listDirectory(ctx, directory, false)
	for index, key := range names {
		names[index] = path.Base(key)
	}
	slices.Sort(names)
	return names, err
}

func (b *bucket) listDirectory(ctx context.Context, directory string, isRecursive bool) ([]string, error) {
	prefix := b.getKey(directory) + "/"
	keys, err := b.listKeys(ctx, prefix, isRecursive)
	if err == nil && len(keys) == 0 && strings.HasPrefix(prefix, "/") {
		// AWS keeps the leading slash of a key. MinIO drops it from keys, but not from the prefix of a listing.
		keys, err = b.listKeys(ctx, prefix[1:], isRecursive)
	}
	return keys, err
}

func (b *bucket) listKeys(ctx context.Context, prefix string, isRecursive bool) (keys []string, err error) {
	err = b.runRequest(ctx, prefix, func() error {
		keys = nil
		for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix, Recursive: isRecursive}) {
			if object.Err != nil {
				return object.Err
			}
			keys = append(keys, object.Key)
		}
		return ctx.Err()
	})
	return keys, err
}
