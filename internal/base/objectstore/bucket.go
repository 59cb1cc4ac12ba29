package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// getTransport lets all buckets share their connections.
var getTransport = sync.OnceValues(func() (*http.Transport, error) { return newTransport(stallTimeout) })

// bucket is the Location at an s3:// URL.
type bucket struct {
	client       *minio.Client
	name, prefix string
}

func openBucket(address string) (Location, error) {
	rest, isS3 := strings.CutPrefix(address, "s3://")
	name, prefix, _ := strings.Cut(rest, "/")
	// The error omits the URL, which may hold a password.
	if !isS3 || name == "" || strings.ContainsAny(name, "@:?") || strings.Contains(prefix, "?") {
		return nil, errors.New("a URL must have the form s3://BUCKET/PATH; credentials and the endpoint come from AWS_* environment variables")
	}
	endpoint, err := url.Parse(cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"))
	if err != nil || endpoint.Host == "" {
		return nil, errors.New("AWS_ENDPOINT_URL must have the form https://HOST:PORT")
	}
	transport, err := getTransport()
	if err != nil {
		return nil, err
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds:  credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}),
		Secure: endpoint.Scheme != "http", Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")), Transport: transport,
		// Without it, an upload over TLS has no checksum.
		TrailingHeaders: true,
	})
	return &bucket{client, name, prefix}, err
}

func (b *bucket) getKey(name string) string { return path.Join(b.prefix, name) }

func (b *bucket) wrapError(err error, name string) error {
	if err == nil {
		return nil
	}
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fs.ErrNotExist
	}
	return fmt.Errorf("s3://%s/%s: %w", b.name, b.getKey(name), err)
}

func (b *bucket) Open(ctx context.Context, name string) (io.ReadSeekCloser, int64, error) {
	open := func(options minio.GetObjectOptions) (*minio.Object, error) {
		return b.client.GetObject(ctx, b.name, b.getKey(name), options)
	}
	object, err := open(minio.GetObjectOptions{})
	if err != nil {
		return nil, 0, b.wrapError(err, name)
	}
	info, err := object.Stat()
	if err != nil {
		object.Close()
		return nil, 0, b.wrapError(err, name)
	}
	return &resumingObject{object: object, open: open, etag: info.ETag}, info.Size, nil
}

// Write uses one request, because a canceled multipart upload leaves its parts behind.
func (b *bucket) Write(ctx context.Context, name string, content []byte) error {
	_, err := b.client.PutObject(ctx, b.name, b.getKey(name), bytes.NewReader(content), int64(len(content)), minio.PutObjectOptions{DisableMultipart: true})
	return b.wrapError(err, name)
}

func (*bucket) Sync(string) error { return nil }

func (b *bucket) List(ctx context.Context, directory string) ([]string, error) {
	prefix := b.getKey(directory) + "/"
	names, err := b.listKeys(ctx, prefix)
	if err == nil && len(names) == 0 && strings.HasPrefix(prefix, "/") {
		// AWS keeps the leading slash of a key. MinIO drops it from keys, but not from the prefix of a listing.
		names, err = b.listKeys(ctx, prefix[1:])
	}
	return names, b.wrapError(err, directory)
}

func (b *bucket) listKeys(ctx context.Context, prefix string) (names []string, err error) {
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix}) {
		if object.Err != nil {
			return nil, object.Err
		}
		names = append(names, path.Base(object.Key))
	}
	slices.Sort(names)
	return names, ctx.Err()
}
