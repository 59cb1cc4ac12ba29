package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/minio/minio-go/v7"
)

var (
	errReplaced     = errors.New("the object was replaced while it was read")
	errRangeIgnored = errors.New("the server does not support the Range header")
)

// objectReader reads one version of an object. Consecutive reads share a response, and one that is interrupted
// continues with another request. It is not safe for concurrent use.
type objectReader struct {
	ctx       context.Context
	bucket    *bucket
	key, etag string
	// body is the open response or nil, and bodyOffset the position of its next byte in the object.
	body       io.ReadCloser
	bodyOffset int64
}

func (r *objectReader) newFile(sizeBytes int64) io.ReadSeekCloser {
	return struct {
		io.ReadSeeker
		io.Closer
	}{io.NewSectionReader(r, 0, sizeBytes), r}
}

// ReadAt fills buffer, which must not extend beyond the end of the object.
func (r *objectReader) ReadAt(buffer []byte, offset int64) (filledBytes int, err error) {
	for err == nil && filledBytes < len(buffer) {
		err = r.bucket.runRequest(r.ctx, r.key, func() error {
			byteCount, err := r.readBody(buffer[filledBytes:], offset+int64(filledBytes))
			filledBytes += byteCount
			if byteCount > 0 {
				// Progress restarts the retry timeout.
				return nil
			}
			return err
		})
	}
	return filledBytes, err
}

func (r *objectReader) readBody(buffer []byte, offset int64) (int, error) {
	if r.body == nil || r.bodyOffset != offset {
		if err := r.openBody(offset); err != nil {
			return 0, err
		}
	}
	byteCount, err := r.body.Read(buffer)
	r.bodyOffset += int64(byteCount)
	if err != nil {
		r.Close()
	}
	return byteCount, err
}

func (r *objectReader) openBody(offset int64) error {
	r.Close()
	var options minio.GetObjectOptions
	if offset > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	}
	body, info, header, err := r.bucket.client.GetObject(r.ctx, r.bucket.name, r.key, options)
	switch {
	case err != nil:
		return err
	case info.ETag != r.etag:
		return errors.Join(errReplaced, body.Close())
	case offset > 0 && !strings.HasPrefix(header.Get("Content-Range"), fmt.Sprintf("bytes %d-", offset)):
		return errors.Join(errRangeIgnored, body.Close())
	}
	r.body, r.bodyOffset = body, offset
	return nil
}

func (r *objectReader) Close() (err error) {
	if r.body != nil {
		err = r.body.Close()
		r.body = nil
	}
	return err
}
