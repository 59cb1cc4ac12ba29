package dump

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"
	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/copyformat"
	"ordex.invalid/ordex.git/internal/tools/sqlclient"
)

const (
	// batchBytes is the amount of COPY data in one transaction.
	batchBytes = 2 << 20
	// maxBatchAttempts bounds the attempts at a batch that a range move, a failover or the memory of the other batches aborts.
	maxBatchAttempts = 5
	setSearchPath    = "SET search_path = public"
)

var errTruncated = errors.New("the dump is truncated: its last line is missing")

type restorer struct {
	input *bufio.Reader
	// connections holds the idle connections.
	connections chan *pgconn.PgConn
	rowCount    atomic.Int64
	// batchMutex is shared by the running batches, and exclusive for one that has exhausted the gateway's memory.
	batchMutex sync.RWMutex
	// existing has the objects that precede the restore, and existingStatements the statements that describe them.
	existing           map[objectName]bool
	existingStatements map[string]bool
	hasPublicSchema    bool
	// defaultGrantees has the quoted names of the roles in the default privileges of the target.
	defaultGrantees []string
	// dropStatements undo the statements that have created something, last first. lastDropStatements, for roles and schemas,
	// have their own transaction, since they fail if another client has begun to use one.
	dropStatements, lastDropStatements []string
	// createdRoleNames are quoted.
	createdRoleNames []string
	// propertyStatements, for roles and schemas, and databaseStatements run last, so that a failed restore changes no setting.
	propertyStatements, databaseStatements []string
	// refreshStatements lie between the two, since the owner of a materialized view may need a membership.
	refreshStatements []string
}

// Restore creates and fills the tables of a dump over connectionCount connections, and returns the number
// of rows. It fails if a table exists, and leaves an existing role or schema as it is. After any failure it drops what it has created.
func Restore(ctx context.Context, dsn string, source io.Reader, connectionCount int) (rowCount int64, err error) {
	if connectionCount < 1 {
		return 0, fmt.Errorf("the number of connections is %d, but must be at least 1", connectionCount)
	}
	r := &restorer{input: bufio.NewReaderSize(source, bufferBytes), connections: make(chan *pgconn.PgConn, connectionCount)}
	if header, _ := r.input.Peek(len(headerLine)); string(header) != headerLine {
		return 0, fmt.Errorf("the input does not start with %q", strings.TrimSpace(headerLine))
	}
	for range connectionCount {
		connection, err := sqlclient.Connect(ctx, dsn)
		if err != nil {
			return 0, err
		}
		defer connection.Close(ctx)
		// The dumps of releases 0.1 and 0.2 set neither, and have only legacy definitions.
		if err := connection.Exec(ctx, setSearchPath+"; "+setDumpMode+"; "+catalog.FormatLegacyDefinitions(catalog.AllDefinitions)).Close(); err != nil {
			return 0, err
		}
		if err := raiseMemoryBudget(ctx, connection); err != nil {
			return 0, err
		}
		r.connections <- connection
	}
	if err := r.listExistingObjects(ctx); err != nil {
		return 0, err
	}
	if err := r.runStatements(ctx); err != nil {
		return 0, errors.Join(err, r.dropCreatedObjects(ctx, dsn))
	}
	return r.rowCount.Load(), nil
}

func (r *restorer) finishRestore(ctx context.Context) error {
	if len(r.refreshStatements) == 0 {
		return r.applySettings(ctx, r.propertyStatements, r.databaseStatements)
	}
	if err := r.applySettings(ctx, r.propertyStatements, nil); err != nil {
		return err
	}
	// A created role cannot be dropped while it owns the public schema, or has a privilege that those statements gave it.
	for _, name := range r.createdRoleNames {
		r.lastDropStatements = slices.Insert(r.lastDropStatements, 0, "REASSIGN OWNED BY "+name+" TO CURRENT_USER; DROP OWNED BY "+name)
	}
	for _, statement := range r.refreshStatements {
		if err := r.refreshView(ctx, statement); err != nil {
			return fmt.Errorf("%s: %w", strings.TrimSpace(statement), err)
		}
	}
	return r.applySettings(ctx, nil, r.databaseStatements)
}

