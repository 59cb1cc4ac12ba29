package catalog

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/data/types"
)

// Sequence maps the values Origin+1, Origin+2, ... of a durable counter to First, First+Increment, ...
type Sequence struct {
	CounterID uint32 `json:"counter_id"`
	Origin    uint64 `json:"origin,omitempty"`
	// Start is the declared START WITH. First differs from it after RESTART WITH or setval.
	Start int64 `json:"start"`
	First int64 `json:"first"`
	// SkipsFirst reports that First counts as handed out.
	SkipsFirst bool  `json:"skips_first,omitempty"`
	Increment  int64 `json:"increment"`
	// Min and Max are nil for the default of the type and the direction.
	Min    *int64 `json:"min,omitempty"`
	Max    *int64 `json:"max,omitempty"`
	Cycles bool   `json:"cycles,omitempty"`
	// SizeBytes is that of the integer type. BuildLayouts derives it for the sequence of a column.
	SizeBytes int `json:"size,omitempty"`
}

// ColumnSequence has what makes the Sequence of a column an Object. Its zero values stand for the defaults.
type ColumnSequence struct {
	ID   uint32 `json:"id,omitempty"`
	Name string `json:"name,omitempty"`
	// IsSerial makes the column appear to have a default of nextval, and not an identity.
	IsSerial bool `json:"serial,omitempty"`
	// SizeBytes is set if ALTER SEQUENCE has given the sequence another type than the column's.
	SizeBytes int `json:"size,omitempty"`
	Properties
}

// GetCounterName returns the name of the sequence's counter in meta.
func (s *Sequence) GetCounterName() string {
	return metapb.SequenceCounterPrefix + strconv.FormatUint(uint64(s.CounterID), 10)
}

// GetType returns the type of the values.
func (s *Sequence) GetType() types.Type {
	return [...]types.Type{2: types.Int2, 4: types.Int4, 8: types.Int8}[s.SizeBytes]
}

// GetTypeMaximum returns the highest value of the type.
func (s *Sequence) GetTypeMaximum() int64 { return math.MaxInt64 >> (64 - 8*s.SizeBytes) }

// GetBounds returns MINVALUE and MAXVALUE, limited to the type. They can exceed that of a column, which the sequence follows.
func (s *Sequence) GetBounds() (low, high int64) {
	low, high = s.GetDeclaredBounds()
	limit := s.GetTypeMaximum()
	return min(max(low, -limit-1), limit-1), min(max(high, -limit), limit)
}

// GetDeclaredBounds returns MINVALUE and MAXVALUE.
func (s *Sequence) GetDeclaredBounds() (low, high int64) {
	low, high = 1, s.GetTypeMaximum()
	if s.Increment < 0 {
		low, high = -high-1, -1
	}
	return *cmp.Or(s.Min, &low), *cmp.Or(s.Max, &high)
}

// ChangeSize gives the sequence another integer type. A bound that was the limit of the previous type follows it.
func (s *Sequence) ChangeSize(sizeBytes int) {
	previousLimit := s.GetTypeMaximum()
	s.SizeBytes = sizeBytes
	if s.Max != nil && *s.Max == previousLimit {
		s.Max = new(s.GetTypeMaximum())
	}
	if s.Min != nil && *s.Min == -previousLimit-1 {
		s.Min = new(-s.GetTypeMaximum() - 1)
	}
}

// FormatOptions returns the options of CREATE SEQUENCE other than the type.
func (s *Sequence) FormatOptions() string {
	low, high := s.GetBounds()
	text := fmt.Sprintf("START WITH %d INCREMENT BY %d", min(max(s.Start, low), high), s.Increment)
	if s.Min != nil {
		text += fmt.Sprintf(" MINVALUE %d", low)
	}
	if s.Max != nil {
		text += fmt.Sprintf(" MAXVALUE %d", high)
	}
	if s.Cycles {
		text += " CYCLE"
	}
	return text
}

// formatIdentityOptions returns the options of the sequence of c, limited to what the type of c allows.
func (c *Column) formatIdentityOptions() string {
	limited := c.Sequence
	limited.SizeBytes = min(limited.SizeBytes, int(c.Type.Size()))
	return limited.FormatOptions()
}

// GetSequenceID returns the ID of the column's sequence as an Object.
func (c *Column) GetSequenceID() uint32 { return cmp.Or(c.SequenceObject.ID, c.Sequence.CounterID) }

// HasVisibleSequence reports whether SQL can name the column's sequence.
func (c *Column) HasVisibleSequence() bool { return c.Identity != IdentityNone && !c.Hidden }

// GetSequenceName returns the name of the sequence of the column at position.
func (t *Table) GetSequenceName(position int) string {
	return cmp.Or(t.Columns[position].SequenceObject.Name, t.deriveSequenceName(&t.Columns[position]))
}

func (t *Table) deriveSequenceName(c *Column) string { return t.Name + "_" + c.Name + "_seq" }

// ListSequenceObjects returns the sequences of the identity and serial columns. They are stored as part of t.
func (t *Table) ListSequenceObjects() (objects []*Object) {
	for position := range t.Columns {
		if column := &t.Columns[position]; column.HasVisibleSequence() {
			object := &Object{
				ID: column.GetSequenceID(), Kind: KindSequence, Name: t.GetSequenceName(position), Properties: column.SequenceObject.Properties,
				Dependencies: []Dependency{{ID: t.ID, Columns: []int{position}, IsAutomatic: true}}, Sequence: new(column.Sequence), IsInTable: true,
			}
			object.Schema, object.OwnerID = t.Schema, t.OwnerID
			objects = append(objects, object)
		}
	}
	return objects
}

// FindOwningColumn returns the column that a sequence is OWNED BY, or a nil table.
func (c *Catalog) FindOwningColumn(sequence *Object) (table *Table, position int) {
	if len(sequence.Dependencies) == 0 {
		return nil, 0
	}
	table, _ = c.GetEntry(sequence.Dependencies[0].ID).(*Table)
	return table, sequence.Dependencies[0].Columns[0]
}

// CheckSequenceWritable refuses nextval and setval of a sequence with the option read_only, or whose table has it.
func (c *Catalog) CheckSequenceWritable(sequence *Object) error {
	if table, _ := c.FindOwningColumn(sequence); table != nil && table.IsReadOnly {
		return table.CheckWritable()
	} else if sequence.IsReadOnly {
		return newReadOnlyError("sequence", sequence)
	}
	return nil
}

// ListSequences returns all sequences, with those inside tables.
func (c *Catalog) ListSequences() []*Object {
	sequences := append(c.ListObjects(KindSequence), filterEntries[*Object](slices.Collect(maps.Values(c.columnSequences)))...)
	slices.SortFunc(sequences, func(a, b *Object) int { return cmp.Compare(a.ID, b.ID) })
	return sequences
}

func newNextValueCall(sequence *Object) Definition {
	return Definition{Parts: []Part{{Text: "nextval("}, {Kind: PartSequence, ID: sequence.ID}, {Text: "::regclass)"}}}
}

// SetNextValueDefault makes the column's default the next value of sequence.
func (c *Column) SetNextValueDefault(sequence *Object) {
	c.Default, c.DefaultDependencies = newNextValueCall(sequence), []Dependency{{ID: sequence.ID, Name: FormatName(sequence)}}
}
