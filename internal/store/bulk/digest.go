package bulk

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/base/varint"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
)

// digestEntries digests what a query would read, so it does not depend on where a replica keeps it (I19).
func (s *Service) digestEntries(ctx context.Context, request *bulkpb.DigestRequest) (*bulkpb.DigestReply, error) {
	rows, err := newRowDecoder(request.Primary, request.Indexes...)
	if err != nil {
		return nil, err
	}
	reply := &bulkpb.DigestReply{Stored: &bulkpb.Digest{}}
	for range rows.layouts {
		reply.Derived = append(reply.Derived, &bulkpb.Digest{})
	}
	derived := encoding.Entry{Computer: encoding.Computer{Interrupter: expr.NewInterrupter(ctx), HasStoredEntry: true}}
	var erased []byte
	addEntry := func(key, value []byte) error {
		if len(request.DroppedPositions) > 0 {
			erased = encoding.AppendWithNullFields(erased[:0], value, request.DroppedPositions)
			value = erased
		}
		reply.Stored.AddEntry(key, value)
		if len(rows.layouts) == 0 {
			return nil
		}
		if err := rows.decode(key, value); err != nil {
			return fmt.Errorf("row %s: %w", encoding.FormatKey(key), err)
		}
		for index, layout := range rows.layouts {
			hasEntry, err := derived.Encode(layout, "", rows.row)
			if err != nil {
				return fmt.Errorf("row %s: %w", encoding.FormatKey(key), err)
			}
			for ; hasEntry; hasEntry = derived.Advance() {
				reply.Derived[index].AddEntry(derived.Key, derived.Value)
			}
		}
		return nil
	}
	if err := s.waitForSnapshot(ctx, request.Source); err != nil {
		return nil, err
	}
	return reply, s.workers.run(ctx, func() error { return s.scanSource(ctx, request.Source, addEntry) })
}

// digestLayout reads no segment file. Two replicas with intact files and the same result have the same entries.
func (s *Service) digestLayout(ctx context.Context, source *bulkpb.Source) (*bulkpb.Digest, error) {
	snapshot, err := s.OpenSnapshot(ctx, source.GetSnapshot())
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	digest := &bulkpb.Digest{}
	var stored []byte
	for _, span := range source.Spans {
		for _, extent := range snapshot.ListExtents(span.Start, span.End) {
			digest.AddEntry(extent.File.Checksum[:], varint.AppendBytes(varint.AppendBytes(nil, extent.Start), extent.End))
		}
		err = errors.Join(err, snapshot.ScanDelta(span.Start, span.End, func(key, value []byte, isLive bool) bool {
			stored = append(strconv.AppendBool(stored[:0], isLive), value...)
			digest.AddEntry(key, stored)
			return true
		}))
	}
	return digest, err
}
