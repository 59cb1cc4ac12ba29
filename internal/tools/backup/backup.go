// Package backup is the client of physical backups and restores. Each is one CALL, in which a gateway
// directs the stores. No row passes through the client or the gateway.
package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	archive "ordex.invalid/ordex.git/internal/api/backup"
	"ordex.invalid/ordex.git/internal/base/objectstore"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/tools/sqlclient"
)

const progressInterval = 500 * time.Millisecond

// Options configures a backup or a restore.
type Options struct {
	DSN string
	// Location is a directory that this process, the gateway and all stores share, or an s3:// URL.
	Location string
	// OnProgress is optional.
	OnProgress func(finishedStepCount, stepCount int64)
}

// Result describes the backup that was written or restored.
type Result struct {
	Name string
	// ByteCount is the size of the files that were written, without replicas.
	TableCount, ByteCount uint64
	Warnings              []string
	omittedKeys           []archive.ForeignKey
}

// Write backs up all tables at one snapshot. It writes only the files that the location lacks.
func Write(ctx context.Context, options Options) (Result, error) {
	if err := archive.Initialize(ctx, options.Location); err != nil {
		return Result{}, err
	}
	return runJob(ctx, options, "backup", "ordex_backup")
}

// Selection says what to restore. The zero value is all tables of the latest backup.
type Selection struct {
	BackupName, TableName, NewTableName string
	// Time is a timestamptz. It selects a state of the continuous backup, in place of BackupName.
	Time string
}

// Restore creates the tables of a backup.
func Restore(ctx context.Context, options Options, selection Selection) (Result, error) {
	procedureName, state := "ordex_restore", selection.BackupName
	if selection.Time != "" {
		procedureName, state = "ordex_restore_at", selection.Time
	}
	result, err := runJob(ctx, options, "restore", procedureName, state, selection.TableName, selection.NewTableName)
	for _, key := range result.omittedKeys {
		// With the key, a copy would block or follow the deletions of its parent.
		reason := "the table has a new name"
		if slices.Contains([]string{"", key.TableName[1], strings.Join(key.TableName, ".")}, selection.NewTableName) {
			keyErr := addForeignKey(ctx, options.DSN, key)
			if code := sqlclient.GetSQLState(keyErr); code != pgerrcode.UndefinedTable && code != pgerrcode.InvalidSchemaName {
				err = errors.Join(err, keyErr)
				continue
			}
			reason = "the table that it refers to does not exist"
		}
		result.Warnings = append(result.Warnings, fmt.Sprintf("foreign key %q was not restored, because %s: %s", key.Name, reason, key.Definition))
	}
	return result, err
}

// addForeignKey uses two transactions, so that neither table's writers wait for the validation.
func addForeignKey(ctx context.Context, dsn string, key archive.ForeignKey) error {
	prefix, name := "ALTER TABLE "+pgx.Identifier(key.TableName).Sanitize(), pgx.Identifier{key.Name}.Sanitize()
	statements := []string{prefix + " ADD CONSTRAINT " + name + " " + key.Definition}
	if !key.IsNotValid {
		statements = []string{statements[0] + " NOT VALID", prefix + " VALIDATE CONSTRAINT " + name}
	}
	if key.Comment != "" {
		statements = slices.Insert(statements, 1, "COMMENT ON CONSTRAINT "+name+" ON "+pgx.Identifier(key.TableName).Sanitize()+" IS "+sqlclient.QuoteText(key.Comment))
	}
	// Only dump mode accepts every key of an earlier release.
	statements = append([]string{"SET " + catalog.DumpModeSetting + " = on"}, statements...)
	connection, err := sqlclient.Connect(ctx, dsn)
	if err == nil {
		defer connection.Close(ctx)
	}
	for _, statement := range statements {
		if err == nil {
			err = connection.Exec(ctx, statement).Close()
		}
		if err != nil {
			return fmt.Errorf("the rows are restored, but %s failed: %w", statement, sqlclient.ExplainError(err))
		}
	}
	return nil
}

// normalizeLocation gives the usual spellings of a location one form, which names its continuous backup.
func normalizeLocation(location string) (string, error) {
	if !objectstore.IsURL(location) {
		return filepath.Abs(location)
	}
	// A URL with a password must not reach the gateway's logs.
	_, err := objectstore.OpenLocation(location)
	return strings.TrimRight(location, "/"), err
}

// runJob calls a procedure, and reports the progress of its jobs of kind.
func runJob(ctx context.Context, options Options, kind, procedureName string, arguments ...string) (result Result, err error) {
	options.Location, err = normalizeLocation(options.Location)
	if err != nil {
		return result, err
	}
	config, err := pgconn.ParseConfig(options.DSN)
	if err != nil {
		return result, err
	}
	sqlclient.OverrideDefaults(config)
	var warnings []string
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) { warnings = append(warnings, notice.Message) }
	connection, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return result, err
	}
	defer connection.Close(ctx)
	if kind == "backup" {
		// A backup changes nothing in the database, although its job counts as a write.
		if err := connection.Exec(ctx, "SET default_transaction_read_only = off").Close(); err != nil {
			return result, err
		}
	}
	var reporting sync.WaitGroup
	var stepCount int64
	reportContext, stopReports := context.WithCancel(ctx)
	if options.OnProgress != nil {
		reporting.Go(func() { stepCount = reportProgress(reportContext, options, kind) })
	}
	literals := []string{sqlclient.QuoteText(options.Location)}
	for _, argument := range arguments {
		literals = append(literals, sqlclient.QuoteText(argument))
	}
	results, err := connection.Exec(ctx, "CALL "+procedureName+"("+strings.Join(literals, ", ")+")").ReadAll()
	stopReports()
	reporting.Wait()
	if ctx.Err() != nil && connection.IsClosed() {
		// The driver cancels the statement, and with it the job, in the background.
		<-connection.CleanupDone()
	}
	if err != nil {
		return result, sqlclient.ExplainError(err)
	}
	if stepCount > 0 {
		options.OnProgress(stepCount, stepCount)
	}
	row := results[0].Rows[0]
	result = Result{Name: string(row[0]), Warnings: warnings}
	if len(row) > 1 {
		result.TableCount, result.ByteCount = parseCount(row[1]), parseCount(row[2])
	}
	if len(row) > 3 {
		err = json.Unmarshal(row[3], &result.omittedKeys)
	}
	return result, err
}

// reportProgress reports all but the last step, and returns the step count if it has seen it.
// It ignores errors, which the job's own connection reports.
func reportProgress(ctx context.Context, options Options, kind string) (stepCount int64) {
	connection, err := sqlclient.Connect(ctx, options.DSN)
	if err != nil {
		return 0
	}
	defer connection.Close(ctx)
	for range wait.Tick(ctx, progressInterval) {
		for _, job := range connection.ExecParams(ctx, "CALL ordex_list_jobs()", nil, nil, nil, nil).Read().Rows {
			if string(job[1]) == kind && string(job[2]) == options.Location && string(job[3]) == "building" && parseCount(job[5]) > 0 {
				stepCount = int64(parseCount(job[5]))
				options.OnProgress(min(int64(parseCount(job[4])), stepCount-1), stepCount)
			}
		}
	}
	return stepCount
}

func parseCount(text []byte) uint64 {
	count, _ := strconv.ParseUint(string(text), 10, 64)
	return count
}