// refreshView only warns if the query of the view fails. The dumped rows may be ones on which it has never succeeded.
func (r *restorer) refreshView(ctx context.Context, statement string) error {
	err := r.executeStatement(ctx, statement, nil)
	for attemptCount := 1; sqlclient.GetSQLState(err) == pgerrcode.SerializationFailure && attemptCount < maxBatchAttempts; attemptCount++ {
		err = r.executeStatement(ctx, statement, nil)
	}
	code := sqlclient.GetSQLState(err)
	isClusterFailure := pgerrcode.IsSystemError(code) || slices.Contains([]string{pgerrcode.SnapshotTooOld, pgerrcode.DiskFull, pgerrcode.LockNotAvailable}, code)
	if code == "" || isClusterFailure || isOutcomeUnknown(code) || pgerrcode.IsTransactionRollback(code) {
		return err
	}
	slog.Warn("a materialized view stays unpopulated", "statement", strings.TrimSpace(statement), "error", err)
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
			return r.finishRestore(ctx)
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

// applySettings runs its statements in one transaction.
func (r *restorer) applySettings(ctx context.Context, propertyStatements, databaseStatements []string) error {
	if len(propertyStatements)+len(databaseStatements) == 0 {
		return nil
	}
	connection := <-r.connections
	defer func() { r.connections <- connection }()
	results, err := connection.Exec(ctx, settingsCondition).ReadAll()
	if err != nil {
		return err
	}
	statements := propertyStatements
	if string(results[0].Rows[0][0]) == "t" {
		statements = slices.Concat(statements, databaseStatements)
	}
	ctx, cancel := delayCancellation(ctx)
	defer cancel()
	return connection.Exec(ctx, strings.Join(statements, "")).Close()
}

func convertReadError(err error) error {
	if errors.Is(err, io.EOF) {
		return errTruncated
	}
	return err
}

func (r *restorer) runStatement(ctx context.Context, statement string) error {
	if strings.HasSuffix(statement, copySuffix) {
		return r.copyRows(ctx, qualifyTargets(statement, nil))
	}
	tree, err := pg.Parse(statement)
	if err != nil {
		return err
	}
	if len(tree.Stmts) != 1 {
		return errors.New("it is not a single statement")
	}
	node := tree.Stmts[0].Stmt
	changed := getChangedObject(node)
	if needsPublicSchema(node) {
		if err := r.createPublicSchema(ctx); err != nil {
			return err
		}
	}
	switch {
	case changed.kind != "" && r.existing[changed]:
		if statement = strings.TrimSpace(statement); !r.existingStatements[statement] {
			slog.Warn("skipped a statement that would change an existing role or schema", "statement", statement)
		}
	case node.GetAlterDatabaseSetStmt() != nil || strings.HasPrefix(statement, catalog.DatabaseGrantPrefix):
		r.databaseStatements = append(r.databaseStatements, statement)
		// The dumps of release 0.4 and earlier do not repeat the setting for the session.
		if affectsResults(node.GetAlterDatabaseSetStmt().GetSetstmt().GetName()) {
			return r.executeOnAllConnections(ctx, strings.TrimPrefix(statement, alterDatabasePrefix))
		}
	case node.GetVariableSetStmt() != nil || strings.HasPrefix(statement, catalog.LegacyDefinitionsPrefix):
		return r.executeOnAllConnections(ctx, statement)
	case changed.kind != "":
		r.propertyStatements = append(r.propertyStatements, statement)
	case node.GetRefreshMatViewStmt() != nil:
		r.refreshStatements = append(r.refreshStatements, statement)
	case isValidation(node):
		if err = r.executeStatement(ctx, statement, node); !isCheckFailure(err) {
			return err
		}
		slog.Warn("a row does not pass a CHECK at this time and in this session, so it stays NOT VALID", "statement", strings.TrimSpace(statement), "error", err)
	default:
		if err = r.executeStatement(ctx, qualifyTargets(statement, node), node); !isUnboundCheck(node, err) {
			return err
		}
		slog.Warn("skipped a CHECK that casts to an enum of which its table has no column", "statement", strings.TrimSpace(statement), "error", err)
	}
	return nil
}

func (r *restorer) executeOnAllConnections(ctx context.Context, statement string) (err error) {
	for i := 0; i < cap(r.connections) && err == nil; i++ {
		connection := <-r.connections
		err = connection.Exec(ctx, statement).Close()
		r.connections <- connection
	}
	return err
}

func (r *restorer) executeStatement(ctx context.Context, statement string, node *pg.Node) error {
	if err := cmp.Or(ctx.Err(), r.checkSequenceNames(node.GetCreateStmt())); err != nil {
		return err
	}
	connection := <-r.connections
	defer func() { r.connections <- connection }()
	command, created := getCreatedObject(node)
	if command == "" {
		return connection.Exec(ctx, statement).Close()
	}
	// A canceled statement could still commit after the cleanup.
	ctx, cancel := delayCancellation(ctx)
	defer cancel()
	err := connection.Exec(ctx, statement+r.formatRevocation(node)).Close()
	if created.kind == roleKind && sqlclient.GetSQLState(err) == pgerrcode.DuplicateObject {
		r.existing[created] = true
		return nil
	}
	r.recordCreation(command, created, err)
	return err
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
	locker := r.batchMutex.RLocker()
	for attemptCount := 1; ; attemptCount++ {
		locker.Lock()
		tag, err := connection.CopyFrom(ctx, bytes.NewReader(batch), statement)
		locker.Unlock()
		code := sqlclient.GetSQLState(err)
		if code == pgerrcode.InsufficientResources {
			locker = &r.batchMutex
		}
		if code != pgerrcode.SerializationFailure && code != pgerrcode.InsufficientResources || attemptCount == maxBatchAttempts {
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
		// A gateway of release 0.3 would skip this character.
		if len(batch) == 0 && bytes.HasPrefix(line, []byte(copyformat.ByteOrderMark)) {
			batch = append(batch, '\\')
		}
		batch = append(batch, line...)
	}
	return batch, false, nil
}
