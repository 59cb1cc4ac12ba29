package types

import (
	"bytes"
	"math/bits"
)

// HasLongOutput reports whether the wire form of a value of t can be many times as large as the value.
func (t Type) HasLongOutput() bool { return t.IsArray || t.Kind == KindNumeric || t.IsTextSearch() }

// EstimateOutputBytes returns about the greatest size of the text, binary or JSON form of value, which may be NULL.
// It does not count the JSON escapes of control characters.
func EstimateOutputBytes(t Type, value Datum) int {
	const (
		// elementBytes covers the length of a binary element, or the quotes and the separator of one in text.
		elementBytes = 4
		// maxFixedBytes covers an interval, a label of an enum, a uuid and every scalar.
		maxFixedBytes, maxScalarBytes = 64, 36
		maxQualifiedNameBytes         = 136
	)
	data := value.Bytes()
	switch {
	case value.IsNull():
		return len("null")
	case t.IsArray:
		sizeBytes, elementType := maxScalarBytes, t.Element()
		for element := range value.Elements() {
			sizeBytes += elementBytes + EstimateOutputBytes(elementType, element)
		}
		return sizeBytes
	case t.Kind == KindNumeric:
		return max(value.Numeric().GetMaxTextBytes(), len(data))
	case t.Kind == KindBytea:
		return len(`\\x`) + 2*len(data)
	case t.IsTextSearch():
		return len("16383A,") * len(data) / 2
	case t.HasIdentifier():
		return maxQualifiedNameBytes
	case t.IsInteger():
		return max(int(t.Size()), 2+bits.Len64(uint64(max(value.Int(), -value.Int())))/3)
	case t == Bool:
		return len("false")
	case t.Kind == KindInterval || t.Kind == KindEnum:
		return maxFixedBytes
	case value.IsScalar() || t.Kind == KindUUID:
		return maxScalarBytes
	}
	return len(data) + bytes.Count(data, []byte(`"`)) + bytes.Count(data, []byte(`\`))
}
