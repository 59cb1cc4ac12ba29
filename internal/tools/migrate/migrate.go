// Package migrate moves a live PostgreSQL database, the source, into Ordex, the target. It is a client of both.
//
// Start creates the schema, imports each table at a snapshot of a replication slot, and then applies the slot's changes.
// All progress is in the target (state.go), so every command can be killed and repeated. These invariants hold:
//
//   - A table has the source's transactions that committed before its snapshot or before the applied position, each once.
//     A transaction of the target applies whole transactions, and moves that position with a compare-and-set.
//   - The slot is confirmed only up to a position that the target has committed.
//   - No cutover succeeds after a recovery of the target has discarded applied rows (target_history.go).
//   - Foreign keys exist only once the applied position has passed the snapshots of all tables.
//   - From the cutover until a failback, the source refuses the writes of clients. After that the target does (fence.go).
//
// journal/decisions/migration.md has the alternatives.
package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/tools/importer"
	"ordex.invalid/ordex.git/internal/tools/sqlclient"
)

const (
	connectTimeout = 30 * time.Second
	pollInterval   = 20 * time.Millisecond
	reportInterval = 5 * time.Second
	maxRetryDelay  = 2 * time.Second
	// maxAttemptCount bounds the attempts of every command but Start.
	maxAttemptCount = 10
)

// Options configures every command. SourceDSN and TargetDSNs are required.
type Options struct {
	SourceDSN  string
	TargetDSNs []string
	// ConnectionCount bounds the parallel reads of the source. Its default is that of an import.
	ConnectionCount int
	// OnProgress, unless nil, gets a line of text. It may be called concurrently.
	OnProgress func(message string)
}

func (o Options) getConnectionCount() int {
	return importer.Options{DSNs: o.TargetDSNs, ConnectionCount: o.ConnectionCount}.GetConnectionCount()
}

func (o Options) reportProgress(format string, arguments ...any) {
	if o.OnProgress != nil {
		o.OnProgress(fmt.Sprintf(format, arguments...))
	}
}

// commonSettings give a value the same text in both databases, and qualify the names in definitions.
var commonSettings = map[string]string{
	"application_name": "ordex migrate", "client_encoding": "UTF8", "timezone": "UTC", "datestyle": "ISO, MDY", "intervalstyle": "postgres",
	"extra_float_digits": "3", "bytea_output": "hex", "standard_conforming_strings": "on", "search_path": "pg_catalog", "row_security": "off",
	"default_transaction_isolation": "read committed", "default_transaction_read_only": "off", "jit": "off",
}

// sourceSettings make the source notice a lost client by TCP, so that a slow target does not end the stream.
// The fence must let the writes of event triggers pass, which the statements of the migration fire.
// The last two lines undo defaults that would change the meaning of a statement or of its result, and that Ordex lacks.
var sourceSettings = map[string]string{
	"idle_session_timeout": "0", "wal_sender_timeout": "0", "tcp_keepalives_idle": "15", "tcp_keepalives_interval": "5", "tcp_keepalives_count": "3",
	"synchronize_seqscans": "off", "synchronous_commit": "local", "ordex.allow_writes": "on", "tcp_user_timeout": "0",
	"array_nulls": "on", "quote_all_identifiers": "off", "transform_null_equals": "off", "backslash_quote": "safe_encoding", "xmloption": "content",
	"exit_on_error": "off", "default_tablespace": "", "default_table_access_method": "heap", "enable_tidscan": "on", "gin_fuzzy_search_limit": "0",
}

// targetSettings turn the actions of foreign keys off, since the source sends their effects.
var targetSettings = map[string]string{
	"ordex.query_memory_budget": "128MB", "ordex.max_transaction_size": "1TB", "session_replication_role": "replica",
}

func connect(ctx context.Context, dsn string, settings ...map[string]string) (*pgx.Conn, error) {
	config, err := pgx.ParseConfig(dsn)
	if err != nil {
		return nil, err
	}
	sqlclient.OverrideDefaults(&config.Config)
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, connectTimeout)
	for _, values := range append(settings, commonSettings) {
		// The names are case-insensitive, and would be sent in random order.
		maps.DeleteFunc(config.RuntimeParams, func(name, _ string) bool { return values[strings.ToLower(name)] != "" })
		maps.Copy(config.RuntimeParams, values)
	}
	connection, err := pgx.ConnectConfig(ctx, config)
	// An earlier version would refuse this as a parameter of the connection.
	if err == nil && getMajorVersion(connection) >= 17 {
		if err = connection.PgConn().Exec(ctx, "SET transaction_timeout = 0").Close(); err != nil {
			_ = connection.Close(ctx)
			return nil, err
		}
	}
	return connection, err
}

func getMajorVersion(connection *pgx.Conn) (majorVersion int) {
	_, _ = fmt.Sscanf(connection.PgConn().ParameterStatus("server_version"), "%d", &majorVersion)
	return majorVersion
}

// connectWithDefaults overrides only search_path and statement_timeout of the source.
func (o Options) connectWithDefaults(ctx context.Context) (*pgx.Conn, error) {
	config, err := pgx.ParseConfig(o.SourceDSN)
	if err != nil {
		return nil, err
	}
	config.AfterConnect = func(ctx context.Context, connection *pgconn.PgConn) error {
		return connection.Exec(ctx, "SET statement_timeout = 0; SET search_path = pg_catalog").Close()
	}
	return pgx.ConnectConfig(ctx, config)
}

