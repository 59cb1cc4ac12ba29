package transport

import "errors"

// Method identifies a call, message or stream handler. Each service declares its own constants.
type Method uint8

// Class selects one of the separate connections to a node.
type Class uint8

// The traffic classes.
const (
	ClassRead Class = iota
	ClassControl
	ClassRaft
	ClassBulk
	classCount
)

// ClusterID identifies a cluster. Zero means not yet known, and matches every cluster.
type ClusterID uint64

// MaxPayloadBytes is the size limit of a request, reply, message or stream chunk.
const MaxPayloadBytes = 64 << 20

var (
	// ErrUnavailable means that the peer is unreachable and the payload was not sent.
	ErrUnavailable = errors.New("peer is unavailable")
	// ErrBufferFull means that the write buffer is at its limit and the payload was not sent.
	ErrBufferFull = errors.New("write buffer is full")
	// ErrPayloadTooLarge means that the payload exceeds MaxPayloadBytes and was not sent.
	ErrPayloadTooLarge = errors.New("payload exceeds the frame size limit")
	// ErrConnectionLost means that the peer may or may not have received the call.
	ErrConnectionLost = errors.New("connection lost")
)

// RemoteError is an error that a handler returned. A *sqlerror.Error crosses the network as such.
type RemoteError struct{ Message string }

func (e *RemoteError) Error() string { return e.Message }
