package dump

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"
	"golang.org/x/sync/errgroup"
)

const (
	// batchBytes is the amount of COPY data in one transaction.
	batchBytes = 2 << 20
	// maxBatchAttempts bounds the attempts at a batch that a range move or a failover aborts.
	maxBatchAttempts = 5
	cleanupTimeout   = time.Minute
	setSearchPath    = "SET search_path = public"
)

var errTruncated = errors.New("the dump is truncated: its last line is missing")

type restorer struct {
	input *bufio.Reader
	// connections holds the idle connections.
	connections chan *pgconn.PgConn
	rowCount    atomic.Int64
	// existingRelations has the schema and name of each relation that precedes the restore.
	existingRelations map[[2]string]bool
	// dropStatements undo the statements that have created something, last first.
	dropStatements []string
	// settingStatements run last and in one transaction, so that a failed restore changes no setting.
	settingStatements []string
}

// Restore creates and fills the tables of a dump over connectionCount connections, and returns the number
// of rows. It fails if a table exists. After any failure it drops what it has created, except roles and schemas.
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
		if err := connection.Exec(ctx, setSearchPath).Close(); err != nil {
			return 0, err
		}
		r.connections <- connection
	}
	if err := r.listExistingRelations(ctx); err != nil {
		return 0, err
	}
	if err := r.runStatements(ctx); err != nil {
		return 0, errors.Join(err, r.dropCreatedTables(ctx, dsn))
	}
	return r.rowCount.Load(), nil
}

// dropCreatedTables uses its own connection and timeout, since the failure may have ended the others.
func (r *restorer) dropCreatedTables(ctx context.Context, dsn string) error {
	if len(r.dropStatements) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	statement := setSearchPath + "; " + strings.Join(r.dropStatements, "; ")
	connection, err := pgconn.Connect(ctx, dsn)
	if err == nil {
		defer connection.Close(ctx)
		err = connection.Exec(ctx, statement).Close()
	}
	if err != nil {
		return fmt.Errorf("the incomplete tables remain, so run `%s` before the next attempt: %w", statement, err)
	}
	return nil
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
			return r.applySettings(ctx)
		}
		if (line == headerLine || line == settingsStartLine || line == settingsEndLine) && statement == "" {
			continue
		}
		statement += line
		if !strings.HasSuffix(line, ";\n") {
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

func (r *restorer) applySettings(ctx context.Context) error {
	if len(r.settingStatements) == 0 {
		return nil
	}
	connection := <-r.connections
	defer func() { r.connections <- connection }()
	results, err := connection.Exec(ctx, settingsCondition).ReadAll()
	if err != nil || string(results[0].Rows[0][0]) != "t" {
		return err
	}
	return connection.Exec(ctx, strings.Join(r.settingStatements, "")).Close()
}

func convertReadError(err error) error {
	if errors.Is(err, io.EOF) {
		return errTruncated
	}
	return err
}

func (r *restorer) runStatement(ctx context.Context, statement string) error {
	if strings.HasSuffix(statement, copySuffix) {
		return r.copyRows(ctx, statement)
	}
	tree, err := pg.Parse(statement)
	if err != nil {
		return err
	}
	if len(tree.Stmts) == 1 && tree.Stmts[0].Stmt.GetAlterDatabaseSetStmt() != nil {
		r.settingStatements = append(r.settingStatements, statement)
		return nil
	}
	for _, parsed := range tree.Stmts {
		if err := r.checkSequenceNames(parsed.Stmt.GetCreateStmt()); err != nil {
			return err
		}
	}
	connection := <-r.connections
	defer func() { r.connections <- connection }()
	err = connection.Exec(ctx, statement).Close()
	for _, parsed := range tree.Stmts {
		// An existing role keeps its password and attributes.
		if cause, isSQLError := errors.AsType[*pgconn.PgError](err); isSQLError && cause.Code == pgerrcode.DuplicateObject && parsed.Stmt.GetCreateRoleStmt() != nil {
			return nil
		}
		if kind, name := getCreatedObject(parsed.Stmt); kind != "" && err == nil {
			name = slices.DeleteFunc(name, func(part string) bool { return part == "" })
			r.dropStatements = slices.Insert(r.dropStatements, 0, "DROP "+kind+" IF EXISTS "+name.Sanitize()+" CASCADE")
		}
	}
	return err
}

// getCreatedObject returns an empty kind unless node certainly creates a table, view, sequence or type.
func getCreatedObject(node *pg.Node) (kind string, name pgx.Identifier) {
	var relation *pg.RangeVar
	switch {
	case node.GetCreateStmt() != nil && !node.GetCreateStmt().IfNotExists:
		kind, relation = "TABLE", node.GetCreateStmt().Relation
	case node.GetViewStmt() != nil && !node.GetViewStmt().Replace:
		kind, relation = "VIEW", node.GetViewStmt().View
	case node.GetCreateSeqStmt() != nil && !node.GetCreateSeqStmt().IfNotExists:
		kind, relation = "SEQUENCE", node.GetCreateSeqStmt().Sequence
	case node.GetCreateEnumStmt() != nil:
		for _, part := range node.GetCreateEnumStmt().TypeName {
			name = append(name, part.GetString_().GetSval())
		}
		return "TYPE", name
	}
	return kind, pgx.Identifier{relation.GetSchemaname(), relation.GetRelname()}
}

// copyRows loads the data that follows statement, in parallel batches.
func (r *restorer) copyRows(ctx context.Context, statement string) error {
	group, ctx := errgroup.WithContext(ctx)
	var err error
	for isEnd := false; !isEnd && ctx.Err() == nil; {
		var batch []byte
		batch, isEnd, err = r.readBatch()
		if err != nil {
			break
		}
		connection := <-r.connections
		group.Go(func() error {
			defer func() { r.connections <- connection }()
			return r.copyBatch(ctx, connection, statement, batch)
		})
	}
	if err == nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return cmp.Or(group.Wait(), err)
}

func (r *restorer) copyBatch(ctx context.Context, connection *pgconn.PgConn, statement string, batch []byte) error {
	for attemptCount := 1; ; attemptCount++ {
		tag, err := connection.CopyFrom(ctx, bytes.NewReader(batch), statement)
		cause, isSQLError := errors.AsType[*pgconn.PgError](err)
		if !isSQLError || cause.Code != pgerrcode.SerializationFailure || attemptCount == maxBatchAttempts {
			r.rowCount.Add(tag.RowsAffected())
			return err
		}
	}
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
