package publisher

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/data/types/datetime"
	"ordex.invalid/ordex.git/internal/gateway/changelog"
)

const (
	// An interval starts at least minIntervalDelay after the previous one, and groupDelay more for each group that was asked.
	minIntervalDelay = 25 * time.Millisecond
	groupDelay       = 200 * time.Microsecond
	maxIntervalDelay = 500 * time.Millisecond
	// clientPollInterval is the longest time for which a message of the client stays unread while the stream is busy.
	clientPollInterval = 20 * time.Millisecond
	// confirmationRequestInterval is far below the time after which meta takes an unconfirmed publication for a stall.
	confirmationRequestInterval = 10 * time.Second

	// The types of the CopyData messages of a stream.
	messageData, messageKeepalive            = 'w', 'k'
	messageStatus, messageHotStandbyFeedback = 'r', 'h'
	// A status has the written, flushed and applied positions, the time, and whether the client asks for a reply.
	statusBytes, flushedLSNOffset = 34, 9
)

// ErrClientTimeout ends the connection of a client that has been silent for wal_sender_timeout.
var ErrClientTimeout = sqlerror.New(pgerrcode.ConnectionFailure, "terminating connection due to replication timeout")

// Connection is a client connection in the mode CopyBoth.
type Connection interface {
	BeginCopyBoth()
	SendCopyData(data []byte) (isFull bool)
	// FlushWithin reports whether the socket has taken all output within timeout.
	FlushWithin(timeout time.Duration) (isSent bool, err error)
	// PollCopyData returns the next message without blocking, or nil. It returns io.EOF after CopyDone.
	PollCopyData() ([]byte, error)
	// EndCopyBoth sends CopyDone if isComplete is set.
	EndCopyBoth(isComplete bool)
}

// stream is the messageSink of START_REPLICATION.
type stream struct {
	connection Connection
	decoder    *decoder
	// timeout is wal_sender_timeout, or 0.
	timeout                       time.Duration
	lastPollTime, lastMessageTime time.Time
	isReplyRequested              bool
	// confirmationRequestTime is that of the last request to confirm a publication, or of the last poll at which none was awaited.
	confirmationRequestTime time.Time
	// The client has confirmed the commits up to confirmedTimestamp. The cursor follows that up to the start of the current interval, whose read needs it.
	confirmedTimestamp, intervalStart uint64
	// reportedPosition is that of the last keepalive.
	reportedPosition uint64
	buffer           []byte
}

// StreamChanges runs START_REPLICATION until the client ends it.
func (s *Slots) StreamChanges(ctx context.Context, command Command, connection Connection, timeout time.Duration) (err error) {
	t := &stream{connection: connection, timeout: timeout}
	if t.decoder, err = s.openDecoder(ctx, command.SlotName, command.StartLSN, command.Options, t); err != nil {
		return err
	}
	defer t.decoder.close()
	connection.BeginCopyBoth()
	for t.lastMessageTime = time.Now(); err == nil; {
		err = t.sendInterval()
	}
	t.decoder.slot.raiseCursor(t.confirmedTimestamp)
	isComplete := errors.Is(err, errCopyDone)
	if connection.EndCopyBoth(isComplete); isComplete {
		return nil
	}
	return err
}

var errCopyDone = errors.New("the client has ended the stream")

func (t *stream) sendInterval() error {
	d, startTime := t.decoder, time.Now()
	t.intervalStart = d.position
	if err := d.decodeInterval(); err != nil {
		return err
	}
	t.intervalStart = d.position
	for _, publication := range d.interval.Publications {
		if !publication.IsIndexBuild && d.slot.cursor.Load() >= d.awaitedTimestamp {
			d.awaitedTimestamp = publication.Timestamp
		}
	}
	if d.position != t.reportedPosition {
		t.sendKeepalive(false)
	}
	if err := t.flushOutput(); err != nil {
		return err
	}
	delay := min(minIntervalDelay+groupDelay*time.Duration(len(d.interval.GroupIds)), maxIntervalDelay)
	return cmp.Or(wait.Sleep(d.ctx, delay-time.Since(startTime)), t.readClientMessages())
}

