package catalog

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
)

// The format version is the first byte of a stored descriptor. JSON follows it.
const (
	baseFormatVersion = 1
	// textFormatVersion is the last with definitions in plain SQL. The versions up to it only added fields.
	textFormatVersion  = 7
	boundFormatVersion = 8
	// latestFormatVersion marks a table with fields that release 0.4 would drop, so that its standbys and restores refuse it.
	latestFormatVersion = 9
)

// EncodeDescriptor returns the stored form of t. Meta keeps the table's ID and version beside it.
func (t *Table) EncodeDescriptor() ([]byte, error) {
	if err := checkEnumCopies(t); err != nil {
		return nil, err
	}
	version := byte(boundFormatVersion)
	if t.HasTextFormat {
		t, version = convertToTextFormat(t), textFormatVersion
	} else if t.NeedsClusterVersion5() {
		version = latestFormatVersion
	}
	body, err := json.Marshal(t.omitDefaultNames())
	if err != nil {
		return nil, fmt.Errorf("encode descriptor of table %q: %w", t.Name, err)
	}
	return verifyDescriptor(t, append([]byte{version}, body...))
}

// NeedsClusterVersion5 implements Entry.
func (t *Table) NeedsClusterVersion5() bool {
	return t.IsReadOnly || slices.ContainsFunc(t.Indexes, func(index *Index) bool { return index != nil && len(index.PrimaryIncludeColumns) > 0 })
}

// checkEnumCopies bounds the memory of encoding entry, each of whose columns holds a copy of its enum.
func checkEnumCopies(entry Entry) error {
	totalBytes := 0
	for _, column := range GetColumns(entry) {
		for _, dataType := range column.ListDefaultTypes() {
			totalBytes += dataType.GetStoredEnumBytes()
		}
	}
	return types.CheckStoredEnumBytes(totalBytes)
}

// verifyDescriptor returns the descriptor of entry if it can be decoded. No gateway could load a catalog with any other.
func verifyDescriptor(entry Entry, descriptor []byte) ([]byte, error) {
	if _, err := DecodeEntry(entry.GetID(), entry.GetVersion(), descriptor); err != nil {
		return nil, sqlerror.Newf(pgerrcode.InvalidObjectDefinition, "%s cannot be stored", DescribeEntry(entry)).WithDetail(err.Error())
	}
	return descriptor, nil
}

// DecodeDescriptor returns the table that descriptor describes, with its layouts built.
func DecodeDescriptor(id uint32, version uint64, descriptor []byte) (*Table, error) {
	if len(descriptor) == 0 || descriptor[0] < baseFormatVersion || descriptor[0] > latestFormatVersion {
		return nil, fmt.Errorf("descriptor of table %d does not have format version %d to %d", id, baseFormatVersion, latestFormatVersion)
	}
	table := &Table{ID: id, Version: version}
	stored := storedTable{Table: table}
	if err := json.Unmarshal(descriptor[1:], &stored); err != nil {
		return nil, fmt.Errorf("decode descriptor of table %d: %w", id, err)
	}
	if !table.hasValidIndexes() {
		return nil, fmt.Errorf("descriptor of table %d has no primary index, or an index with a missing column or an invalid bucket count", id)
	}
	if err := table.checkDefinitions(); err != nil {
		return nil, fmt.Errorf("decode descriptor of table %d: %w", id, err)
	}
	if descriptor[0] <= textFormatVersion {
		convertFromTextFormat(table)
	}
	stored.restoreDefaultNames()
	table.BuildLayouts()
	return table, nil
}

func (t *Table) hasValidIndexes() bool {
	isMissing := func(position int) bool { return position < 0 || position >= len(t.Columns) }
	isMissingKey := func(key KeyColumn) bool { return key.Expression == nil && isMissing(key.Position) }
	return len(t.Indexes) > 0 && !slices.ContainsFunc(t.Indexes, func(index *Index) bool {
		return index == nil || len(index.KeyColumns) == 0 || index.BucketCount < 0 || index.BucketCount > encoding.MaxBucketCount ||
			slices.ContainsFunc(index.KeyColumns, isMissingKey) || slices.ContainsFunc(index.ListDeclaredIncludeColumns(), isMissing)
	})
}

