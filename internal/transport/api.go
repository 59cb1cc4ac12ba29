package transport

import (
	"context"
	"crypto/tls"

	"google.golang.org/protobuf/proto"
)

// Node is the network endpoint of a process.
type Node struct{}

// NewNode returns a node that can dial. A server then calls Listen, registers handlers and calls Serve.
func NewNode(config Config) (*Node, error) { panic("unimplemented") }

// Listen binds Config.ListenAddress. Connections wait in the backlog until Serve.
func (n *Node) Listen() error { panic("unimplemented") }

// Serve starts accepting connections in the background.
func (n *Node) Serve() { panic("unimplemented") }

// Address returns the advertised address. It is valid after Listen, also for port 0.
func (n *Node) Address() string { panic("unimplemented") }

// Config returns the settings of the node.
func (n *Node) Config() Config { panic("unimplemented") }

// Close closes every connection, cancels the contexts of running handlers and waits for them.
func (n *Node) Close() { panic("unimplemented") }

// SetClusterID sets the ID for handshakes and closes connections to nodes of other clusters.
func (n *Node) SetClusterID(id ClusterID) { panic("unimplemented") }

// ClusterID returns the ID given to SetClusterID, or zero.
func (n *Node) ClusterID() ClusterID { panic("unimplemented") }

// GetPeer returns the shared connection of class to address. It is dialed on first use.
func (n *Node) GetPeer(address string, class Class) *Peer { panic("unimplemented") }

// HandleCall runs handler in a goroutine per call. The handler owns request. Its context ends when
// the caller gives up or disconnects.
func (n *Node) HandleCall(method Method, handler func(ctx context.Context, request []byte) ([]byte, error)) {
	panic("unimplemented")
}

// HandleProto is HandleCall for Protocol Buffers. Type arguments are inferred from handler.
func HandleProto[Request interface{}, RequestPointer interface {
	*Request
	proto.Message
}, Reply proto.Message](n *Node, method Method, handler func(context.Context, RequestPointer) (Reply, error)) {
	panic("unimplemented")
}

// HandleAsyncCall runs handler on the reader goroutine, so it must not block, and request is valid
// only until it returns. It answers exactly once through responder, then or later, from any goroutine.
func (n *Node) HandleAsyncCall(method Method, handler func(request []byte, responder Responder)) {
	panic("unimplemented")
}

// Responder answers one call. It never blocks.
type Responder struct{}

// Reply sends a copy of payload as the reply.
func (r Responder) Reply(payload []byte) { panic("unimplemented") }

// Fail sends err as the outcome.
func (r Responder) Fail(err error) { panic("unimplemented") }

// MessageHandler receives the messages of one method on one connection, on its reader goroutine.
type MessageHandler interface {
	// HandleMessage receives one message. payload stays valid until EndBurst returns.
	// An error closes the connection.
	HandleMessage(payload []byte) error
	// EndBurst follows the last message of each socket read. The connection is flushed afterwards.
	EndBurst()
	// Close is called once after the connection has closed.
	Close()
}

// HandleMessages registers newHandler, which is called on the first message of method on each connection.
func (n *Node) HandleMessages(method Method, newHandler func(*Conn) MessageHandler) {
	panic("unimplemented")
}

// HandleStream runs handler for each stream. Its result reaches the dialer's Receive: io.EOF for nil.
func (n *Node) HandleStream(method Method, handler func(context.Context, *Stream) error) {
	panic("unimplemented")
}

// Conn is one TCP connection. Its methods are safe for concurrent use and never block.
type Conn struct{}

// Append copies a message, the concatenation of parts, into the write buffer. Flush sends it.
func (c *Conn) Append(method Method, parts ...[]byte) error { panic("unimplemented") }

// Flush writes the buffer with one non-blocking system call on the calling goroutine.
func (c *Conn) Flush() { panic("unimplemented") }

// Send is Append followed by Flush.
func (c *Conn) Send(method Method, parts ...[]byte) error { panic("unimplemented") }

// Class returns the traffic class that the dialer chose.
func (c *Conn) Class() Class { panic("unimplemented") }

// Context returns a context that ends when the connection closes.
func (c *Conn) Context() context.Context { panic("unimplemented") }

// Close closes the connection and drops its buffer.
func (c *Conn) Close() { panic("unimplemented") }

// Peer is a reconnecting connection to one address. Frames are buffered while a dial is in
// progress, and refused with ErrUnavailable during the backoff after a failed one.
type Peer struct{}

// Address returns the address of the peer.
func (p *Peer) Address() string { panic("unimplemented") }

// Append is Conn.Append on the current connection.
func (p *Peer) Append(method Method, parts ...[]byte) error { panic("unimplemented") }

// Flush is Conn.Flush on the current connection.
func (p *Peer) Flush() { panic("unimplemented") }

// Send is Append followed by Flush.
func (p *Peer) Send(method Method, parts ...[]byte) error { panic("unimplemented") }

// Call sends request and waits for the reply, which the caller owns. After ErrUnavailable or
// ErrBufferFull the request was not sent. After ErrConnectionLost or a context error it may have been.
func (p *Peer) Call(ctx context.Context, method Method, request []byte) ([]byte, error) {
	panic("unimplemented")
}

// CallProto is Call for Protocol Buffers.
func (p *Peer) CallProto(ctx context.Context, method Method, request, reply proto.Message) error {
	panic("unimplemented")
}

// StartCall sends request without waiting. Unless it returns an error, callback runs exactly once,
// on the reader goroutine: it must not block, and reply is valid only until it returns.
func (p *Peer) StartCall(method Method, request []byte, callback func(reply []byte, err error)) error {
	panic("unimplemented")
}

// Stream is a bidirectional sequence of chunks on its own TCP connection.
type Stream struct{}

// OpenStream dials address. The stream fails when ctx ends. The caller must close it.
func (n *Node) OpenStream(ctx context.Context, address string, method Method) (*Stream, error) {
	panic("unimplemented")
}

// Send writes one chunk. It blocks under backpressure.
func (s *Stream) Send(chunk []byte) error { panic("unimplemented") }

// CloseSend makes the handler's Receive return io.EOF after the last chunk.
func (s *Stream) CloseSend() error { panic("unimplemented") }

// Receive returns the next chunk, valid until the next call. Only an explicit end gives io.EOF.
func (s *Stream) Receive() ([]byte, error) { panic("unimplemented") }

// Close releases the connection.
func (s *Stream) Close() { panic("unimplemented") }

// LoadServerTLSConfig returns the TLS settings for SQL clients, which authenticate by password,
// or nil without CertsDirectory.
func (c *Config) LoadServerTLSConfig() (*tls.Config, error) { panic("unimplemented") }

// LoadMutualTLSConfig returns TLS settings, for a server or a client, that require a certificate of
// the cluster's authority from the other side, or nil without CertsDirectory.
func (c *Config) LoadMutualTLSConfig() (*tls.Config, error) { panic("unimplemented") }
