// Package importer is the client of an import. It needs only a DSN: it drives the job with CALL
// statements, and sends the sample and the parts with COPY. docs/internals/import.md specifies that protocol.
//
// The client keeps no state. It asks the job what it still needs from this shard and sends that, so
// starting, retrying and resuming are the same loop.
package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"

	"github.com/jackc/pgx/v5/pgconn"
	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/copyformat"
	"ordex.invalid/ordex.git/internal/tools/sqlclient"
)

const (
	maxDefaultConnectionCount = 8
	// maxJobCount bounds the attempts at an import whose stores lose its sorted runs.
	maxJobCount      = 4
	progressInterval = 500 * time.Millisecond
	// After each takeoverDelay in which a job with claims makes no progress, a client acts for one more shard.
	takeoverDelay = 15 * time.Second
)

// The phases that Options.OnProgress reports. The first two count bytes, and the last partitions.
const (
	PhaseSampling = "Sampling"
	PhaseSending  = "Sending"
	PhaseBuilding = "Building"
)

// Options configures an import. DSNs and Table are required.
type Options struct {
	DSNs []string
	// Schema is by default the part of Table before a dot.
	Schema, Table string
	// Columns lists the columns of the input, by default those that a file's header names, or all.
	Columns []string
	// TargetColumns is Columns, or else all columns of the table. ScanFiles matches headers against it, unless it is empty.
	TargetColumns []string
	// TargetTypes has their types. That of an enum is text.
	TargetTypes []types.Type
	// ForcesHeader accepts a header that names none of Columns, even if it could be a row.
	ForcesHeader bool
	CopyOptions  []copyformat.Option
	// ShardCount clients import together, each with its own input. Shard 0 also drives the job.
	ShardIndex, ShardCount int
	// ConnectionCount is by default one per core, up to 8 per DSN.
	ConnectionCount int
	// RetryTimeout is how long failing steps are retried, 5 minutes by default.
	RetryTimeout time.Duration
	// No part is sent until StartSending is closed, unless it is nil. OnSent, unless nil, is called whenever this
	// client has run out of parts. With them, several imports take turns with ConnectionCount.
	StartSending <-chan struct{}
	OnSent       func()
	// OnProgress may be called concurrently.
	OnProgress func(phase string, finished, total int64)
}

// GetConnectionCount returns the number of parts that are sent at once.
func (o Options) GetConnectionCount() int {
	if o.ConnectionCount > 0 {
		return o.ConnectionCount
	}
	return min(machine.GetCoreCount(), maxDefaultConnectionCount*max(len(o.DSNs), 1))
}

func (o Options) reportProgress(phase string, finished, total int64) {
	if o.OnProgress != nil && total > 0 {
		o.OnProgress(phase, min(finished, total), total)
	}
}

func (o Options) reportSent() {
	if o.OnSent != nil {
		o.OnSent()
	}
}

// Input is the rows of one shard.
type Input struct {
	// Fingerprint differs between inputs with other parts.
	Fingerprint string
	// GetSample returns COPY data, without a header line, with rows drawn evenly from about RowCount.
	GetSample func() []byte
	RowCount  int64
	Parts     []Part
	// EmptyFileNames lists the files without rows.
	EmptyFileNames []string
	// Warnings describes the headers that do not name exactly the table's columns.
	Warnings []string
	// sampleLayout is nil for the columns and options of Options.
	sampleLayout *fileLayout
	// GetShard, unless nil, returns the input of any shard, all with the same part count. Clients then
	// claim parts one at a time, so that a slow or lost client does not delay the others.
	GetShard func(shardIndex int) Input
}

// Part is COPY data that is sent as a whole, and again after a failure.
type Part struct {
	// FileName, and the LineOffset lines of the file before the part, appear in errors.
	FileName   string
	LineOffset int64
	SizeBytes  int64
	Open       func(context.Context) (io.ReadCloser, error)
	// layout is nil for the columns and options of Options.
	layout *fileLayout
}

// Result describes a finished import.
type Result struct {
	// RowCount covers all shards. SentRowCount is what this call sent.
	RowCount, SentRowCount int64
	RetryCount             int64
}

type importer struct {
	Options
	input        Input
	control      *session
	jobID        uint64
	sentRowCount atomic.Int64
	// firstDSNIndex rotates, so that a retry uses another gateway.
	firstDSNIndex int
	// status is the latest of the job, which last made progress at progressTime.
	status       status
	progressTime time.Time
	claims       partQueue
}

