// Package backup is the client of physical backups and restores. Each is one CALL, in which a gateway
// directs the stores. No row passes through the client or the gateway.
package backup

import (
	"context"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	archive "ordex.invalid/ordex.git/internal/api/backup"
	"ordex.invalid/ordex.git/internal/base/objectstore"
	"ordex.invalid/ordex.git/internal/base/wait"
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
}

// Write backs up all tables at one snapshot. It writes only the files that the location lacks.
func Write(ctx context.Context, options Options) (Result, error) {
	if err := archive.Initialize(ctx, options.Location); err != nil {
		return Result{}, err
	}
	return runJob(ctx, options, "backup")
}

// Selection says what to restore. The zero value is all tables of the latest backup.
type Selection struct {
	BackupName, TableName, NewTableName string
}

// Restore creates the tables of a backup.
func Restore(ctx context.Context, options Options, selection Selection) (Result, error) {
	return runJob(ctx, options, "restore", selection.BackupName, selection.TableName, selection.NewTableName)
}

func runJob(ctx context.Context, options Options, kind string, arguments ...string) (result Result, err error) {
	if objectstore.IsURL(options.Location) {
		// A URL with a password must not reach the gateway's logs.
		_, err = objectstore.OpenLocation(options.Location)
	} else {
		options.Location, err = filepath.Abs(options.Location)
	}
	if err != nil {
		return result, err
	}
	config, err := pgconn.ParseConfig(options.DSN)
	if err != nil {
		return result, err
	}
	var warnings []string
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) { warnings = append(warnings, notice.Message) }
	connection, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return result, err
	}
	defer connection.Close(ctx)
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
	results, err := connection.Exec(ctx, "CALL ordex_"+kind+"("+strings.Join(literals, ", ")+")").ReadAll()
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
	return Result{string(row[0]), parseCount(row[1]), parseCount(row[2]), warnings}, nil
}

// reportProgress reports all but the last step, and returns the step count if it has seen it.
// It ignores errors, which the job's own connection reports.
func reportProgress(ctx context.Context, options Options, kind string) (stepCount int64) {
	connection, err := pgconn.Connect(ctx, options.DSN)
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
