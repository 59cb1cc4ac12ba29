package pgwire

import (
	"bytes"
	"io"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
)

func listCopyFormats(format types.Format, columnCount int) []uint16 {
	return slices.Repeat([]uint16{uint16(format)}, columnCount)
}

func (c *connection) BeginCopyIn(format types.Format, columnCount int) (io.Reader, error) {
	c.output.writeEncoded(&pgproto3.CopyInResponse{
		OverallFormat: byte(format), ColumnFormatCodes: listCopyFormats(format, columnCount),
	})
	return &copyReader{input: &c.input}, c.output.flush()
}

func (c *connection) BeginCopyOut(format types.Format, columnCount int) {
	c.outputLimitBytes = c.session.GetOutputLimitBytes()
	c.output.writeEncoded(&pgproto3.CopyOutResponse{
		OverallFormat: byte(format), ColumnFormatCodes: listCopyFormats(format, columnCount),
	})
}

func (c *connection) SendCopyData(data []byte) (isFull bool) {
	c.output.writeMessage(messageCopyData, data...)
	return len(c.output.buffer) >= c.outputLimitBytes
}

func (c *connection) EndCopyOut() { c.output.writeMessage(messageCopyDone) }

// copyReader joins the bodies of CopyData messages. Only CopyDone gives io.EOF, so a connection
// that breaks never looks like the end of the data.
type copyReader struct {
	input *input
	// isInData reports that the current message is a CopyData.
	isInData bool
	// err ended the data.
	err error
}

func (r *copyReader) Read(destination []byte) (int, error) {
	for r.err == nil && (!r.isInData || r.input.unreadBytes == 0) {
		r.err = r.advance()
	}
	if r.err != nil {
		return 0, r.err
	}
	return r.input.Read(destination)
}

func (r *copyReader) advance() error {
	messageType, err := r.input.readHeader()
	if err != nil {
		return err
	}
	r.isInData = messageType == messageCopyData
	switch messageType {
	case messageCopyData, messageFlush, messageSync:
		// Clients that do not know that a statement is a COPY send a Sync after its Execute.
		return nil
	case messageCopyDone:
		return io.EOF
	case messageCopyFail:
		reason, err := r.input.readBody(inputBufferBytes)
		if err != nil {
			return err
		}
		return sqlerror.Newf(pgerrcode.QueryCanceled, "COPY from stdin failed: %s", bytes.TrimSuffix(reason, []byte{0}))
	}
	return &fatalError{sqlerror.Newf(pgerrcode.ProtocolViolation, "unexpected message type 0x%02X during COPY from stdin", messageType)}
}
