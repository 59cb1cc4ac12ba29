package ddl

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
)

const (
	maxBackfillWorkerCount = 8
	// backfillWorkerBytes covers the write buffers of one worker.
	backfillWorkerBytes = 16 << 20
	// spansPerWorker lets the workers finish together although ranges differ in size.
	spansPerWorker = 4
)

// uncheckedSink spares the stores a lookup for each entry of a unique index. Duplicates overwrite each other.
type uncheckedSink struct{ *kv.Transaction }

func (u uncheckedSink) Insert(key, value []byte) { u.PutNew(key, value) }

// backfillIndex writes the entries of the committed rows in parallel, and does not check uniqueness. Each span
// of rows has a snapshot of its own, which is right because writers already maintain the index.
func (s *statement) backfillIndex(table *catalog.Table, index *catalog.Index) error {
	workerCount, pool := 1, s.manager.pool
	for workerCount < min(machine.GetCoreCount()/2, maxBackfillWorkerCount) && pool.TryReserveSpare(backfillWorkerBytes) {
		workerCount++
	}
	defer pool.Release((workerCount - 1) * backfillWorkerBytes)
	group, ctx := errgroup.WithContext(s.ctx)
	group.SetLimit(workerCount)
	worker := *s
	worker.ctx = ctx
	for _, span := range divideRanges(s.manager.client.ListRangeStarts(table.GetPrimaryIndex().ID), workerCount*spansPerWorker) {
		group.Go(func() error { return worker.backfillSpan(table, index, span, false) })
	}
	return group.Wait()
}

// divideRanges returns up to count spans that cover the index whose ranges begin at starts.
func divideRanges(starts [][]byte, count int) []keySpan {
	spans := make([]keySpan, max(min(count, len(starts)), 1))
	for i := 1; i < len(spans); i++ {
		boundary := starts[i*len(starts)/len(spans)]
		spans[i-1].end, spans[i].start = boundary, boundary
	}
	return spans
}

// backfillSpan writes the entries of the rows in span at a fresh snapshot, beneath those of later commits.
func (s *statement) backfillSpan(table *catalog.Table, index *catalog.Index, span keySpan, checksUniqueness bool) error {
	return s.manager.withSnapshot(s.ctx, func(reader *kv.Reader) error {
		writes := s.manager.client.BeginBackfill(reader)
		defer writes.Rollback()
		var sink entrySink = uncheckedSink{writes}
		if checksUniqueness {
			sink = writes
		}
		err := s.writeEntries(reader, sink, table, index, span)
		if err == nil {
			err = writes.Commit(s.ctx)
		}
		return convertDuplicateEntry(table, index, err)
	})
}

// entrySink is a mutation.Sink with a bounded buffer.
type entrySink interface {
	mutation.Sink
	FlushIfFull(context.Context) error
}

// writeEntries writes the entry of every row in span that reader sees.
func (s *statement) writeEntries(reader *kv.Reader, sink entrySink, table *catalog.Table, index *catalog.Index, span keySpan) error {
	var positions []int
	for position := range table.Columns {
		if index.Layout.HasColumn(position) {
			positions = append(positions, position)
		}
	}
	writer := mutation.Writer{Sink: sink}
	return s.scanIndex(reader, table, table.GetPrimaryIndex(), positions, span, func(row []types.Datum) error {
		if err := writer.InsertEntry(index, row); err != nil {
			return err
		}
		return sink.FlushIfFull(s.ctx)
	})
}

func convertDuplicateEntry(table *catalog.Table, index *catalog.Index, err error) error {
	if duplicate, isDuplicate := errors.AsType[*kv.KeyExistsError](err); isDuplicate {
		return newDuplicateEntryError(index, mutation.DescribeKey(table, index, duplicate.Key)+" is duplicated.")
	}
	return err
}