func (t *stream) sendMessage(c commit, lsn uint64, message []byte) error {
	switch message[0] {
	case messageRelation, messageType:
		lsn = 0
	case messageCommit:
		t.decoder.position = c.timestamp
	}
	t.buffer = append(appendUint64s(append(t.buffer[:0], messageData), lsn, lsn, uint64(datetime.ConvertFromTime(time.Now()))), message...)
	if isFull := t.connection.SendCopyData(t.buffer); !isFull {
		return nil
	}
	if cap(t.buffer) > retainedBytes {
		t.buffer = nil
	}
	return t.flushOutput()
}

func (t *stream) sendKeepalive(requestsReply bool) {
	flag := byte(0)
	if requestsReply {
		flag = 1
	}
	t.reportedPosition = t.decoder.position
	t.connection.SendCopyData(append(appendUint64s([]byte{messageKeepalive}, changelog.ConvertToLSN(t.reportedPosition), uint64(datetime.ConvertFromTime(time.Now()))), flag))
}

// flushOutput keeps reading from a client that takes no output, since that may still be alive.
func (t *stream) flushOutput() error {
	for {
		isSent, err := t.connection.FlushWithin(10 * clientPollInterval)
		if err != nil {
			// The client may have confirmed more before it disconnected.
			_ = t.readClientMessages()
			return err
		}
		if err := cmp.Or(context.Cause(t.decoder.ctx), t.pollClient()); isSent || err != nil {
			return err
		}
	}
}

func (t *stream) pollClient() error {
	if time.Since(t.lastPollTime) < clientPollInterval {
		return nil
	}
	return t.readClientMessages()
}

func (t *stream) readClientMessages() error {
	t.lastPollTime = time.Now()
	needsKeepalive := false
	for {
		message, err := t.connection.PollCopyData()
		switch {
		case errors.Is(err, io.EOF):
			return errCopyDone
		case err != nil:
			return err
		case message == nil:
			t.decoder.slot.raiseCursor(min(t.confirmedTimestamp, t.intervalStart))
			return cmp.Or(t.requestConfirmation(), t.checkTimeout(needsKeepalive))
		case len(message) >= statusBytes && message[0] == messageStatus:
			flushedTimestamp := changelog.ConvertToTimestamp(binary.BigEndian.Uint64(message[flushedLSNOffset:]))
			t.confirmedTimestamp = max(t.confirmedTimestamp, min(flushedTimestamp, t.decoder.position))
			needsKeepalive = needsKeepalive || message[statusBytes-1] != 0
		case len(message) == 0 || message[0] != messageHotStandbyFeedback:
			return sqlerror.New(pgerrcode.ProtocolViolation, "unexpected message from the replication client")
		}
		t.lastMessageTime, t.isReplyRequested = t.lastPollTime, false
	}
}

// requestConfirmation asks for a status while a sent publication is unconfirmed. PostgreSQL sends none by itself while it has more to apply.
func (t *stream) requestConfirmation() error {
	if t.confirmedTimestamp >= t.decoder.awaitedTimestamp {
		t.confirmationRequestTime = t.lastPollTime
	}
	if t.lastPollTime.Sub(t.confirmationRequestTime) < confirmationRequestInterval {
		return nil
	}
	t.confirmationRequestTime = t.lastPollTime
	t.sendKeepalive(true)
	_, err := t.connection.FlushWithin(0)
	return err
}

// checkTimeout asks a silent client for a reply after half of the timeout, as PostgreSQL does.
func (t *stream) checkTimeout(needsKeepalive bool) error {
	switch idleTime := t.lastPollTime.Sub(t.lastMessageTime); {
	case t.timeout > 0 && idleTime > t.timeout && t.isReplyRequested:
		return ErrClientTimeout
	case t.timeout > 0 && idleTime > t.timeout/2 && !t.isReplyRequested:
		// The client gets the other half even if the gateway itself was delayed.
		t.isReplyRequested, t.lastMessageTime = true, t.lastPollTime.Add(-t.timeout/2)
	case !needsKeepalive:
		return nil
	}
	t.sendKeepalive(t.isReplyRequested)
	_, err := t.connection.FlushWithin(0)
	return err
}
