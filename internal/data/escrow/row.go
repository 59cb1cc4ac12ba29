package escrow

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/types"
)

// Row is a stored value whose fields can be updated.
type Row struct {
	formatVersion byte
	fields        []types.Datum
}

// ParseRow returns views of the fields of a stored value. A malformed value has none.
func ParseRow(value []byte) (row Row) {
	for offset := 1; offset < len(value); {
		var field types.Datum
		if field, offset = types.ReadPacked(value, offset); offset < 0 {
			return Row{}
		}
		row.formatVersion, row.fields = value[0], append(row.fields, field)
	}
	return row
}

// Encode returns the stored value.
func (r Row) Encode() []byte {
	value := append(make([]byte, 0, 64), r.formatVersion)
	for _, field := range r.fields {
		value = field.AppendPacked(value)
	}
	return value
}

// HasFields reports whether the row has every field of update, with a number of the delta's kind where it adds. No update changes that.
func (r Row) HasFields(update *Update) bool {
	for index := range update.Additions {
		addition := &update.Additions[index]
		if addition.Field >= len(r.fields) {
			return false
		}
		if _, isComparable := (Number{r.fields[addition.Field]}).compare(addition.Delta); !isComparable {
			return false
		}
	}
	return !slices.ContainsFunc(update.Assignments, func(assignment Assignment) bool { return assignment.Field >= len(r.fields) })
}

// Apply makes an update for which HasFields is true. It ignores the bounds, and reports false after an overflow.
func (r Row) Apply(update *Update) (isValid bool) {
	isValid = true
	for index := range update.Additions {
		field := &r.fields[update.Additions[index].Field]
		*field = Number{*field}.Add(update.Additions[index].Delta).Datum
		isValid = isValid && !field.IsNull()
	}
	for _, assignment := range update.Assignments {
		r.fields[assignment.Field] = assignment.Value
	}
	return isValid
}
