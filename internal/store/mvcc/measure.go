package mvcc

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"math"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/layout"
)

const (
	// maxSplitKeys bounds the split keys of one span.
	maxSplitKeys = 1 << 16
	// The files of a span are read, and not estimated, if a part has fewer than minEstimatedPartBytes in them.
	minEstimatedPartBytes = 16 * segment.UnitSize
	// samplesPerPart is the number of candidates for each split key.
	samplesPerPart = 32
)

// weight is the size of the entries from one key up to the next that is yielded. A deletion has a negative one.
type weight struct{ byteCount, keyCount int64 }

// weights yields ascending keys.
type weights = iter.Seq2[[]byte, weight]

// Measure returns the logical size of the newest entries in each span, and split keys. Intents count
// as entries, so that a load is measured in full as soon as it has committed. Large files are estimated
// from their indexes, and an unsettled update of one of their rows counts twice.
func (g *Group) Measure(ctx context.Context, request *storepb.MeasureRequest) (*storepb.MeasureReply, error) {
	reply, pacer := &storepb.MeasureReply{}, g.engine.newUrgentScanPacer(ctx)
	for _, span := range request.Spans {
		if err := checkSpan(span.Start, span.End); err != nil {
			return nil, err
		}
		meter := spanMeter{group: g, span: span, splitBytes: int64(min(request.SplitBytes, math.MaxInt64/(2*maxSplitKeys))), pacer: &pacer}
		if err := errors.Join(meter.measure(), pacer.step(segment.UnitSize)); err != nil {
			return nil, err
		}
		reply.Sizes = append(reply.Sizes, &storepb.SpanSize{
			Bytes: uint64(max(meter.total.byteCount, 0)), KeyCount: uint64(max(meter.total.keyCount, 0)), SplitKeys: meter.splitKeys,
			FileBytes:        uint64(meter.settled.Size) + g.engine.db.EstimateVersionBytes(g.getSpace(spaceVersions), span.Start, span.End),
			DeletedFileBytes: meter.estimateDeletedFileBytes(),
		})
	}
	return reply, nil
}

// spanMeter sums the entries of a span and chooses its split keys.
type spanMeter struct {
	group      *Group
	span       *storepb.Span
	splitBytes int64
	pacer      *scanPacer
	view       *View
	delta      disk.Cursor
	cursor     layout.Cursor

	total     weight
	settled   segment.Estimate
	splitKeys [][]byte
	// prefix is that of the previous key.
	prefix []byte
}

func (m *spanMeter) measure() error {
	// The sources are captured in the order in which a write passes through them, so none is missed.
	var spilled disk.Cursor
	defer spilled.Close()
	unresolved := m.listIntents(&spilled)
	m.view, _ = m.group.openView(&m.delta)
	defer m.delta.Close()
	defer m.view.Release()
	if m.view.IsCleared() {
		return ErrNotApplied
	}
	m.cursor.Reset(m.view.List, &m.delta, m.group.getSpace(spaceVersions))
	extents := m.view.ListSettled(m.span.Start, m.span.End)
	var settled segment.Estimate
	for _, extent := range extents {
		if err := extent.File.Err(); err != nil {
			return err
		}
		settled = settled.Add(extent.EstimateSettled())
	}
	m.settled = settled
	partBytes := settled.Size
	if m.splitBytes != 0 {
		partBytes /= max(settled.LogicalBytes/m.splitBytes, 1)
	}
	if partBytes < minEstimatedPartBytes {
		return errors.Join(m.addAll(mergeWeights(unresolved, m.scanEntries, false)), spilled.Err(), m.cursor.Err())
	}
	unsettled := mergeWeights(unresolved, m.listVersions(settled.LogicalBytes/max(settled.EntryCount, 1)), false)
	err := m.addAll(mergeWeights(m.sampleFiles(extents), unsettled, true))
	m.alignSplitKeys()
	return errors.Join(err, spilled.Err(), m.cursor.Err())
}

// estimateDeletedFileBytes follows measure.
func (m *spanMeter) estimateDeletedFileBytes() uint64 {
	liveFraction := float64(max(m.total.byteCount, 0)) / float64(max(m.settled.LogicalBytes, 1))
	return uint64(float64(m.settled.Size) * max(1-liveFraction, 0))
}

// listIntents captures the intents that have a value, and opens spilled to read them.
func (m *spanMeter) listIntents(spilled *disk.Cursor) weights {
	table := &m.group.intents
	inMemory := table.ListValuesInMemory(m.span)
	spilled.Open(m.group.engine.db, disk.ReadView)
	return mergeWeights(func(yield func([]byte, weight) bool) {
		table.ScanSpilledValues(spilled, m.span, func(key []byte, valueBytes int) bool { return yield(key, weight{int64(len(key) + valueBytes), 1}) })
	}, func(yield func([]byte, weight) bool) {
		for _, write := range inMemory {
			if !yield(write.Key, weight{int64(len(write.Key) + len(write.Value)), 1}) {
				return
			}
		}
	}, false)
}

