package types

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