func (o Options) connectForReplication(ctx context.Context) (*pgconn.PgConn, error) {
	connection, err := connect(ctx, o.SourceDSN, sourceSettings, map[string]string{"replication": "database"})
	if err != nil {
		return nil, err
	}
	return connection.PgConn(), nil
}

// session is a running command.
type session struct {
	Options
	source, target *pgx.Conn
	targetDSN      string
	state          state
	// objects is the source's schema when the migration began.
	objects []*object
	// roles is set only in the attempt that creates them.
	roles []*roleObject
	// failedScanCounts has, by a table's name, how many snapshots the source has invalidated by truncating or rewriting it.
	failedScanCounts map[string]int
	// hasArrayNulls is the default of array_nulls for the source's role, or nil until it is needed.
	hasArrayNulls *bool
}

func (s *session) closeSource(ctx context.Context) {
	if s.source != nil {
		// The server would release the locks only after Close has returned.
		_ = executeStatement(ctx, s.source, releaseLocks)
		_ = s.source.Close(ctx)
	}
}

// runAttempt keeps a working connection to the source, whose lock shows the other commands that Start runs.
func (s *session) runAttempt(ctx context.Context, command func(*session) error) (err error) {
	if s.source == nil || s.source.Ping(ctx) != nil || s.source.PgConn().TxStatus() != 'I' {
		s.closeSource(ctx)
		if s.source, err = connect(ctx, s.SourceDSN, sourceSettings); err != nil {
			return fmt.Errorf("the source, which must be PostgreSQL 14 or later: %w", err)
		}
	}
	if s.target, err = connect(ctx, s.targetDSN, targetSettings); err != nil {
		return fmt.Errorf("the target: %w", err)
	}
	defer s.target.Close(ctx)
	if version := s.target.PgConn().ParameterStatus("server_version"); !strings.Contains(version, "Ordex") {
		return fmt.Errorf("the target is PostgreSQL %s, expected Ordex", version)
	}
	return command(s)
}

// runAttempts repeats command after transient errors, once both databases have accepted a connection.
func (o Options) runAttempts(ctx context.Context, attemptLimit int, command func(*session) error) error {
	backoff := wait.NewBackoff(100*time.Millisecond, maxRetryDelay)
	s := &session{Options: o, failedScanCounts: map[string]int{}}
	defer s.closeSource(ctx)
	for attemptIndex, hasConnected := 0, false; ; attemptIndex++ {
		s.targetDSN = o.TargetDSNs[attemptIndex%len(o.TargetDSNs)]
		err := s.runAttempt(ctx, command)
		hasConnected = hasConnected || s.target != nil
		if err != nil && ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if !isTransient(err) || !hasConnected && attemptIndex+1 == len(o.TargetDSNs) || attemptIndex+1 == attemptLimit {
			return sqlclient.ExplainError(err)
		}
		o.reportProgress("Retrying after an error: %v", err)
		if err := backoff.Sleep(ctx); err != nil {
			return err
		}
	}
}

func isTransient(err error) bool {
	if code := sqlclient.GetSQLState(err); code != "" {
		prefixes := []string{"08", "40", "57", "72", pgerrcode.SystemError, pgerrcode.InsufficientResources, pgerrcode.DiskFull,
			pgerrcode.TooManyConnections, pgerrcode.LockNotAvailable, pgerrcode.ObjectInUse}
		return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(code, prefix) })
	}
	_, isNetworkError := errors.AsType[*net.OpError](err)
	_, isConnectError := errors.AsType[*pgconn.ConnectError](err)
	causes := []error{io.EOF, io.ErrUnexpectedEOF, pgconn.ErrConnClosed}
	return isNetworkError || isConnectError || slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

func queryValue[T any](ctx context.Context, connection *pgx.Conn, query string, arguments ...any) (value T, err error) {
	err = connection.QueryRow(ctx, query, arguments...).Scan(&value)
	return value, err
}

func queryValues[T any](ctx context.Context, connection *pgx.Conn, query string, arguments ...any) ([]T, error) {
	rows, _ := connection.Query(ctx, query, arguments...) // CollectRows returns the error.
	return pgx.CollectRows(rows, pgx.RowTo[T])
}

func executeStatement(ctx context.Context, connection *pgx.Conn, statement string, arguments ...any) error {
	_, err := connection.Exec(ctx, statement, arguments...)
	return err
}

// executeDefinition runs text of the source by the extended protocol, which accepts only one statement.
func executeDefinition(ctx context.Context, connection *pgx.Conn, statement string) error {
	return connection.PgConn().ExecParams(ctx, statement, nil, nil, nil, nil).Read().Err
}

// waitUntil polls until getWaitReason returns "", and meanwhile reports what it returns.
func (o Options) waitUntil(ctx context.Context, getWaitReason func() (string, error)) error {
	for reportTime := time.Now(); ; {
		reason, err := getWaitReason()
		if reason == "" || err != nil {
			return err
		}
		if time.Since(reportTime) >= reportInterval {
			reportTime = time.Now()
			o.reportProgress("Waiting for %s", reason)
		}
		if err := wait.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

func quoteName(name string) string { return pgx.Identifier{name}.Sanitize() }
