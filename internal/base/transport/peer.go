package transport

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"
)

const (
	minRedialDelay = 10 * time.Millisecond
	maxRedialDelay = 500 * time.Millisecond
)

// Peer is a reconnecting connection to one address. Frames are buffered while a dial is in
// progress, and refused with ErrUnavailable during the backoff after a failed one.
type Peer struct {
	node *Node
	peerKey
	conn atomic.Pointer[Conn]

	mutex        sync.Mutex
	redialDelay  time.Duration
	nextDialTime time.Time
	dialError    error
	hasTimedOut  bool
}

// Address returns the address of the peer.
func (p *Peer) Address() string { return p.address }

// GetConn returns the current connection, which may still be dialing, or starts a new one.
func (p *Peer) GetConn() (*Conn, error) {
	if c := p.conn.Load(); c != nil && c.ctx.Err() == nil {
		return c, nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if c := p.conn.Load(); c != nil && c.ctx.Err() == nil {
		return c, nil
	}
	if time.Now().Before(p.nextDialTime) {
		return nil, p.dialError
	}
	c := newConn(p.node, p.class, true)
	if !p.node.startGoroutine(func() { p.connect(c) }) {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, errNodeClosed)
	}
	p.conn.Store(c)
	return c, nil
}

func (p *Peer) connect(c *Conn) {
	l, err := p.node.dial(c.ctx, p.address, p.class, 0)
	err = p.recordDial(err)
	if err != nil {
		c.cancel(err)
		c.failCalls(err)
		return
	}
	c.run(l)
}

// recordDial updates the backoff and returns the error that callers get during it.
func (p *Peer) recordDial(err error) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err == nil {
		p.redialDelay = 0
		return nil
	}
	dialFailures.Inc()
	p.hasTimedOut = errors.Is(err, context.DeadlineExceeded) || errors.Is(err, os.ErrDeadlineExceeded)
	p.redialDelay = min(max(2*p.redialDelay, minRedialDelay), maxRedialDelay)
	p.nextDialTime = time.Now().Add(p.redialDelay/2 + rand.N(p.redialDelay/2))
	// The cause is kept as text, so that a dial timeout does not pass for the caller's own deadline.
	p.dialError = fmt.Errorf("%w: %s: %s", ErrUnavailable, p.address, err.Error())
	if _, isVersionError := errors.AsType[*VersionError](err); isVersionError || errors.Is(err, ErrClusterMismatch) {
		p.dialError = fmt.Errorf("%w: %s: %w", ErrUnavailable, p.address, err)
		p.node.logWarning("refused a connection", p.address, err)
	} else if isCertificateError(err) {
		p.node.logWarning("cannot connect with the certificates of --certs-dir", p.address, err)
	}
	return p.dialError
}

// isCertificateError reports whether this node rejected the peer's certificate, or got a TLS alert for its own.
func isCertificateError(err error) bool {
	_, isUnknown := errors.AsType[x509.UnknownAuthorityError](err)
	_, isInvalid := errors.AsType[x509.CertificateInvalidError](err)
	operation, hasOperation := errors.AsType[*net.OpError](err)
	return isUnknown || isInvalid || hasOperation && operation.Op == "remote error"
}

// Append is Conn.Append on the current connection.
func (p *Peer) Append(method Method, parts ...[]byte) error {
	c, err := p.GetConn()
	if err != nil {
		return err
	}
	return c.Append(method, parts...)
}

// Flush is Conn.Flush on the current connection.
func (p *Peer) Flush() {
	if c := p.conn.Load(); c != nil {
		c.Flush()
	}
}

// Send is Append followed by Flush.
func (p *Peer) Send(method Method, parts ...[]byte) error {
	err := p.Append(method, parts...)
	p.Flush()
	return err
}

// Call sends request and waits for the reply, which the caller owns. After ErrUnavailable or
// ErrBufferFull the request was not sent. After ErrConnectionLost or a context error it may have been.
func (p *Peer) Call(ctx context.Context, method Method, request []byte) ([]byte, error) {
	c, err := p.GetConn()
	if err != nil {
		return nil, cmp.Or(ctx.Err(), err)
	}
	return c.Call(ctx, method, request)
}

// AppendCall is the first half of Call: it buffers request, so that one write can carry many calls.
func (p *Peer) AppendCall(method Method, request []byte) (*PendingCall, error) {
	c, err := p.GetConn()
	if err != nil {
		return nil, err
	}
	return c.appendPendingCall(method, request)
}

// CallProto is Call for Protocol Buffers.
func (p *Peer) CallProto(ctx context.Context, method Method, request, reply proto.Message) error {
	encoded, err := proto.Marshal(request)
	if err != nil {
		return err
	}
	encoded, err = p.Call(ctx, method, encoded)
	if err != nil {
		return err
	}
	return proto.Unmarshal(encoded, reply)
}

// StartCall sends request without waiting. Unless it returns an error, callback runs exactly once,
// on the reader goroutine: it must not block, and reply is valid only until it returns.
func (p *Peer) StartCall(method Method, request []byte, callback func(reply []byte, err error)) error {
	c, err := p.GetConn()
	if err == nil {
		_, err = c.appendCall(method, request, callback)
		c.Flush()
	}
	return err
}
