package dump

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"
	"golang.org/x/sync/errgroup"
)

// batchBytes is the amount of COPY data in one transaction.
const batchBytes = 2 << 20

var errTruncated = errors.New("the dump is truncated: its last line is missing")

type restorer struct {
	input *bufio.Reader
	// connections holds the idle connections.
	connections chan *pgconn.PgConn
	rowCount    atomic.Int64
}

// Restore creates and fills the tables of a dump over connectionCount connections, and returns the number
// of rows. It fails if a table exists. It is not atomic: after a failure, drop the tables and start again.
func Restore(ctx context.Context, dsn string, source io.Reader, connectionCount int) (rowCount int64, err error) {
	if connectionCount < 1 {
		return 0, fmt.Errorf("the number of connections is %d, but must be at least 1", connectionCount)
	}
	r := &restorer{input: bufio.NewReaderSize(source, bufferBytes), connections: make(chan *pgconn.PgConn, connectionCount)}
	if header, _ := r.input.Peek(len(headerLine)); string(header) != headerLine {
		return 0, fmt.Errorf("the input does not start with %q", strings.TrimSpace(headerLine))
	}
	for range connectionCount {
		connection, err := pgconn.Connect(ctx, dsn)
		if err != nil {
			return 0, err
		}
		defer connection.Close(ctx)
		r.connections <- connection
	}
	err = r.runStatements(ctx)
	return r.rowCount.Load(), err
}

func (r *restorer) runStatements(ctx context.Context) error {
	for statement := ""; ; {
		line, err := r.input.ReadString('\n')
		if err != nil {
			return convertReadError(err)
		}
		var expectedRowCount int64
		if _, err := fmt.Sscanf(line, trailerFormat, &expectedRowCount); err == nil && strings.TrimSpace(statement) == "" {
			if expectedRowCount != r.rowCount.Load() {
				return fmt.Errorf("the dump declares %d rows, but holds %d", expectedRowCount, r.rowCount.Load())
			}
			return nil
		}
		if line == headerLine && statement == "" {
			continue
		}
		if statement += line; !strings.HasSuffix(line, ";\n") {
			continue
		}
		// The scanner fails while the semicolon is inside a quoted name or string.
		if _, err := pg.Scan(statement); err != nil {
			continue
		}
		if err := r.runStatement(ctx, statement); err != nil {
			return fmt.Errorf("%s: %w", strings.TrimSpace(statement), err)
		}
		statement = ""
	}
}

func convertReadError(err error) error {
	if errors.Is(err, io.EOF) {
		return errTruncated
	}
	return err
}

func (r *restorer) runStatement(ctx context.Context, statement string) error {
	if !strings.HasSuffix(statement, copySuffix) {
		connection := <-r.connections
		defer func() { r.connections <- connection }()
		return connection.Exec(ctx, statement).Close()
	}
	group, ctx := errgroup.WithContext(ctx)
	var err error
	for isEnd := false; !isEnd && ctx.Err() == nil; {
		var batch []byte
		if batch, isEnd, err = r.readBatch(); err != nil {
			break
		}
		connection := <-r.connections
		group.Go(func() error {
			defer func() { r.connections <- connection }()
			tag, err := connection.CopyFrom(ctx, bytes.NewReader(batch), statement)
			r.rowCount.Add(tag.RowsAffected())
			return err
		})
	}
	if err == nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return cmp.Or(group.Wait(), err)
}

// readBatch returns whole lines of COPY data. isEnd reports that they are the table's last.
func (r *restorer) readBatch() (batch []byte, isEnd bool, err error) {
	for len(batch) < batchBytes {
		line, err := r.input.ReadBytes('\n')
		if err != nil {
			return nil, false, convertReadError(err)
		}
		if string(line) == endOfDataLine {
			return batch, true, nil
		}
		batch = append(batch, line...)
	}
	return batch, false, nil
}
