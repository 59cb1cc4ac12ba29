// Package escrow defines the updates of a row that commute: additions to numbers within bounds, and assignments that no
// concurrent update reads. It works on the fields of stored values. See docs/internals/escrow.md.
package escrow

import (
	"errors"
	"math"
	"slices"

	"ordex.invalid/ordex.git/internal/base/varint"
	"ordex.invalid/ordex.git/internal/data/types"
)

// Update is the total effect of a transaction on one row so far. It replaces the transaction's earlier ones, so a repeated
// or an undone update is never counted twice. It is immutable.
type Update struct {
	Additions   []Addition
	Assignments []Assignment
	// ReadFields must not be assigned by another transaction meanwhile.
	ReadFields []int
}

// Addition adds Delta to a field, whose result must lie between Min and Max.
type Addition struct {
	Field    int
	Delta    Number
	Min, Max Bound
}

// Assignment sets a field. The last commit wins.
type Assignment struct {
	Field int
	Value types.Datum
}

func (u *Update) findAddition(field int) *Addition {
	for index := range u.Additions {
		if u.Additions[index].Field == field {
			return &u.Additions[index]
		}
	}
	return nil
}

func (u *Update) findAssignment(field int) *Assignment {
	for index := range u.Assignments {
		if u.Assignments[index].Field == field {
			return &u.Assignments[index]
		}
	}
	return nil
}

// Opposes reports whether u and other move a field in opposite directions.
func (u *Update) Opposes(other *Update) bool { return u.hasSignProduct(other, -1) }

// CompetesWith reports whether u and other change a field in the same direction.
func (u *Update) CompetesWith(other *Update) bool { return u.hasSignProduct(other, 1) }

func (u *Update) hasSignProduct(other *Update, sign int) bool {
	return slices.ContainsFunc(u.Additions, func(addition Addition) bool {
		counterpart := other.findAddition(addition.Field)
		return counterpart != nil && addition.getSign()*counterpart.getSign()*sign > 0
	})
}

// Excludes reports whether one of u and other assigns a field that the other reads.
func (u *Update) Excludes(other *Update) bool {
	return slices.ContainsFunc(other.ReadFields, u.assignsField) || slices.ContainsFunc(u.ReadFields, other.assignsField)
}

func (a *Addition) getSign() int {
	sign, _ := a.Delta.compare(a.Delta.Subtract(a.Delta))
	return sign
}

func (u *Update) assignsField(field int) bool { return u.findAssignment(field) != nil }

// Combine returns the effect of previous and then next with the bounds of both, or nil if a total overflows.
func Combine(previous, next *Update) *Update {
	total := &Update{Additions: slices.Clone(next.Additions), Assignments: slices.Clone(next.Assignments)}
	total.ReadFields = appendUnique(slices.Clip(previous.ReadFields), next.ReadFields...)
	for _, earlier := range previous.Additions {
		addition := total.findAddition(earlier.Field)
		if addition == nil {
			total.Additions = append(total.Additions, earlier)
			continue
		}
		for _, direction := range directions {
			// A limit that overflows is beyond every result.
			bound := *earlier.getBound(direction)
			if bound.Limit = bound.Limit.Add(addition.Delta); !bound.Limit.IsNull() {
				addition.Restrict(direction, bound)
			}
		}
		if addition.Delta = addition.Delta.Add(earlier.Delta); addition.Delta.IsNull() {
			return nil
		}
	}
	for _, earlier := range previous.Assignments {
		if !next.assignsField(earlier.Field) {
			total.Assignments = append(total.Assignments, earlier)
		}
	}
	return total
}

// ReadNewlyAssignedFields adds the fields that u assigns and previous does not to ReadFields, so that they keep their values until the commit.
func (u *Update) ReadNewlyAssignedFields(previous *Update) {
	for _, assignment := range u.Assignments {
		if !previous.assignsField(assignment.Field) {
			u.ReadFields = appendUnique(u.ReadFields, assignment.Field)
		}
	}
}

// GetFieldMask returns the fields that u changes, as a segment.FieldMask.
func (u *Update) GetFieldMask() (mask uint64) {
	for index := range u.Additions {
		mask |= 1 << min(u.Additions[index].Field, 63)
	}
	for index := range u.Assignments {
		mask |= 1 << min(u.Assignments[index].Field, 63)
	}
	return mask
}

// Encode returns the form of u in requests and logs.
func (u *Update) Encode() []byte {
	encoded := varint.Append(make([]byte, 0, 64), uint64(len(u.Additions)), uint64(len(u.Assignments)), uint64(len(u.ReadFields)))
	for _, addition := range u.Additions {
		encoded = addition.Delta.AppendPacked(varint.Append(encoded, uint64(addition.Field)))
		for _, bound := range [...]Bound{addition.Min, addition.Max} {
			encoded = types.NewBool(bound.IsExclusive).AppendPacked(bound.Limit.AppendPacked(encoded))
		}
	}
	for _, assignment := range u.Assignments {
		encoded = assignment.Value.AppendPacked(varint.Append(encoded, uint64(assignment.Field)))
	}
	for _, field := range u.ReadFields {
		encoded = varint.Append(encoded, uint64(field))
	}
	return encoded
}

// ErrMalformed reports bytes that Encode did not produce.
var ErrMalformed = errors.New("malformed escrow update")

// Decode is the inverse of Encode. The result points into encoded.
func Decode(encoded []byte) (*Update, error) {
	input, u := varint.NewReader(encoded), &Update{}
	readCount := func() uint64 { return input.ReadAtMost(uint64(len(encoded))) }
	readField := func() int { return int(input.ReadAtMost(math.MaxInt32)) }
	readValue := func() types.Datum {
		value, length := types.ReadPacked(input.GetRest(), 0)
		if length < 0 {
			input.Fail()
		}
		input.ReadFixed(uint64(max(length, 0)))
		return value
	}
	readBound := func() Bound { return Bound{NewNumber(readValue()), readValue().Bool()} }
	additionCount, assignmentCount, readFieldCount := readCount(), readCount(), readCount()
	for range additionCount {
		u.Additions = append(u.Additions, Addition{readField(), NewNumber(readValue()), readBound(), readBound()})
	}
	for range assignmentCount {
		u.Assignments = append(u.Assignments, Assignment{readField(), readValue()})
	}
	for range readFieldCount {
		u.ReadFields = append(u.ReadFields, readField())
	}
	if input.Err() != nil || input.Len() > 0 {
		return nil, ErrMalformed
	}
	return u, nil
}
