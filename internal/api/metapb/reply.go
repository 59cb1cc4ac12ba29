package metapb

import (
	"errors"

	"google.golang.org/protobuf/proto"
)

// The first byte of every reply, and of the result of every logged command.
const (
	// ReplyOK precedes the reply message.
	ReplyOK byte = iota
	replyRetry
	replyUnknown
	replyRefused
	replyTooLarge
)

var (
	// ErrRetry means that the request had no effect, and that another member may serve it.
	ErrRetry = errors.New("the meta member cannot serve the request")
	// ErrUnknown means that the request may still take effect.
	ErrUnknown = errors.New("the meta member lost its leadership during the request")
	// ErrViewTooLarge answers MethodSnapshot if the view must be read with MethodStreamView.
	ErrViewTooLarge = errors.New("the view exceeds the frame size limit")
)

// RefusedError is a final refusal of a request.
type RefusedError struct{ Message string }

func (e *RefusedError) Error() string { return e.Message }

// EncodeReply returns the reply that carries message, or err if that is not nil.
func EncodeReply(message proto.Message, err error) []byte {
	if err == nil {
		var reply []byte
		if reply, err = (proto.MarshalOptions{}).MarshalAppend([]byte{ReplyOK}, message); err == nil {
			return reply
		}
	}
	switch {
	case errors.Is(err, ErrRetry):
		return []byte{replyRetry}
	case errors.Is(err, ErrUnknown):
		return []byte{replyUnknown}
	case errors.Is(err, ErrViewTooLarge):
		return []byte{replyTooLarge}
	default:
		return append([]byte{replyRefused}, err.Error()...)
	}
}

// DecodeReply is OpenReply, and decodes the payload into message unless that is nil.
func DecodeReply(reply []byte, message proto.Message) error {
	payload, err := OpenReply(reply)
	if err != nil || message == nil {
		return err
	}
	return proto.Unmarshal(payload, message)
}

// OpenReply returns the payload of reply, or ErrRetry, ErrUnknown, ErrViewTooLarge or a *RefusedError.
func OpenReply(reply []byte) ([]byte, error) {
	if len(reply) == 0 {
		return nil, ErrUnknown
	}
	switch reply[0] {
	case ReplyOK:
		return reply[1:], nil
	case replyRetry:
		return nil, ErrRetry
	case replyTooLarge:
		return nil, ErrViewTooLarge
	case replyRefused:
		return nil, &RefusedError{Message: string(reply[1:])}
	default:
		return nil, ErrUnknown
	}
}
