package types

import "slices"

// zeroBoundMarker follows the elements of an array whose subscripts start at 0. It is a tag without its scalar, so
// ReadPacked ends before it. Such arrays derive from the vectors of the catalogs, are never empty, and are never stored.
const zeroBoundMarker = packedWidestScalar

// GetLowerBound returns the subscript of the first element of the array d: 0 or 1. It is 1 for NULL.
func (d Datum) GetLowerBound() int64 {
	data := d.Bytes()
	if len(data) == 0 || data[len(data)-1] != zeroBoundMarker {
		return 1
	}
	for offset := 0; offset >= 0; _, offset = ReadPacked(data, offset) {
		if offset == len(data)-1 {
			return 0
		}
	}
	return 1
}

// WithLowerBound returns the array d with lowerBound, which is 0 or 1. NULL and an empty array have no bound.
func (d Datum) WithLowerBound(lowerBound int64) Datum {
	switch data := d.Bytes(); {
	case len(data) == 0 || d.GetLowerBound() == lowerBound:
		return d
	case lowerBound == 0:
		return NewBytes(append(slices.Clip(data), zeroBoundMarker))
	default:
		return NewBytes(data[:len(data)-1])
	}
}

// CheckStorableArray returns SQLSTATE 0A000 if a column cannot hold array.
func CheckStorableArray(array Datum) error {
	if array.GetLowerBound() != 1 {
		return errArrayShape
	}
	return nil
}
