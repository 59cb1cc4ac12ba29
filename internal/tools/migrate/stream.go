package migrate

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"os"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sync/errgroup"
)

const (
	statusInterval     = time.Second
	messageQueueLength = 64
)

// followSource applies the transactions before stopPosition. One goroutine receives messages, one merges them into a
// batch, and one applies the previous batch, so batches grow with the lag.
func (s *session) followSource(ctx context.Context, stopPosition pglogrepl.LSN) error {
	err := s.runStream(ctx, stopPosition)
	if err == nil || ctx.Err() != nil {
		return err
	}
	// A cutover ends the stream.
	previousPhase := s.state.phase
	if cmp.Or(executeStatement(ctx, s.target, "ROLLBACK"), s.loadState(ctx, "")) == nil && s.state.phase != previousPhase {
		return errStateChanged
	}
	return err
}

func (s *session) runStream(ctx context.Context, stopPosition pglogrepl.LSN) error {
	if err := s.releaseSlot(ctx); err != nil {
		return err
	}
	confirmedPosition, err := s.checkSlot(ctx)
	if err != nil {
		return err
	}
	connection, err := s.connectForReplication(ctx)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	err = pglogrepl.StartReplication(ctx, connection, s.state.name, confirmedPosition,
		pglogrepl.StartReplicationOptions{PluginArgs: []string{"proto_version '1'", "publication_names '" + s.state.name + "'"}})
	if err != nil {
		return err
	}
	if stopPosition == math.MaxUint64 {
		s.reportProgress("Following the source from %s", s.state.appliedPosition)
	}
	messages, batches := make(chan []byte, messageQueueLength), make(chan *batch)
	progress := &streamProgress{}
	progress.position.Store(uint64(confirmedPosition))
	d := newDecoder(*s, confirmedPosition, stopPosition, batches, progress)
	group, groupContext := errgroup.WithContext(ctx)
	// Canceling a statement would close its connection, so statements get ctx.
	group.Go(func() error { return receiveMessages(groupContext, connection, messages, progress) })
	group.Go(func() error {
		defer close(batches)
		return d.decodeMessages(ctx, groupContext.Done(), messages)
	})
	group.Go(func() error { return s.applyBatches(ctx, batches, stopPosition, progress) })
	if err := group.Wait(); !errors.Is(err, errStopPositionReached) {
		return err
	}
	return nil
}

// streamProgress describes what the target has committed.
type streamProgress struct {
	position atomic.Uint64
	// lag is the age of the first transaction of the last batch with changes.
	changeCount, lag atomic.Int64
}

// receiveMessages also confirms the applied position to the source.
func receiveMessages(ctx context.Context, connection *pgconn.PgConn, messages chan<- []byte, progress *streamProgress) error {
	for statusTime := time.Now(); ctx.Err() == nil; {
		if now := time.Now(); !now.Before(statusTime) {
			statusTime = now.Add(statusInterval)
			status := pglogrepl.StandbyStatusUpdate{WALWritePosition: pglogrepl.LSN(progress.position.Load()), ReplyRequested: true}
			if err := cmp.Or(connection.Conn().SetReadDeadline(statusTime), pglogrepl.SendStandbyStatusUpdate(ctx, connection, status)); err != nil {
				return err
			}
		}
		// Watching ctx would cost more than decoding the message.
		message, err := connection.ReceiveMessage(context.Background())
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		switch message := message.(type) {
		case *pgproto3.ErrorResponse:
			return pgconn.ErrorResponseToPgError(message)
		case *pgproto3.CopyDone, *pgproto3.CommandComplete:
			return io.ErrUnexpectedEOF
		case *pgproto3.CopyData:
			select {
			case messages <- bytes.Clone(message.Data):
			case <-ctx.Done():
			}
		}
	}
	return context.Cause(ctx)
}
