package bulkpb

import (
	"fmt"
	"slices"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
)

// EncodeLayout returns the message for layout.
func EncodeLayout(layout *encoding.IndexLayout) *Layout {
	encoded := &Layout{
		IndexId: layout.IndexID, IsUnique: layout.IsUnique, HasEqualNulls: layout.HasEqualNulls, BucketCount: uint32(layout.BucketCount),
		KeyColumns: encodeKeyColumns(layout.KeyColumns), SuffixColumns: encodeKeyColumns(layout.SuffixColumns),
		Computation: layout.Computation.Encode(),
	}
	for _, column := range layout.StoredColumns {
		encoded.StoredColumns = append(encoded.StoredColumns, &Column{
			Position: uint32(column.Column), TypeOid: column.Type.GetPhysicalType().OID(), TypeModifier: column.Type.Modifier(),
			PackedMissingValue: column.Missing.AppendPacked(nil),
		})
	}
	return encoded
}

func encodeKeyColumns(columns []encoding.KeyColumn) (encoded []*Column) {
	for _, column := range columns {
		encoded = append(encoded, &Column{
			Position: uint32(column.Column), TypeOid: column.Type.GetPhysicalType().OID(), TypeModifier: column.Type.Modifier(),
			IsDescending: column.IsDescending, NullsFirst: column.NullsFirst,
		})
	}
	return encoded
}

// Decode is the inverse of EncodeLayout.
func (l *Layout) Decode() (_ *encoding.IndexLayout, err error) {
	layout := &encoding.IndexLayout{IndexID: l.GetIndexId(), IsUnique: l.GetIsUnique(), HasEqualNulls: l.GetHasEqualNulls(), BucketCount: int(l.GetBucketCount())}
	for index, column := range l.ListColumns() {
		columnType, isKnown := types.LookupOID(column.TypeOid, column.TypeModifier)
		key := encoding.KeyColumn{Column: int(column.Position), Type: columnType, IsDescending: column.IsDescending, NullsFirst: column.NullsFirst}
		switch {
		case !isKnown:
			return nil, fmt.Errorf("column %d of index %d has unknown type OID %d", column.Position, l.IndexId, column.TypeOid)
		case index < len(l.KeyColumns):
			layout.KeyColumns = append(layout.KeyColumns, key)
		case index < len(l.KeyColumns)+len(l.SuffixColumns):
			layout.SuffixColumns = append(layout.SuffixColumns, key)
		default:
			missing, _ := types.ReadPacked(column.PackedMissingValue, 0)
			layout.StoredColumns = append(layout.StoredColumns, encoding.StoredColumn{Column: key.Column, Type: columnType, Missing: missing})
		}
	}
	layout.Computation, err = encoding.DecodeComputation(l.GetComputation())
	return layout, err
}

// ListColumns returns the key, suffix and stored columns.
func (l *Layout) ListColumns() []*Column {
	return slices.Concat(l.GetKeyColumns(), l.GetSuffixColumns(), l.GetStoredColumns())
}
