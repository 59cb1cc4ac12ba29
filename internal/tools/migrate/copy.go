package migrate

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"ordex.invalid/ordex.git/internal/gateway/sql/copyformat"
	"ordex.invalid/ordex.git/internal/tools/importer"
)

const (
	// A sample has about sampleBytes, and takes one in sampleRowInterval rows of the blocks that it reads.
	sampleBytes       = 8 << 20
	sampleRowInterval = 16
	pipeBufferBytes   = 256 << 10
)

// copyTables imports the tables that are not yet imported. A snapshot ends with its process, so those of a resumed
// migration get a later one.
func (s *session) copyTables(ctx context.Context) (err error) {
	isResumed := s.state.appliedPosition != 0
	tables := slices.DeleteFunc(s.listTables(), func(t *table) bool { return t.SnapshotPosition != 0 })
	remainingCount := len(tables)
	s.reportProgress("Taking a snapshot of the source, once its open write transactions have ended")
	var source *snapshot
	if t := s.findOftenRewrittenTable(tables); t != nil {
		tables = []*table{t}
		source, err = s.lockTable(ctx, t)
	} else if isResumed {
		source, err = s.createTemporarySlot(ctx, tables)
	} else {
		source, err = s.createMainSlot(ctx, tables)
	}
	defer source.close(ctx)
	if err != nil {
		return err
	}
	c := &copier{session: s, snapshot: source, isResumed: isResumed, remainingCount: remainingCount}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(s.getConnectionCount())
	for _, t := range tables {
		group.Go(func() error {
			if err := c.copyTable(groupContext, t); errors.Is(err, errRewritten) {
				c.mutex.Lock()
				defer c.mutex.Unlock()
				s.recordFailedScan(t)
			} else if err != nil {
				return fmt.Errorf("copy table %s: %w", t.Name, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil || c.remainingCount > 0 {
		return err
	}
	return s.setPhase(ctx, phaseAligning)
}

func (s *session) createTemporarySlot(ctx context.Context, tables []*table) (*snapshot, error) {
	if _, err := s.checkSlot(ctx); err != nil {
		return nil, err
	}
	return s.createSlot(ctx, "", tables)
}

func (s *session) createMainSlot(ctx context.Context, tables []*table) (*snapshot, error) {
	if err := s.dropPublication(ctx); err != nil {
		return nil, err
	}
	if err := s.createPublication(ctx); err != nil {
		return nil, err
	}
	version, err := queryValue[string](ctx, s.source, publicationVersionQuery, s.state.name)
	if err != nil {
		return nil, err
	}
	source, err := s.createSlot(ctx, s.state.name, tables)
	if err != nil {
		return nil, err
	}
	return source, s.updateState(ctx, func(next *state) error {
		// The slot never sends a transaction before its position.
		next.appliedPosition, next.lastCommit, next.publicationVersion = source.position, commit{position: source.position - 1}, version
		return nil
	})
}

type copier struct {
	*session
	snapshot  *snapshot
	isResumed bool
	// mutex guards the session's target, state and failedScanCounts, and remainingCount.
	mutex          sync.Mutex
	remainingCount int
}

func (o Options) getImportOptions(t *table) importer.Options {
	return importer.Options{
		DSNs: o.TargetDSNs, Schema: t.SchemaName, Table: t.RelationName, Columns: listColumnNames(t.Columns),
		CopyOptions: []copyformat.Option{{Name: "format", Value: "text"}}, ConnectionCount: o.ConnectionCount,
	}
}

// discardImport empties a table whose import was interrupted, or was published without a record of its snapshot.
func (c *copier) discardImport(ctx context.Context, t *table) error {
	if _, err := importer.Cancel(ctx, c.getImportOptions(t)); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.updateState(ctx, func(*state) error { return executeStatement(ctx, c.target, "TRUNCATE "+t.Name) })
}

func (c *copier) copyTable(ctx context.Context, t *table) error {
	startTime := time.Now()
	if c.isResumed {
		if err := c.discardImport(ctx, t); err != nil {
			return err
		}
	}
	rowCount, err := c.importRows(ctx, t)
	if err = cmp.Or(c.snapshot.checkScan(ctx, t), err); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.recordImport(ctx, t, c.snapshot.position); err != nil {
		return err
	}
	c.remainingCount--
	c.reportProgress("Copied %s: %d rows in %.1f s; tables left: %d", t.Name, rowCount, time.Since(startTime).Seconds(), c.remainingCount)
	return nil
}

func (c *copier) importRows(ctx context.Context, t *table) (rowCount int64, err error) {
	scan, err := c.snapshot.planScan(ctx, t)
	if err != nil || len(scan.partQueries) == 0 {
		return 0, err
	}
	var sample bytes.Buffer
	input := importer.Input{Fingerprint: c.snapshot.position.String(), GetSample: sample.Bytes}
	blockFraction := min(sampleBytes*sampleRowInterval/float64(scan.sizeBytes), 1)
	for _, name := range scan.leafNames {
		sampledCount, err := c.snapshot.copyRows(ctx, lineWriter{&sample}, c.snapshot.formatSampleQuery(t, name, blockFraction))
		if err != nil {
			return 0, err
		}
		input.RowCount += int64(float64(sampledCount) * sampleRowInterval / blockFraction)
	}
	var readers sync.WaitGroup
	defer readers.Wait()
	var readPartCount atomic.Int64
	reports := rate.Sometimes{Interval: reportInterval}
	reports.Do(func() {})
	for index, query := range scan.partQueries {
		open := func(context.Context) (io.ReadCloser, error) {
			reader, writer := io.Pipe()
			readers.Go(func() {
				writer.CloseWithError(c.readPart(ctx, writer, query))
				percentage := min(100*int(readPartCount.Add(1))/len(scan.partQueries), 100)
				reports.Do(func() { c.reportProgress("Copying %s: %d%%", t.Name, percentage) })
			})
			return reader, nil
		}
		input.Parts = append(input.Parts, importer.Part{FileName: fmt.Sprintf("part %d", index), Open: open})
	}
	result, err := importer.Run(ctx, c.getImportOptions(t), input)
	return result.RowCount, err
}

// readPart reads on after the importer has closed output, since an interrupted COPY would cost its connection the snapshot.
func (c *copier) readPart(ctx context.Context, output io.Writer, query string) error {
	buffered := bufio.NewWriterSize(output, pipeBufferBytes)
	if _, err := c.snapshot.copyRows(ctx, lineWriter{buffered}, query); err != nil {
		return err
	}
	return buffered.Flush()
}

// lineWriter gets one line of COPY's text format in each call, and escapes a leading U+FEFF, which Ordex would refuse
// as a byte order mark. It ignores errors, so output must keep them, as a bufio.Writer does.
type lineWriter struct{ output io.Writer }

func (w lineWriter) Write(line []byte) (int, error) {
	if bytes.HasPrefix(line, []byte(copyformat.ByteOrderMark)) {
		_, _ = io.WriteString(w.output, `\`)
	}
	_, _ = w.output.Write(line)
	return len(line), nil
}
