package types

import "slices"

// VectorKind says which slices of a Vector are valid.
type VectorKind uint8

const (
	// GeneralVector has Values.
	GeneralVector VectorKind = iota
	// CodedVector has Values, and Integers that are equal only for identical values.
	CodedVector
	// ScalarVector has the bits of scalars in Integers, and no NULL.
	ScalarVector
)

// Vector holds one column of consecutive rows.
type Vector struct {
	Kind     VectorKind
	Integers []int64
	Values   []Datum
}

// Reset gives the vector length arbitrary elements.
func (v *Vector) Reset(kind VectorKind, length int) {
	v.Kind, v.Integers, v.Values = kind, slices.Grow(v.Integers[:0], length)[:length], v.Values[:0]
	if kind != ScalarVector {
		v.Values = slices.Grow(v.Values, length)[:length]
	}
}

// GetValue returns one element.
func (v *Vector) GetValue(index int) Datum {
	if v.Kind == ScalarVector {
		return NewInt(v.Integers[index])
	}
	return v.Values[index]
}
