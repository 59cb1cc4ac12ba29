package types

import (
	"encoding/binary"
	"fmt"
)

// StoredType is the form of a Type in a descriptor. It includes the definition of an enum, so that
// a descriptor can be decoded without the catalog.
type StoredType struct {
	OID      uint32 `json:"type_oid"`
	Modifier int32  `json:"type_modifier"`
	Enum     *Enum  `json:"enum,omitempty"`
}

// Encode returns the form of t in a descriptor.
func (t Type) Encode() StoredType {
	return StoredType{OID: t.OID(), Modifier: t.Modifier(), Enum: t.GetEnum()}
}

// Decode is the inverse of Type.Encode.
func (s StoredType) Decode() (Type, error) {
	if s.Enum != nil {
		result := NewEnumType(*s.Enum)
		result.IsArray = s.OID == s.Enum.ArrayOID
		return result, nil
	}
	switch s.OID {
	case int2VectorOID:
		return Type{Kind: KindInt2, shape: shape{IsArray: true, IsVector: true}}, nil
	case oidVectorOID:
		return Type{Kind: KindOID, shape: shape{IsArray: true, IsVector: true}}, nil
	}
	result, isKnown := LookupOID(s.OID, s.Modifier)
	if !isKnown {
		return Unknown, fmt.Errorf("unknown type OID %d", s.OID)
	}
	return result, nil
}

// DecodeStoredValue is the inverse of the binary output of t. It also accepts the values that an expression can
// give but a client cannot send, such as a timestamp that was rounded out of range, since descriptors hold some.
func DecodeStoredValue(t Type, data []byte) (Datum, error) {
	value, err := GetInputFunc(t, BinaryFormat)(data, &Environment{})
	switch {
	case err == nil:
		return value, nil
	case t.IsArray:
		return decodeStoredArray(t.Element(), data)
	case t.Kind == KindDate:
		return parseInt4Binary(data, nil)
	case t.IsDateTime():
		return parseInt8Binary(data, nil)
	case t.Kind == KindJSONB && len(data) > 0:
		return NewBytes(data[1:]), nil
	case !t.IsScalar() && t.enum == nil && t.CanRepresent(NewBytes(data)):
		return NewBytes(data), nil
	}
	return Null, err
}

func decodeStoredArray(elementType Type, data []byte) (Datum, error) {
	const headerBytes, lengthBytes = 20, 4
	if len(data) < headerBytes {
		return Null, errBinaryFormat
	}
	var packed []byte
	for data = data[headerBytes:]; len(data) >= lengthBytes; {
		length, element := int(int32(binary.BigEndian.Uint32(data))), Null
		data = data[lengthBytes:]
		if length > len(data) {
			return Null, errBinaryFormat
		}
		if length >= 0 {
			var err error
			element, err = DecodeStoredValue(elementType, data[:length])
			if err != nil {
				return Null, err
			}
			data = data[length:]
		}
		packed = element.AppendPacked(packed)
	}
	return NewBytes(packed), nil
}
