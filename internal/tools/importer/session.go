package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/tools/sqlclient"
)

const (
	connectTimeout = 10 * time.Second
	stateLoading   = "loading"
	stateBuilding  = "building"
	stateSucceeded = "succeeded"
)

var errConnection = errors.New("the connection to the gateway failed")

// session is a connection that is opened on demand. After a failure it moves to the next DSN.
type session struct {
	dsns       []string
	dsnIndex   int
	connection *pgconn.PgConn
}

func (s *session) close() {
	if s.connection != nil {
		_ = s.connection.Conn().Close()
		s.connection = nil
	}
}

func (s *session) run(ctx context.Context, statement func() error) (err error) {
	if s.connection == nil {
		connectContext, cancel := context.WithTimeout(ctx, connectTimeout)
		defer cancel()
		s.connection, err = sqlclient.Connect(connectContext, s.dsns[s.dsnIndex%len(s.dsns)])
	}
	if err == nil {
		err = statement()
	}
	if err != nil && (s.connection == nil || s.connection.IsClosed()) {
		s.close()
		s.dsnIndex++
		return fmt.Errorf("%w: %w", errConnection, err)
	}
	return err
}

// query returns the first row of a statement, or nil.
func (s *session) query(ctx context.Context, text string) (row []string, err error) {
	err = s.run(ctx, func() error {
		results, err := s.connection.Exec(ctx, text).ReadAll()
		if err == nil && len(results[0].Rows) > 0 {
			for _, value := range results[0].Rows[0] {
				row = append(row, string(value))
			}
		}
		return err
	})
	return row, err
}

func (s *session) call(ctx context.Context, format string, arguments ...any) ([]string, error) {
	return s.query(ctx, "CALL "+fmt.Sprintf(format, arguments...))
}

func (s *session) copyFrom(ctx context.Context, source io.Reader, statement string) (rowCount int64, err error) {
	err = s.run(ctx, func() error {
		tag, err := s.connection.CopyFrom(ctx, source, statement)
		rowCount = tag.RowsAffected()
		return err
	})
	return rowCount, err
}

func (s *session) join(ctx context.Context, options Options, shardIndex int, input Input) (jobID uint64, err error) {
	row, err := s.call(ctx, "ordex_join_import(%s, %d, %d, %d, %s)",
		options.quoteTableArgument(), shardIndex, options.ShardCount, len(input.Parts), sqlclient.QuoteText(input.Fingerprint))
	if err != nil {
		return 0, err
	}
	return strconv.ParseUint(row[0], 10, 64)
}

type progress struct {
	state                                  string
	rowCount, finishedStepCount, stepCount int64
}

// status is the progress of a job, and what it needs from one shard.
type status struct {
	progress
	needsSample bool
	neededParts []int
}

func (s *session) getStatus(ctx context.Context, jobID uint64, shardIndex int) (result status, err error) {
	row, err := s.call(ctx, "ordex_get_import_status(%d, %d)", jobID, shardIndex)
	if err != nil {
		return result, err
	}
	_, err = fmt.Sscan(strings.Join(row, " "), &result.state, &result.rowCount, &result.finishedStepCount, &result.stepCount, &result.needsSample)
	for text := range strings.FieldsSeq(row[len(row)-1]) {
		index, parseErr := strconv.Atoi(text)
		result.neededParts = append(result.neededParts, index)
		err = errors.Join(err, parseErr)
	}
	return result, err
}

// CheckTable fails if an import cannot start. It spares the user a long sampling pass before such an error, and sets
// TargetColumns and TargetTypes.
func CheckTable(ctx context.Context, options *Options) error {
	checker := &session{dsns: options.DSNs}
	defer checker.close()
	text := fmt.Sprintf("SELECT %s FROM %s LIMIT 0", cmp.Or(quoteNames(options.Columns), "*"), options.getTableName().Sanitize())
	options.TargetColumns, options.TargetTypes = nil, nil
	err := checker.run(ctx, func() error {
		result := checker.connection.ExecParams(ctx, text, nil, nil, nil, nil)
		for _, field := range result.FieldDescriptions() {
			columnType, isBuiltIn := types.LookupOID(field.DataTypeOID, field.TypeModifier)
			if !isBuiltIn {
				columnType = types.Text
			}
			options.TargetColumns, options.TargetTypes = append(options.TargetColumns, field.Name), append(options.TargetTypes, columnType)
		}
		_, err := result.Close()
		return err
	})
	return sqlclient.ExplainError(err)
}

// Cancel ends the open import into a table, and returns its job ID, or 0 if there is none.
func Cancel(ctx context.Context, options Options) (jobID uint64, err error) {
	canceler := &session{dsns: options.DSNs}
	defer canceler.close()
	row, err := canceler.call(ctx, "ordex_cancel_import(%s)", options.quoteTableArgument())
	if row == nil {
		return 0, sqlclient.ExplainError(err)
	}
	return strconv.ParseUint(row[0], 10, 64)
}

// formatCopy returns a COPY into the job, with further options.
func (i *importer) formatCopy(layout *fileLayout, shardIndex int, format string, arguments ...any) string {
	layout = cmp.Or(layout, i.getDefaultLayout())
	target := i.getTableName().Sanitize()
	if len(layout.columns) > 0 {
		target += " (" + quoteNames(layout.columns) + ")"
	}
	options := []string{fmt.Sprintf("import_job %d, import_shard %d", i.jobID, shardIndex), fmt.Sprintf(format, arguments...)}
	for _, option := range layout.copyOptions {
		value := sqlclient.QuoteText(option.Value)
		if option.Columns != nil {
			value = "(" + quoteNames(option.Columns) + ")"
		}
		options = append(options, option.Name+" "+value)
	}
	return fmt.Sprintf("COPY %s FROM STDIN (%s)", target, strings.Join(options, ", "))
}

func (o Options) getTableName() pgx.Identifier {
	if o.Schema != "" {
		return pgx.Identifier{o.Schema, o.Table}
	}
	return strings.SplitN(o.Table, ".", 2)
}

func (o Options) quoteTableArgument() string {
	return sqlclient.QuoteText(strings.Join(o.getTableName(), "."))
}

func quoteNames(names []string) string {
	quoted := make([]string, len(names))
	for i, name := range names {
		quoted[i] = pgx.Identifier{name}.Sanitize()
	}
	return strings.Join(quoted, ", ")
}

func isTransient(err error) bool {
	code := sqlclient.GetSQLState(err)
	return errors.Is(err, errConnection) ||
		code == pgerrcode.SystemError || code == pgerrcode.InsufficientResources || code == pgerrcode.StatementCompletionUnknown
}
