package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"
)

// streamIdleTimeoutFactor times Config.PeerTimeout ends a Send or Receive that makes no progress.
// It is generous because a handler may ingest a whole snapshot before it answers.
const streamIdleTimeoutFactor = 40

// Stream is a bidirectional sequence of chunks on its own TCP connection. One goroutine may send
// while another receives.
type Stream struct {
	link          *link
	timeout       time.Duration
	stopWatching  func() bool
	input, output []byte
}

// HandleStream runs serve for each stream. Its result reaches the dialer's Receive: io.EOF for nil.
func (n *Node) HandleStream(method Method, serve func(context.Context, *Stream) error) {
	n.handlers[method].Store(&handler{stream: serve})
}

// OpenStream dials address. The stream fails when ctx ends. The caller must close it.
func (n *Node) OpenStream(ctx context.Context, address string, method Method) (*Stream, error) {
	l, err := n.dial(ctx, address, classStream, method)
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrUnavailable, address, err)
	}
	return n.newStream(ctx, l), nil
}

func (n *Node) newStream(ctx context.Context, l *link) *Stream {
	return &Stream{
		link: l, timeout: streamIdleTimeoutFactor * n.config.getPeerTimeout(),
		stopWatching: context.AfterFunc(ctx, func() { l.socket.Close() }),
	}
}

func (n *Node) serveStream(l *link) {
	s := n.newStream(n.ctx, l)
	defer s.Close()
	err := fmt.Errorf("the node has no stream handler for method %d", l.remote.method)
	if serve := n.getHandler(l.remote.method).stream; serve != nil {
		err = serve(n.ctx, s)
	}
	if err != nil {
		err = s.writeFrame(kindError, encodeError(err))
	} else {
		err = s.CloseSend()
	}
	// Closing with unread input would reset the connection and could discard the outcome.
	if err == nil && l.socket.SetReadDeadline(time.Now().Add(n.config.getPeerTimeout())) == nil {
		_, _ = io.CopyN(io.Discard, l.stream, backpressureBytes)
	}
}

// Send writes one chunk. It blocks under backpressure. After an error, Receive may still return
// the outcome of the handler.
func (s *Stream) Send(chunk []byte) error {
	if len(chunk) > MaxPayloadBytes {
		return ErrPayloadTooLarge
	}
	return s.writeFrame(kindChunk, chunk)
}

// CloseSend makes the other side's Receive return io.EOF after the last chunk.
func (s *Stream) CloseSend() error { return s.writeFrame(kindEnd, nil) }

func (s *Stream) writeFrame(kind frameKind, body []byte) error {
	s.output = append(frameHeader{bodyBytes: len(body), kind: kind}.appendTo(s.output[:0]), body...)
	err := s.link.socket.SetWriteDeadline(time.Now().Add(s.timeout))
	if err == nil {
		_, err = s.link.stream.Write(s.output)
	}
	return wrapStreamError(err)
}

// Receive returns the next chunk, valid until the next call. Only an explicit end gives io.EOF.
func (s *Stream) Receive() ([]byte, error) {
	if err := s.readInput(frameHeaderBytes); err != nil {
		return nil, err
	}
	header, err := decodeFrameHeader(s.input)
	if err != nil {
		return nil, err
	}
	if err := s.readInput(header.bodyBytes); err != nil {
		return nil, err
	}
	switch header.kind {
	case kindChunk:
		return s.input, nil
	case kindEnd:
		return nil, io.EOF
	case kindError:
		return nil, decodeError(s.input)
	default:
		return nil, errors.New("a stream received a frame that is not part of a stream")
	}
}

func (s *Stream) readInput(byteCount int) error {
	s.input = slices.Grow(s.input[:0], byteCount)[:byteCount]
	err := s.link.socket.SetReadDeadline(time.Now().Add(s.timeout))
	if err == nil {
		_, err = io.ReadFull(s.link.stream, s.input)
	}
	return wrapStreamError(err)
}

// wrapStreamError keeps only the text of err, so that a broken connection never matches io.EOF (I13).
func wrapStreamError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %s", ErrConnectionLost, err.Error())
}

// Close releases the connection.
func (s *Stream) Close() {
	s.stopWatching()
	s.link.socket.Close()
}