func (m *spanMeter) scanEntries(yield func([]byte, weight) bool) {
	m.cursor.Scan(m.span.Start, m.span.End, disk.MaxTimestamp, false, func(entry layout.Entry) bool {
		if !entry.IsLive {
			return yield(entry.Key, weight{})
		}
		return yield(entry.Key, weight{int64(entry.Size()), 1})
	})
}

// listVersions yields the delta. A tombstone above a file removes an entry of meanEntryBytes.
func (m *spanMeter) listVersions(meanEntryBytes int64) weights {
	return func(yield func([]byte, weight) bool) {
		m.delta.Scan(m.group.getSpace(spaceVersions), m.span.Start, m.span.End, disk.MaxTimestamp, false, func(stored disk.Version) bool {
			switch version := layout.DecodeVersion(stored); {
			case version.IsLive:
				return yield(version.Key, weight{int64(version.Size()), 1})
			case m.view.Find(version.Key).MayHoldKey(version.Key):
				return yield(version.Key, weight{-meanEntryBytes, -1})
			default:
				return yield(version.Key, weight{})
			}
		})
	}
}

// sampleFiles yields page boundaries, without I/O.
func (m *spanMeter) sampleFiles(extents []layout.Extent) weights {
	return func(yield func([]byte, weight) bool) {
		for _, extent := range extents {
			index, start, sampleCount := extent.File.Index, extent.Start, int64(1)
			if m.splitBytes != 0 {
				sampleCount += samplesPerPart * extent.EstimateSettled().LogicalBytes / m.splitBytes
			}
			for ; sampleCount > 0; sampleCount-- {
				end := index.FindSplitKey(start, extent.End, 1/float64(sampleCount))
				if end == nil || sampleCount == 1 {
					end, sampleCount = extent.End, 1
				}
				estimate := index.EstimateSpan(start, end)
				if !yield(start, weight{estimate.LogicalBytes, estimate.EntryCount}) {
					return
				}
				start = end
			}
		}
	}
}

// mergeWeights yields both sequences in order. Unless keepsBoth, first replaces the same key in second.
// Only first pays for a coroutine switch per key.
func mergeWeights(first, second weights, keepsBoth bool) weights {
	return func(yield func([]byte, weight) bool) {
		next, stop := iter.Pull2(first)
		defer stop()
		firstKey, firstWeight, hasFirst := next()
		for key, keyWeight := range second {
			isReplaced := false
			for ; hasFirst && bytes.Compare(firstKey, key) <= 0; firstKey, firstWeight, hasFirst = next() {
				isReplaced = !keepsBoth && bytes.Equal(firstKey, key)
				if !yield(firstKey, firstWeight) {
					return
				}
			}
			if !isReplaced && !yield(key, keyWeight) {
				return
			}
		}
		for hasFirst && yield(firstKey, firstWeight) {
			firstKey, firstWeight, hasFirst = next()
		}
	}
}

func (m *spanMeter) addAll(entries weights) error {
	for key, keyWeight := range entries {
		if keyWeight.keyCount > 0 && m.splitBytes != 0 && len(m.splitKeys) < maxSplitKeys {
			m.considerSplit(key)
		}
		m.total.byteCount += keyWeight.byteCount
		m.total.keyCount += keyWeight.keyCount
		if err := m.pacer.step(len(key)); err != nil {
			return err
		}
	}
	return nil
}

func (m *spanMeter) considerSplit(key []byte) {
	// Measuring from the ideal position keeps the parts equal when one split comes late.
	excessBytes, prefix := m.total.byteCount-m.splitBytes*int64(len(m.splitKeys)+1), key[:encoding.GetPrefixLength(key)]
	if excessBytes >= 0 && !bytes.Equal(prefix, m.prefix) {
		m.splitKeys = append(m.splitKeys, bytes.Clone(prefix))
	} else if excessBytes >= m.splitBytes/4 {
		m.splitKeys = append(m.splitKeys, bytes.Clone(key))
	}
	m.prefix = append(m.prefix[:0], prefix...)
}

// alignSplitKeys replaces each split key, which may be a page boundary inside a column, by the next settled key
// or its first column. That costs one page each.
func (m *spanMeter) alignSplitKeys() {
	aligned, previous := m.splitKeys[:0], m.span.Start
	for _, key := range m.splitKeys {
		isWholePrefix := encoding.HasWholePrefix(key)
		if !isWholePrefix || encoding.GetPrefixLength(key) < len(key) {
			key = m.cursor.CompleteSettledKey(key)
		}
		if !isWholePrefix {
			key = key[:encoding.GetPrefixLength(key)]
		}
		if bytes.Compare(previous, key) < 0 && bytes.Compare(key, m.span.End) < 0 {
			previous = bytes.Clone(key)
			aligned = append(aligned, previous)
		}
	}
	m.splitKeys = aligned
}
