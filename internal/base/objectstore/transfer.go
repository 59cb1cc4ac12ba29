package objectstore

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	// stallTimeout ends a connection that transfers nothing. It equals the client's timeout for a response header.
	stallTimeout = time.Minute
	// maxReadAttempts bounds the consecutive requests for an object that return no byte.
	maxReadAttempts = 3
)

func newTransport(timeout time.Duration) (*http.Transport, error) {
	transport, err := minio.DefaultTransport(true)
	if err != nil {
		return nil, err
	}
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return timedConnection{connection, timeout}, nil
	}
	return transport, nil
}

// timedConnection extends both deadlines with each call, because the read of a response waits throughout an upload.
type timedConnection struct {
	net.Conn
	timeout time.Duration
}

func (c timedConnection) Read(buffer []byte) (int, error) {
	if err := c.SetDeadline(time.Now().Add(c.timeout)); err != nil {
		return 0, err
	}
	return c.Conn.Read(buffer)
}

func (c timedConnection) Write(buffer []byte) (int, error) {
	if err := c.SetDeadline(time.Now().Add(c.timeout)); err != nil {
		return 0, err
	}
	return c.Conn.Write(buffer)
}

// resumingObject continues a response that has timed out with another request for the same version of the object.
type resumingObject struct {
	object *minio.Object
	open   func(minio.GetObjectOptions) (*minio.Object, error)
	etag   string
	offset int64
}

func (r *resumingObject) Read(buffer []byte) (int, error) {
	for attemptCount := 1; ; attemptCount++ {
		byteCount, err := r.object.Read(buffer)
		r.offset += int64(byteCount)
		if !errors.Is(err, os.ErrDeadlineExceeded) || attemptCount == maxReadAttempts {
			return byteCount, err
		}
		if err := r.reopen(); err != nil || byteCount > 0 {
			return byteCount, err
		}
	}
}

func (r *resumingObject) reopen() error {
	object, err := r.open(minio.GetObjectOptions{})
	if err != nil {
		return err
	}
	r.object.Close()
	r.object = object
	// The object's later requests require the ETag that Stat has returned.
	info, err := object.Stat()
	if err == nil && info.ETag != r.etag {
		err = errors.New("the object was replaced while it was read")
	}
	if err != nil {
		return errors.Join(err, object.Close())
	}
	_, err = object.Seek(r.offset, io.SeekStart)
	return err
}

func (r *resumingObject) Seek(offset int64, whence int) (int64, error) {
	position, err := r.object.Seek(offset, whence)
	if err == nil {
		r.offset = position
	}
	return position, err
}

func (r *resumingObject) Close() error { return r.object.Close() }