// BuildLayouts derives the Layout of every index from the other fields of t.
func (t *Table) BuildLayouts() {
	for position := range t.Columns {
		if column := &t.Columns[position]; column.Identity != IdentityNone {
			column.Sequence.SizeBytes = cmp.Or(column.SequenceObject.SizeBytes, int(column.Type.Size()))
		}
	}
	primary := t.GetPrimaryIndex()
	t.ComputedColumns, t.constraintNames = nil, t.listConstraintNames()
	for _, index := range t.Indexes {
		layout := &encoding.IndexLayout{IndexID: index.ID, IsUnique: index.Unique, HasEqualNulls: index.HasEqualNulls, BucketCount: index.BucketCount}
		layout.Computation = t.addComputation(index)
		keyPositions := index.ListKeyPositions()
		for _, column := range index.KeyColumns {
			layout.KeyColumns = append(layout.KeyColumns, t.NewKeyColumn(column))
		}
		if index.IsInverted {
			layout.KeyColumns, keyPositions = []encoding.KeyColumn{encoding.TermColumn}, nil
		}
		for _, column := range primary.KeyColumns {
			if !slices.Contains(keyPositions, column.Position) {
				layout.SuffixColumns = append(layout.SuffixColumns, t.NewKeyColumn(column))
				keyPositions = append(keyPositions, column.Position)
			}
		}
		for position, column := range t.Columns {
			isStored := index == primary || slices.Contains(index.IncludeColumns, position)
			if isStored && !slices.Contains(keyPositions, position) {
				layout.StoredColumns = append(layout.StoredColumns,
					encoding.StoredColumn{Column: position, Type: column.Type, Missing: column.Missing, IsDropped: column.IsDropped})
			}
		}
		index.Layout = layout
		if index.IsInverted {
			index.TermInputColumns = layout.ListInputColumns()
		}
	}
	t.oldRowPositions = t.findOldRowPositions()
}

// NewKeyColumn returns the encoding of a key column of t.
func (t *Table) NewKeyColumn(column KeyColumn) encoding.KeyColumn {
	return encoding.KeyColumn{
		Column: column.Position, Type: t.GetKeyType(column),
		IsDescending: column.Descending, NullsFirst: column.NullsFirst,
	}
}

// columnFields has the fields of Column without its JSON methods.
type columnFields Column

// storedColumn adds the stored forms of the fields that JSON cannot represent directly.
type storedColumn struct {
	columnFields
	types.StoredType
	// MissingValue is in PostgreSQL's binary format. It is absent for NULL.
	MissingValue *[]byte `json:"missing_value,omitempty"`
}

// MarshalJSON implements json.Marshaler.
func (c *Column) MarshalJSON() ([]byte, error) {
	stored := storedColumn{columnFields: columnFields(*c), StoredType: c.Type.Encode()}
	if !c.Missing.IsNull() {
		stored.MissingValue = new(types.GetOutputFunc(c.Type, types.BinaryFormat)([]byte{}, c.Missing, &types.Environment{}))
	}
	return json.Marshal(stored)
}

// UnmarshalJSON implements json.Unmarshaler. It enforces no limit on types or values: one refusal would make the
// whole catalog unreadable.
func (c *Column) UnmarshalJSON(data []byte) (err error) {
	var stored storedColumn
	if err := json.Unmarshal(data, &stored); err != nil {
		return err
	}
	*c = Column(stored.columnFields)
	c.Type, err = stored.Decode()
	if err != nil {
		return fmt.Errorf("column %q: %w", c.Name, err)
	}
	if stored.MissingValue != nil {
		c.Missing, err = types.DecodeStoredValue(c.Type, *stored.MissingValue)
	}
	return err
}
