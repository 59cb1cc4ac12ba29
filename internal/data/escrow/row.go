package escrow

import (
	"cmp"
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

// RecordReplacedValues returns a copy of total for Rebase. Each assignment has the value in r that it replaces or, if previous,
// the transaction's last such copy, assigns that field too, the value there.
func (r Row) RecordReplacedValues(total, previous *Update) *Update {
	recorded := &Update{Additions: total.Additions}
	for _, assignment := range total.Assignments {
		recorded.Assignments = append(recorded.Assignments, *cmp.Or(previous.findAssignment(assignment.Field), &Assignment{assignment.Field, r.fields[assignment.Field]}))
	}
	return recorded
}

// Rebase returns r, which update has produced from an outdated row, with the updates of other transactions that later has. later has been
// produced by laterUpdate, which is update or the result of RecordReplacedValues for a later total. r keeps the fields that update assigns.
func (r Row) Rebase(update *Update, later Row, laterUpdate *Update) Row {
	if !r.HasFields(laterUpdate) || !later.HasFields(laterUpdate) {
		return r
	}
	rebased := Row{r.formatVersion, append(slices.Clone(later.fields), r.fields[min(len(later.fields), len(r.fields)):]...)}
	for _, assignment := range laterUpdate.Assignments {
		rebased.fields[assignment.Field] = assignment.Value
		if update.assignsField(assignment.Field) {
			rebased.fields[assignment.Field] = r.fields[assignment.Field]
		}
	}
	for _, addition := range laterUpdate.Additions {
		number := Number{later.fields[addition.Field]}.Subtract(addition.Delta)
		if earlier := update.findAddition(addition.Field); earlier != nil {
			number = number.Add(earlier.Delta)
		}
		rebased.fields[addition.Field] = number.removeScaleOf(addition.Delta, Number{r.fields[addition.Field]}).Datum
	}
	return rebased
}

// FillNulls returns r, with the field of other in place of each NULL.
func (r Row) FillNulls(other Row) Row {
	for index := range min(len(r.fields), len(other.fields)) {
		if r.fields[index].IsNull() {
			r.fields[index] = other.fields[index]
		}
	}
	return r
}
