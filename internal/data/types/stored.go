package types

import "fmt"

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
	result, isKnown := LookupOID(s.OID, s.Modifier)
	if !isKnown {
		return Unknown, fmt.Errorf("unknown type OID %d", s.OID)
	}
	return result, nil
}
