package mvcc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/store/disk"
)

const (
	// maxSplitKeys bounds the split keys of one span.
	maxSplitKeys = 1 << 16
	// pacedKeyCount is the number of keys after which a background scan checks its context and its pacer.
	pacedKeyCount = 256
)

// entrySizes yields ascending keys with the lengths of their values.
type entrySizes = iter.Seq2[[]byte, int]

// Measure returns the logical size of the newest entries in each span, and split keys. Intents count
// as entries, so that a load is measured in full as soon as it has committed.
func (g *Group) Measure(ctx context.Context, request *storepb.MeasureRequest) (*storepb.MeasureReply, error) {
	reply := &storepb.MeasureReply{}
	pacer := g.engine.db.NewTaskPacer()
	for _, span := range request.Spans {
		pacer.PauseIfDue()
		if !isValidSpan(span.Start, span.End) {
			return nil, fmt.Errorf("invalid span [%x, %x)", span.Start, span.End)
		}
		reply.Sizes = append(reply.Sizes, g.measureSpan(ctx, span, request.SplitBytes, &pacer))
	}
	return reply, errors.Join(g.engine.db.Err(), ctx.Err())
}

func (g *Group) measureSpan(ctx context.Context, span *storepb.Span, splitBytes uint64, pacer *disk.TaskPacer) *storepb.SpanSize {
	// The sources are captured in the order in which a write passes through them, so none is missed.
	inMemory := g.intents.ListValuesInMemory(span)
	var spilled, committed disk.Cursor
	for _, cursor := range []*disk.Cursor{&spilled, &committed} {
		cursor.Open(g.engine.db, disk.ReadView)
		defer cursor.Close()
	}

	entries := mergeEntrySizes(func(yield func([]byte, int) bool) {
		g.intents.ScanSpilledValues(&spilled, span, yield)
	}, func(yield func([]byte, int) bool) {
		for _, found := range inMemory {
			if !yield(found.Key, len(found.Value)) {
				return
			}
		}
	})
	entries = mergeEntrySizes(entries, func(yield func([]byte, int) bool) {
		committed.Scan(g.getSpace(spaceVersions), span.Start, span.End, disk.MaxTimestamp, false, func(version disk.Version) bool {
			value, exists := getLiveValue(version.Value)
			return !exists || yield(version.Key, len(value))
		})
	})
	meter := spanMeter{size: &storepb.SpanSize{}, splitBytes: splitBytes}
	for key, valueBytes := range entries {
		if meter.add(key, valueBytes); meter.size.KeyCount%pacedKeyCount != 0 {
			continue
		}
		if pacer.PauseIfDue(); ctx.Err() != nil {
			break
		}
	}
	return meter.size
}

// mergeEntrySizes yields each key once, with its size in newer if it has one there. Only newer pays
// for a coroutine switch per key.
func mergeEntrySizes(newer, older entrySizes) entrySizes {
	return func(yield func([]byte, int) bool) {
		next, stop := iter.Pull2(newer)
		defer stop()
		newKey, newSize, hasNew := next()
		for key, size := range older {
			isReplaced := false
			for ; hasNew && bytes.Compare(newKey, key) <= 0; newKey, newSize, hasNew = next() {
				if isReplaced = bytes.Equal(newKey, key); !yield(newKey, newSize) {
					return
				}
			}
			if !isReplaced && !yield(key, size) {
				return
			}
		}
		for hasNew && yield(newKey, newSize) {
			newKey, newSize, hasNew = next()
		}
	}
}

// spanMeter sums the ascending entries of a span and chooses its split keys.
type spanMeter struct {
	size       *storepb.SpanSize
	splitBytes uint64
	// prefix is that of the previous key.
	prefix []byte
}

func (m *spanMeter) add(key []byte, valueBytes int) {
	size, prefix := m.size, getPrefix(key)
	// Measuring from the ideal position keeps the parts equal when one split comes late.
	splitAt := m.splitBytes * uint64(len(size.SplitKeys)+1)
	if m.splitBytes != 0 && size.Bytes >= splitAt && len(size.SplitKeys) < maxSplitKeys {
		if !bytes.Equal(prefix, m.prefix) {
			size.SplitKeys = append(size.SplitKeys, bytes.Clone(prefix))
		} else if size.Bytes >= splitAt+m.splitBytes/4 {
			size.SplitKeys = append(size.SplitKeys, bytes.Clone(key))
		}
	}
	m.prefix = append(m.prefix[:0], prefix...)
	size.Bytes += uint64(len(key) + valueBytes)
	size.KeyCount++
}
