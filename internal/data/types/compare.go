package types

import (
	"bytes"
	"cmp"

	"ordex.invalid/ordex.git/internal/data/types/decimal"
	"ordex.invalid/ordex.git/internal/data/types/jsonvalue"
)

// Comparator orders two non-NULL values of one type, as cmp.Compare does.
type Comparator func(left, right Datum) int

// GetComparator returns the order of t.
func GetComparator(t Type) Comparator {
	switch {
	case t.IsArray:
		return newArrayComparator(GetComparator(t.Element()))
	case t.IsFloat():
		return compareFloats
	case t.IsScalar():
		return compareScalars
	case t.Kind == KindNumeric:
		return compareNumerics
	case t.Kind == KindInterval:
		return compareIntervals
	case t.Kind == KindJSONB:
		return compareJSONB
	case t.IsTextSearch():
		return t.compareTextSearchValues
	case t.Kind == KindBpchar:
		return comparePadded
	default:
		return compareBytes
	}
}

// CompareInOrder is compare for a sort key, whose values may be NULL.
func CompareInOrder(compare Comparator, left, right Datum, isDescending, nullsFirst bool) int {
	switch {
	case left.IsNull() && right.IsNull():
		return 0
	case left.IsNull() || right.IsNull():
		if left.IsNull() == nullsFirst {
			return -1
		}
		return 1
	case isDescending:
		return compare(right, left)
	}
	return compare(left, right)
}

func compareScalars(left, right Datum) int { return cmp.Compare(left.Int(), right.Int()) }
func compareBytes(left, right Datum) int   { return bytes.Compare(left.Bytes(), right.Bytes()) }
func comparePadded(left, right Datum) int {
	return compareBytes(left.TrimPadding(), right.TrimPadding())
}
func compareJSONB(left, right Datum) int     { return jsonvalue.Compare(left.JSON(), right.JSON()) }
func compareNumerics(left, right Datum) int  { return decimal.Compare(left.Numeric(), right.Numeric()) }
func compareIntervals(left, right Datum) int { return left.Interval().Compare(right.Interval()) }

// compareFloats puts NaN last. cmp.Compare puts it first, so the order is mirrored twice.
func compareFloats(left, right Datum) int { return cmp.Compare(-right.Float(), -left.Float()) }

// newArrayComparator orders arrays lexicographically, with NULL elements last, and then by their lower bounds.
func newArrayComparator(compareElements Comparator) Comparator {
	return func(left, right Datum) int {
		var leftElement, rightElement Datum
		for leftOffset, rightOffset := 0, 0; ; {
			leftElement, leftOffset = ReadPacked(left.Bytes(), leftOffset)
			rightElement, rightOffset = ReadPacked(right.Bytes(), rightOffset)
			switch {
			case leftOffset < 0 && rightOffset < 0:
				return cmp.Compare(left.GetLowerBound(), right.GetLowerBound())
			case leftOffset < 0 || rightOffset < 0:
				return cmp.Compare(leftOffset, rightOffset)
			case leftElement.IsNull() && rightElement.IsNull():
			case leftElement.IsNull():
				return 1
			case rightElement.IsNull():
				return -1
			default:
				if order := compareElements(leftElement, rightElement); order != 0 {
					return order
				}
			}
		}
	}
}
