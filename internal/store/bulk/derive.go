package bulk

import (
	"cmp"
	"context"
	"slices"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/job"
	"ordex.invalid/ordex.git/internal/base/sampling"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/sortedrun"
	"ordex.invalid/ordex.git/internal/data/types"
)

// rowDecoder decodes, from the entries of a primary index, the columns that some other indexes have.
type rowDecoder struct {
	layouts []*encoding.IndexLayout
	// row is the result of the last call of decode.
	row     []types.Datum
	decoder *encoding.Decoder
	scratch []byte
}

func newRowDecoder(primary *bulkpb.Layout, indexes ...*bulkpb.Layout) (*rowDecoder, error) {
	d := &rowDecoder{}
	var slots []encoding.ColumnSlot
	slotCount := 0
	for _, index := range indexes {
		layout, err := index.Decode()
		if err != nil {
			return nil, err
		}
		d.layouts = append(d.layouts, layout)
		for _, position := range layout.ListInputColumns() {
			if slot := (encoding.ColumnSlot{Column: position, Slot: position}); !slices.Contains(slots, slot) {
				slots = append(slots, slot)
				slotCount = max(slotCount, slot.Slot+1)
			}
		}
	}
	primaryLayout, err := primary.Decode()
	if err != nil {
		return nil, err
	}
	d.row = make([]types.Datum, slotCount)
	d.decoder, err = encoding.NewDecoder(primaryLayout, slots)
	return d, err
}

func (d *rowDecoder) decode(key, value []byte) error {
	d.scratch = d.scratch[:0]
	return d.decoder.Decode(key, value, d.row, &d.scratch)
}

// deriver turns the entries of a primary index into those of another index.
type deriver struct {
	// Entry is the result of the last call of derive.
	encoding.Entry
	rows      *rowDecoder
	indexName string
}

func newDeriver(ctx context.Context, derivation *bulkpb.Derivation) (*deriver, error) {
	rows, err := newRowDecoder(derivation.GetPrimary(), derivation.GetIndex())
	entry := encoding.Entry{Computer: encoding.Computer{Interrupter: expr.NewInterrupter(ctx)}}
	return &deriver{Entry: entry, rows: rows, indexName: derivation.GetIndexName()}, err
}

func (d *deriver) derive(key, value []byte) (hasEntry bool, err error) {
	if err := d.rows.decode(key, value); err != nil {
		return false, err
	}
	return d.Encode(d.rows.layouts[0], d.indexName, d.rows.row)
}

// waitForSnapshot precedes the wait for a worker, so that a lagging replica occupies none.
// It does not keep the snapshot, which would pin memtables while the task is queued.
func (s *Service) waitForSnapshot(ctx context.Context, source *bulkpb.Source) error {
	snapshot, err := s.OpenSnapshot(ctx, source.GetSnapshot())
	if err == nil {
		snapshot.Close()
	}
	return err
}

// scanSource visits the entries of source on this store's replica.
func (s *Service) scanSource(ctx context.Context, source *bulkpb.Source, visit func(key, value []byte) error) error {
	snapshot, err := s.OpenSnapshot(ctx, source.GetSnapshot())
	if err != nil {
		return err
	}
	defer snapshot.Close()
	for _, span := range source.Spans {
		scanErr := snapshot.Scan(span.Start, span.End, func(key, value []byte) bool {
			err = visit(key, value)
			return err == nil
		})
		if err := cmp.Or(err, scanErr); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) sampleEntries(ctx context.Context, request *bulkpb.SampleRequest) (*bulkpb.SampleReply, error) {
	derived, err := newDeriver(ctx, request.Derivation)
	if err != nil {
		return nil, err
	}
	type sampledEntry struct {
		key       []byte
		sizeBytes uint64
	}
	var sample sampling.Sample[sampledEntry]
	reply := &bulkpb.SampleReply{Sample: &bulkpb.Sample{}}
	keepEntry := func(level int) {
		sample.Add(sampledEntry{job.CloneSampleKey(derived.Key), job.GetSortBytes(derived.Key, derived.Value)}, level)
		if sample.Len() > int(request.MaxKeyCount) {
			sample.Halve()
		}
	}
	// If each row has one entry, only the sampled ones are derived.
	addEntry := func(key, value []byte) (err error) {
		reply.EntryCount++
		if level, isKept := sample.Draw(); isKept && request.Derivation != nil {
			_, err = derived.derive(key, value)
			keepEntry(level)
		}
		return err
	}
	if layout := derived.rows.layouts[0]; layout.IsInverted() || layout.Computation != nil && layout.Computation.Predicate != nil {
		addEntry = func(key, value []byte) error {
			hasEntry, err := derived.derive(key, value)
			for ; hasEntry; hasEntry = derived.Advance() {
				reply.EntryCount++
				if level, isKept := sample.Draw(); isKept {
					keepEntry(level)
				}
			}
			return err
		}
	}
	if err := s.waitForSnapshot(ctx, request.Source); err != nil {
		return nil, err
	}
	err = s.workers.run(ctx, func() error { return s.scanSource(ctx, request.Source, addEntry) })
	for sampled := range sample.All() {
		reply.Sample.Keys = append(reply.Sample.Keys, sampled.key)
		reply.Sample.Weights = append(reply.Sample.Weights, sampled.sizeBytes*reply.EntryCount/uint64(sample.Len()))
	}
	return reply, err
}

func (s *Service) deriveEntries(ctx context.Context, request *bulkpb.DeriveRequest) (*bulkpb.Part, error) {
	derived, err := newDeriver(ctx, request.Derivation)
	if err != nil {
		return nil, err
	}
	plan, err := s.getJobRuns(request.JobId).plans.Get(ctx, job.Record{Meta: s.Meta, ID: request.JobId})
	if err != nil {
		return nil, err
	}
	if err := s.waitForSnapshot(ctx, request.Source); err != nil {
		return nil, err
	}
	var part *bulkpb.Part
	err = s.workers.runWithBuffer(ctx, func(buffer *sortedrun.Buffer) error {
		sender := job.NewSender(ctx, s.Node, plan, buffer)
		defer sender.Close()
		err := s.scanSource(ctx, request.Source, func(key, value []byte) error {
			hasEntry, err := derived.derive(key, value)
			for ; hasEntry && err == nil; hasEntry = derived.Advance() {
				err = sender.Add(derived.Key, derived.Value, 0)
			}
			return err
		})
		if err == nil {
			part, err = sender.Finish()
		}
		return err
	})
	return part, err
}