// Run imports input, or resumes its import, and returns when the whole table is published.
func Run(ctx context.Context, options Options, input Input) (result Result, err error) {
	options.ShardCount = max(options.ShardCount, 1)
	i := &importer{Options: options, input: input, control: &session{dsns: options.DSNs, dsnIndex: options.ShardIndex}}
	defer i.control.close()
	backoff := wait.NewBackoff(5*time.Millisecond, time.Second)
	lastSuccessTime := time.Now()
	for jobCount := 1; ; {
		previousState, previousRowCount := i.status.state, i.sentRowCount.Load()
		stepStartTime := time.Now()
		err := i.runStep(ctx)
		// A step that ran for minutes has made progress, even if it then failed.
		if err == nil || i.sentRowCount.Load() > previousRowCount || time.Since(stepStartTime) > 2*time.Minute {
			lastSuccessTime = time.Now()
		}
		switch {
		case err == nil && i.status.state == stateSucceeded && i.status.rowCount == 0 && options.ShardCount > 1:
			return result, fmt.Errorf("nothing to import: there are no rows in the files of all %d shards", options.ShardCount)
		case err == nil && i.status.state == stateSucceeded:
			result.RowCount, result.SentRowCount = i.status.rowCount, i.sentRowCount.Load()
			return result, nil
		case err == nil:
		case ctx.Err() != nil:
			return result, context.Cause(ctx)
		case sqlclient.GetSQLState(err) == pgerrcode.SerializationFailure && jobCount < maxJobCount:
			slog.Warn("restarting the import", "error", err)
			jobCount++
			result.RetryCount++
			i.jobID = 0
			i.sentRowCount.Store(0)
		case isTransient(err) && time.Since(lastSuccessTime) < cmp.Or(options.RetryTimeout, 5*time.Minute):
			slog.Warn("retrying a step of the import", "error", err)
			result.RetryCount++
		case pgerrcode.IsSyntaxErrororAccessRuleViolation(sqlclient.GetSQLState(err)) && i.status.needsSample:
			// With invalid options the job can never finish, and would block the corrected command.
			_, _ = Cancel(ctx, options)
			return result, sqlclient.ExplainError(err)
		default:
			return result, sqlclient.ExplainError(err)
		}
		if i.status.state != previousState {
			backoff.Reset()
		}
		if err := backoff.Sleep(ctx); err != nil {
			return result, err
		}
	}
}

// runStep gives the job what it needs from this client.
func (i *importer) runStep(ctx context.Context) (err error) {
	if i.jobID == 0 {
		i.jobID, err = i.control.join(ctx, i.Options, i.ShardIndex, i.input)
		if err != nil {
			return err
		}
		i.status, i.claims = status{}, partQueue{claimsMore: true}
	}
	current, err := i.control.getStatus(ctx, i.jobID, i.ShardIndex)
	if err != nil {
		return err
	}
	if current.progress != i.status.progress {
		i.progressTime = time.Now()
	}
	if current.state == stateBuilding {
		// Another round may follow.
		i.claims = partQueue{claimsMore: true}
		i.reportSent()
	}
	i.status = current
	i.reportBuildProgress(current)
	if current.state == stateSucceeded {
		return nil
	}
	if i.input.GetShard == nil {
		err = i.serveShard(ctx, i.ShardIndex, i.input, current)
	} else {
		err = i.serveSharedInput(ctx)
	}
	// The error of a row's default can have the same code, but names its line.
	if cause, isSQLError := errors.AsType[*pgconn.PgError](err); isSQLError && cause.Code == pgerrcode.ObjectNotInPrerequisiteState && cause.Where == "" {
		return nil // The job has left its state, and its next status says how.
	}
	return err
}

func (i *importer) serveShard(ctx context.Context, shardIndex int, input Input, current status) (err error) {
	if current.needsSample {
		_, err = i.control.copyFrom(ctx, bytes.NewReader(input.GetSample()), i.formatCopy(input.sampleLayout, shardIndex, "import_sample_of %d", input.RowCount))
	}
	if err == nil && len(current.neededParts) > 0 {
		var queue partQueue
		for _, index := range current.neededParts {
			queue.add(queuedPart{input.Parts[index], shardIndex, index})
		}
		err = i.sendParts(ctx, &queue)
	}
	if err == nil && shardIndex == 0 {
		err = i.advance(ctx)
	}
	return err
}

// serveSharedInput sends the parts that it can claim. A part that is still missing afterwards is probably
// being sent by another client, so it is left alone until the job stalls.
func (i *importer) serveSharedInput(ctx context.Context) error {
	if i.status.state == stateLoading && !i.claims.isEmpty() {
		defer func() { i.progressTime = time.Now() }()
		return i.sendParts(ctx, &i.claims)
	}
	stalledShardCount := min(int(time.Since(i.progressTime)/takeoverDelay), i.ShardCount)
	if stalledShardCount == 0 {
		return i.serveShard(ctx, i.ShardIndex, i.input, status{needsSample: i.status.needsSample})
	}
	for offset := range stalledShardCount {
		shardIndex := (i.ShardIndex + offset) % i.ShardCount
		input := i.input.GetShard(shardIndex)
		current, err := i.control.getStatus(ctx, i.jobID, shardIndex)
		if err != nil || current.state != i.status.state {
			return err
		}
		if current.needsSample {
			_, err = i.control.join(ctx, i.Options, shardIndex, input)
		}
		if err == nil {
			err = i.serveShard(ctx, shardIndex, input, current)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// advance runs the job's next step on the gateway, and meanwhile reports its progress.
func (i *importer) advance(ctx context.Context) error {
	reportContext, stopReports := context.WithCancel(ctx)
	var reporting sync.WaitGroup
	defer reporting.Wait()
	defer stopReports()
	if i.OnProgress != nil {
		observer := &session{dsns: i.DSNs, dsnIndex: i.control.dsnIndex}
		reporting.Go(func() {
			defer observer.close()
			for range wait.Tick(reportContext, progressInterval) {
				// The step reports errors.
				current, _ := observer.getStatus(reportContext, i.jobID, i.ShardIndex)
				i.reportBuildProgress(current)
			}
		})
	}
	_, err := i.control.call(ctx, "ordex_advance_import(%d)", i.jobID)
	return err
}

// reportBuildProgress counts the last step only when the table is published.
func (i *importer) reportBuildProgress(current status) {
	if current.state != stateSucceeded {
		current.finishedStepCount = min(current.finishedStepCount, current.stepCount-1)
	}
	i.reportProgress(PhaseBuilding, current.finishedStepCount, current.stepCount)
}
