package types

import "math"

// Includes reports whether every value of other is a value of t with the same stored form and order.
func (t Type) Includes(other Type) bool {
	switch {
	case t == other:
		return true
	case t.IsArray && other.IsArray:
		return t.Element().Includes(other.Element())
	case other.Kind == KindBpchar:
		return false
	case t.IsInteger() && other.IsInteger(), t.IsFloat() && other.IsFloat():
		return t.Kind > other.Kind && t != OID
	case t.Base() != other.Base():
		return (t == Text || t == Varchar) && other.IsText()
	case t.modifier == 0 || other.modifier == 0:
		return t.modifier == 0
	case t.Kind == KindNumeric:
		precision, scale := t.GetPrecisionAndScale()
		otherPrecision, otherScale := other.GetPrecisionAndScale()
		return precision >= otherPrecision && scale == otherScale
	}
	return t.Kind != KindInterval && t.modifier >= other.modifier
}

// Narrow returns a value of a type that includes t as t would store it, or NULL if t cannot hold it.
func (t Type) Narrow(value Datum) Datum {
	switch {
	case value.IsNull() || t.HasUnknownLabel(value):
		return Null
	case t.IsArray:
		elements := AppendElements(nil, value)
		isChanged := false
		for index, element := range elements {
			elements[index] = t.Element().Narrow(element)
			isChanged = isChanged || !elements[index].IsIdentical(element)
		}
		if isChanged {
			return NewArray(elements)
		}
		return value
	case t.IsInteger():
		if least, greatest := t.GetIntegerRange(); value.Int() < least || value.Int() > greatest {
			return Null
		}
	case t.Kind == KindFloat4 && !math.IsNaN(value.Float()):
		rounded := float64(float32(value.Float()))
		if math.IsInf(rounded, 0) != math.IsInf(value.Float(), 0) {
			return Null
		}
		return NewFloat(rounded)
	}
	narrowed, err := t.ApplyModifier(value, false)
	if err != nil {
		return Null
	}
	return narrowed
}
