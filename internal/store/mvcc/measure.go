package mvcc

import (
	"bytes"
	"context"
	"fmt"

	"ordex/internal/store/disk"
	"ordex/internal/store/storepb"
)

const (
	// maxSplitKeys bounds the split keys of one span.
	maxSplitKeys = 1 << 16
	// cancelCheckKeys is the number of keys between checks of the context.
	cancelCheckKeys = 4096
)

// Measure returns the logical size of the newest committed entries in each span, and split keys.
func (g *Group) Measure(ctx context.Context, request *storepb.MeasureRequest) (*storepb.MeasureReply, error) {
	var cursor disk.Cursor
	cursor.Open(g.engine.db, disk.ReadView)
	defer cursor.Close()
	reply := &storepb.MeasureReply{}
	for _, span := range request.Spans {
		if !isValidSpan(span.Start, span.End) {
			return nil, fmt.Errorf("invalid span [%x, %x)", span.Start, span.End)
		}
		meter := spanMeter{size: &storepb.SpanSize{}, splitBytes: request.SplitBytes}
		cursor.Scan(g.getSpace(spaceVersions), span.Start, span.End, disk.MaxTimestamp, false, func(version disk.Version) bool {
			if value, isLive := getLiveValue(version.Value); isLive {
				meter.add(version.Key, len(value))
			}
			return meter.size.KeyCount%cancelCheckKeys != 0 || ctx.Err() == nil
		})
		reply.Sizes = append(reply.Sizes, meter.size)
	}
	if err := cursor.Err(); err != nil {
		return nil, err
	}
	return reply, ctx.Err()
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
