package objectstore

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"

	"ordex.invalid/ordex.git/internal/base/wait"
)

const (
	// stallTimeout ends a connection that transfers nothing. It equals the client's timeout for a response header.
	stallTimeout = time.Minute
	// retryTimeout bounds the time for which a request is repeated after transient errors.
	retryTimeout = 3 * stallTimeout
)

// corruptedUploadCodes are S3's errors for a request body that was changed or interrupted in transit.
var corruptedUploadCodes = []string{"BadDigest", "XAmzContentSHA256Mismatch", "IncompleteBody", "RequestTimeout"}

// conflictCodes are S3's errors, with status 409, for a write that overlapped with another of the same key.
var conflictCodes = []string{"ConditionalRequestConflict", "OperationAborted"}

// transport holds the connections to the endpoint, and repeats failed requests.
type transport struct {
	connections  *http.Transport
	retryTimeout time.Duration
	// hasResponse distinguishes an outage from a wrong address or certificate, which is reported without a delay.
	hasResponse atomic.Bool
}

func newTransport(stallTimeout, retryTimeout time.Duration) (*transport, error) {
	connections, err := minio.DefaultTransport(true)
	if err != nil {
		return nil, err
	}
	dial := connections.DialContext
	connections.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return timedConnection{connection, stallTimeout}, nil
	}
	return &transport{connections: connections, retryTimeout: retryTimeout}, nil
}

func (t *transport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.connections.RoundTrip(request)
	if err == nil {
		t.hasResponse.Store(true)
	}
	return response, err
}

func (t *transport) isTransient(err error) bool {
	response, isResponse := errors.AsType[minio.ErrorResponse](err)
	if !isResponse {
		return t.hasResponse.Load() && !errors.Is(err, errReplaced) && !errors.Is(err, errRangeIgnored)
	}
	return response.StatusCode >= http.StatusInternalServerError && response.StatusCode != http.StatusNotImplemented ||
		response.StatusCode == http.StatusTooManyRequests || response.StatusCode == http.StatusRequestTimeout ||
		slices.Contains(corruptedUploadCodes, response.Code) || slices.Contains(conflictCodes, response.Code)
}

// retryRequest repeats sendRequest after transient errors. The client's own retries end after about a second.
func (t *transport) retryRequest(ctx context.Context, sendRequest func() error) error {
	deadline, delays := time.Now().Add(t.retryTimeout), wait.NewBackoff(20*time.Millisecond, 4*time.Second)
	for {
		err := sendRequest()
		if err == nil || !t.isTransient(err) || time.Now().After(deadline) {
			return err
		}
		if err := delays.Sleep(ctx); err != nil {
			return err
		}
	}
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
