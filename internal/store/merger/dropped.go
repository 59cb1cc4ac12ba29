package merger

import (
	"bytes"
	"context"
	"slices"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/layout"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

// droppedData removes the dropped columns and indexes of an EraseRequest from entries.
type droppedData struct {
	// positions has the dropped fields by index ID, and nil for an index that is dropped as a whole.
	positions map[uint32][]uint32
	value     []byte
}

func newDroppedData(request *storepb.EraseRequest) *droppedData {
	d := &droppedData{positions: map[uint32][]uint32{}}
	for _, fields := range request.GetDroppedFields() {
		if len(fields.Positions) > 0 {
			d.positions[fields.IndexId] = fields.Positions
		}
	}
	for _, indexID := range request.GetDroppedIndexIds() {
		d.positions[indexID] = nil
	}
	return d
}

// filterEntry returns entry without dropped data. Its value is valid until the next call.
func (d *droppedData) filterEntry(entry layout.Entry) layout.Entry {
	switch positions, hasDroppedData := d.positions[encoding.GetIndexID(entry.Key)]; {
	case positions != nil:
		d.value = encoding.AppendWithNullFields(d.value[:0], entry.Value, positions)
		entry.Value = d.value
	case hasDroppedData:
		entry.IsLive = false
	}
	return entry
}

// isInFile reports whether filterEntry changes an entry of file.
func (d *droppedData) isInFile(ctx context.Context, file *files.File) (bool, error) {
	for indexID := range d.positions {
		entries := segment.NewIterator(file.Device, file.Index, segment.IteratorOptions{
			Start: encoding.AppendIndexID(nil, indexID), End: encoding.AppendIndexID(nil, indexID+1),
		})
		for isValid := entries.First(); isValid && ctx.Err() == nil; isValid = entries.Next() {
			filtered := d.filterEntry(layout.Entry{Key: entries.Key(), Value: entries.Value(), IsLive: true})
			if !filtered.IsLive || !bytes.Equal(filtered.Value, entries.Value()) {
				return true, nil
			}
		}
		if entries.Err() != nil {
			return false, entries.Err()
		}
	}
	return false, ctx.Err()
}

// AppendIndexIDs adds the indexes that have entries in the files of group to the sorted indexIDs.
func AppendIndexIDs(indexIDs []uint32, group *mvcc.Group) ([]uint32, error) {
	view := group.AcquireView()
	defer view.Release()
	for _, file := range view.ListFiles() {
		if err := file.Err(); err != nil {
			return nil, err
		}
		properties := file.Index.Properties()
		indexID, lastID := encoding.GetIndexID(properties.FirstKey), encoding.GetIndexID(properties.LastKey)
		entries := segment.NewIterator(file.Device, file.Index, segment.IteratorOptions{})
		indexIDs = append(indexIDs, indexID)
		for indexID < lastID && entries.SeekGE(encoding.AppendIndexID(nil, indexID+1)) {
			indexID = encoding.GetIndexID(entries.Key())
			indexIDs = append(indexIDs, indexID)
		}
		if err := entries.Err(); err != nil {
			return nil, err
		}
	}
	slices.Sort(indexIDs)
	return slices.Compact(indexIDs), nil
}
