package types

import (
	"slices"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// Identifier is a variant of oid, such as regclass, whose text form is the name of an object. No table stores one.
type Identifier uint8

// The identifier types.
const (
	NoIdentifier Identifier = iota
	RegClass
	RegType
	RegProc
	RegProcedure
	RegNamespace
	RegRole
)

var identifierNames = []string{"", "regclass", "regtype", "regproc", "regprocedure", "regnamespace", "regrole"}

// LookupIdentifier returns the identifier type called typeName, or NoIdentifier.
func LookupIdentifier(typeName string) Identifier {
	return Identifier(max(slices.Index(identifierNames, typeName), 0))
}

func (i Identifier) String() string { return identifierNames[i] }

// GetType returns the SQL type of i.
func (i Identifier) GetType() Type { return Type{Kind: KindOID, shape: shape{Identifier: i}} }

// HasIdentifier reports whether t is an identifier type, or an array of one.
func (t Type) HasIdentifier() bool { return t.Identifier != NoIdentifier }

// GetClientType returns the type in which clients send and receive values of t. For an identifier that is text.
func (t Type) GetClientType() Type {
	if !t.HasIdentifier() {
		return t
	}
	return Type{Kind: KindText, shape: shape{IsArray: t.IsArray}}
}

// IdentifierResolver converts between the names and the OIDs of objects under one search path.
type IdentifierResolver interface {
	FindOID(kind Identifier, name string) (int64, error)
	FormatOID(kind Identifier, oid int64) string
}

func (i Identifier) appendName(buffer []byte, oid Datum, environment *Environment) []byte {
	if environment.Identifiers == nil {
		return appendIntText(buffer, oid, environment)
	}
	return append(buffer, environment.Identifiers.FormatOID(i, oid.Int())...)
}

func (i Identifier) parseName(name []byte, environment *Environment) (Datum, error) {
	if environment.Identifiers == nil {
		return Null, sqlerror.NewUnsupported(i.String() + " outside a query")
	}
	return NewIntResult(environment.Identifiers.FindOID(i, string(name)))
}
