package backup

import (
	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
)

// MoveSpan returns the span from start up to end, in the index with indexID.
func MoveSpan(start, end []byte, indexID uint32) *storepb.Span {
	// The last span of an index ends at the start of the next.
	endIndexID := indexID + encoding.GetIndexID(end) - encoding.GetIndexID(start)
	return &storepb.Span{Start: encoding.ReplaceIndexID(start, indexID), End: encoding.ReplaceIndexID(end, endIndexID)}
}

// SumSizes returns the estimated size of extents.
func SumSizes(extents []*bulkpb.BackupExtent) (sizeBytes uint64) {
	for _, extent := range extents {
		sizeBytes += extent.SizeBytes
	}
	return sizeBytes
}
