package types

import (
	"fmt"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgtype"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types/textsearch"
)

// Kind identifies a type without its modifier. The values are not stored; store OIDs.
type Kind uint8

// Number kinds are listed in the direction of their implicit casts, and so are date and time kinds.
const (
	KindUnknown Kind = iota
	KindBool
	KindInt2
	KindInt4
	KindInt8
	KindOID
	KindNumeric
	KindFloat4
	KindFloat8
	KindBpchar
	// KindChar is "char", the one-byte type of the catalogs.
	KindChar
	KindName
	KindVarchar
	KindText
	KindBytea
	KindDate
	KindTimestamp
	KindTimestampTZ
	KindTime
	KindRegConfig
	KindInterval
	KindUUID
	KindJSON
	KindJSONB
	KindTSVector
	KindTSQuery
	KindLSN
	KindVoid
	KindEnum
	kindCount
)

// Type is a SQL type. It is comparable with ==. The zero value is Unknown.
type Type struct {
	// Kind is the kind of the type, or of its elements if IsArray is set.
	Kind Kind
	shape
	// modifier is PostgreSQL's type modifier plus one, so that zero means none.
	modifier int32
	// enum is set if Kind is KindEnum.
	enum *enumVersion
}

// shape keeps Type within four fields. The compiler passes a larger struct through memory, which slows every key and row.
type shape struct {
	IsArray bool
	// IsVector marks an int2vector or oidvector of the catalogs: an array that starts at 0 and prints with spaces.
	IsVector bool
	// Identifier can be set if Kind is KindOID.
	Identifier Identifier
}

// The types without modifiers. Unknown is the type of a quoted literal, NULL or a parameter before
// its context determines one.
var (
	Unknown     = Type{Kind: KindUnknown}
	Bool        = Type{Kind: KindBool}
	Int2        = Type{Kind: KindInt2}
	Int4        = Type{Kind: KindInt4}
	Int8        = Type{Kind: KindInt8}
	OID         = Type{Kind: KindOID}
	Numeric     = Type{Kind: KindNumeric}
	Float4      = Type{Kind: KindFloat4}
	Float8      = Type{Kind: KindFloat8}
	Bpchar      = Type{Kind: KindBpchar}
	Name        = Type{Kind: KindName}
	Varchar     = Type{Kind: KindVarchar}
	Text        = Type{Kind: KindText}
	Bytea       = Type{Kind: KindBytea}
	Date        = Type{Kind: KindDate}
	Timestamp   = Type{Kind: KindTimestamp}
	TimestampTZ = Type{Kind: KindTimestampTZ}
	Time        = Type{Kind: KindTime}
	Interval    = Type{Kind: KindInterval}
	UUID        = Type{Kind: KindUUID}
	JSON        = Type{Kind: KindJSON}
	JSONB       = Type{Kind: KindJSONB}
	RegConfig   = Type{Kind: KindRegConfig}
	TSVector    = Type{Kind: KindTSVector}
	TSQuery     = Type{Kind: KindTSQuery}
	LSN         = Type{Kind: KindLSN}
	Void        = Type{Kind: KindVoid}
)

const (
	voidOID             = 2278
	lsnOID, lsnArrayOID = 3220, 3221
	int2VectorOID       = 22
	oidVectorOID        = 30
	// modifierOffset is the header size that PostgreSQL adds to lengths in type modifiers.
	modifierOffset   = 4
	maxVarcharLength = 10 << 20
	// maxPaddedLength bounds the spaces that a cast to char(n) adds to each value.
	maxPaddedLength     = 4 << 10
	maxNumericPrecision = 1000
	maxSecondsPrecision = 6
)

var kinds = [kindCount]struct {
	catalogName, sqlName string
	oid, arrayOID        uint32
	size                 int16
}{
	KindUnknown:     {"unknown", "unknown", pgtype.UnknownOID, 0, -2},
	KindBool:        {"bool", "boolean", pgtype.BoolOID, pgtype.BoolArrayOID, 1},
	KindInt2:        {"int2", "smallint", pgtype.Int2OID, pgtype.Int2ArrayOID, 2},
	KindInt4:        {"int4", "integer", pgtype.Int4OID, pgtype.Int4ArrayOID, 4},
	KindInt8:        {"int8", "bigint", pgtype.Int8OID, pgtype.Int8ArrayOID, 8},
	KindOID:         {"oid", "oid", pgtype.OIDOID, pgtype.OIDArrayOID, 4},
	KindNumeric:     {"numeric", "numeric", pgtype.NumericOID, pgtype.NumericArrayOID, -1},
	KindFloat4:      {"float4", "real", pgtype.Float4OID, pgtype.Float4ArrayOID, 4},
	KindFloat8:      {"float8", "double precision", pgtype.Float8OID, pgtype.Float8ArrayOID, 8},
	KindBpchar:      {"bpchar", "character", pgtype.BPCharOID, pgtype.BPCharArrayOID, -1},
	KindChar:        {"char", `"char"`, pgtype.QCharOID, pgtype.QCharArrayOID, 1},
	KindName:        {"name", "name", pgtype.NameOID, pgtype.NameArrayOID, 64},
	KindVarchar:     {"varchar", "character varying", pgtype.VarcharOID, pgtype.VarcharArrayOID, -1},
	KindText:        {"text", "text", pgtype.TextOID, pgtype.TextArrayOID, -1},
	KindBytea:       {"bytea", "bytea", pgtype.ByteaOID, pgtype.ByteaArrayOID, -1},
	KindDate:        {"date", "date", pgtype.DateOID, pgtype.DateArrayOID, 4},
	KindTimestamp:   {"timestamp", "timestamp without time zone", pgtype.TimestampOID, pgtype.TimestampArrayOID, 8},
	KindTimestampTZ: {"timestamptz", "timestamp with time zone", pgtype.TimestamptzOID, pgtype.TimestamptzArrayOID, 8},
	KindTime:        {"time", "time without time zone", pgtype.TimeOID, pgtype.TimeArrayOID, 8},
	KindInterval:    {"interval", "interval", pgtype.IntervalOID, pgtype.IntervalArrayOID, 16},
	KindUUID:        {"uuid", "uuid", pgtype.UUIDOID, pgtype.UUIDArrayOID, 16},
	KindJSON:        {"json", "json", pgtype.JSONOID, pgtype.JSONArrayOID, -1},
	KindJSONB:       {"jsonb", "jsonb", pgtype.JSONBOID, pgtype.JSONBArrayOID, -1},
	KindRegConfig:   {"regconfig", "regconfig", 3734, 3735, 4},
	KindTSVector:    {"tsvector", "tsvector", 3614, 3643, -1},
	KindTSQuery:     {"tsquery", "tsquery", 3615, 3645, -1},
	KindLSN:         {"pg_lsn", "pg_lsn", lsnOID, lsnArrayOID, 8},
	KindVoid:        {"void", "void", voidOID, 0, 4},
	KindEnum:        {size: 4},
}

// LookupOID returns the type with a PostgreSQL OID and type modifier (-1 for none). OID 0, an
// unspecified parameter type, is Unknown.
func LookupOID(oid uint32, modifier int32) (result Type, ok bool) {
	if oid == 0 {
		return Unknown, true
	}
	for kind, info := range kinds[:KindEnum] {
		if oid == info.oid || oid == info.arrayOID {
			return Type{Kind: Kind(kind), shape: shape{IsArray: oid == info.arrayOID}, modifier: modifier + 1}, true
		}
	}
	return Unknown, false
}

// LookupName returns the type with a catalog name, as the parser reports it ("int8", "varchar"),
// and the modifiers in parentheses after it.
func LookupName(name string, modifiers []int32) (Type, error) {
	for kind, info := range kinds[:KindEnum] {
		if name == info.catalogName {
			return Type{Kind: Kind(kind)}.withModifiers(modifiers)
		}
	}
	return Unknown, sqlerror.NewUnsupported(fmt.Sprintf("type %q", name))
}

func (t Type) withModifiers(modifiers []int32) (Type, error) {
	if len(modifiers) == 0 {
		return t, nil
	}
	first := modifiers[0]
	switch {
	case t.Kind == KindNumeric && len(modifiers) <= 2:
		scale := int32(0)
		if len(modifiers) == 2 {
			scale = modifiers[1]
		}
		if first < 1 || first > maxNumericPrecision || scale < -maxNumericPrecision || scale > maxNumericPrecision {
			return t, sqlerror.Newf(pgerrcode.InvalidParameterValue,
				"NUMERIC precision %d must be between 1 and 1000, and scale %d between -1000 and 1000", first, scale)
		}
		t.modifier = (first<<16 | scale&0x7ff) + modifierOffset + 1
	case t.hasLength() && len(modifiers) == 1:
		maxLength := int32(maxVarcharLength)
		if t.Kind == KindBpchar {
			maxLength = maxPaddedLength
		}
		if first < 1 || first > maxLength {
			return t, sqlerror.Newf(pgerrcode.InvalidParameterValue,
				"length for type %s must be between 1 and %d", t, maxLength)
		}
		t.modifier = first + modifierOffset + 1
	case t.hasSecondsPrecision() && len(modifiers) == 1 && first >= 0:
		t.modifier = min(first, maxSecondsPrecision) + 1
	case t.Kind == KindInterval && len(modifiers) == 1 && intervalFields[first] != "":
		t.modifier = (first<<16 | intervalFullPrecision) + 1
	case t.Kind == KindInterval:
		return t, sqlerror.NewUnsupported("an interval type with a range of fields or a precision").
			WithHint("Write the unit inside the literal, as in interval '1 day'.")
	default:
		return t, sqlerror.Newf(pgerrcode.SyntaxError, "invalid type modifier for type %q", t.CatalogName())
	}
	return t, nil
}

// OID returns PostgreSQL's OID of t.
func (t Type) OID() uint32 {
	switch {
	case t.enum != nil && t.IsArray:
		return t.enum.ArrayOID
	case t.enum != nil:
		return t.enum.OID
	case t.IsVector && t.Kind == KindOID:
		return oidVectorOID
	case t.IsVector:
		return int2VectorOID
	case t.IsArray:
		return kinds[t.Kind].arrayOID
	}
	return kinds[t.Kind].oid
}

// Modifier returns PostgreSQL's type modifier of t, or -1 if it has none.
func (t Type) Modifier() int32 { return t.modifier - 1 }

// Size returns pg_type.typlen, which a RowDescription reports.
func (t Type) Size() int16 {
	if t.IsArray {
		return -1
	}
	return kinds[t.Kind].size
}

// CatalogName returns the pg_type name of t, or of its elements. A cast takes it as column name.
func (t Type) CatalogName() string {
	if t.enum != nil {
		return t.enum.Name
	}
	return kinds[t.Kind].catalogName
}

// String returns the name of t as format_type prints it.
func (t Type) String() string {
	name := kinds[t.Kind].sqlName
	switch {
	case t.IsArray:
		return t.Element().String() + "[]"
	case t.enum != nil:
		return t.enum.SQLName
	case t.HasIdentifier():
		return t.Identifier.String()
	case t.modifier == 0:
		return name
	case t.Kind == KindNumeric:
		precision, scale := t.GetPrecisionAndScale()
		return fmt.Sprintf("%s(%d,%d)", name, precision, scale)
	case t.hasLength():
		return fmt.Sprintf("%s(%d)", name, t.Modifier()-modifierOffset)
	case t.Kind == KindInterval:
		return name + " " + t.getIntervalField()
	case t.hasSecondsPrecision():
		return strings.Replace(name, " ", fmt.Sprintf("(%d) ", t.Modifier()), 1)
	}
	return name
}

// FormatCastName returns SQL that denotes t. That is String, except that "character" alone would mean char(1).
func (t Type) FormatCastName() string {
	if t.Element() == Bpchar {
		return strings.Replace(t.String(), kinds[KindBpchar].sqlName, t.CatalogName(), 1)
	}
	return t.String()
}

// GetPrecisionAndScale returns the modifiers of a numeric type that has them.
func (t Type) GetPrecisionAndScale() (precision, scale int) {
	packed := int(t.Modifier() - modifierOffset)
	return packed >> 16, (packed&0x7ff ^ 0x400) - 0x400
}

func (t Type) hasSecondsPrecision() bool { return t.isBetween(KindTimestamp, KindTime) }

func (t Type) hasLength() bool { return t.Kind == KindVarchar || t.Kind == KindBpchar }

// GetMaxLength returns the n of varchar(n) or char(n), and 0 for any other type.
func (t Type) GetMaxLength() int {
	if !t.hasLength() || t.modifier == 0 {
		return 0
	}
	return int(t.Modifier() - modifierOffset)
}

// Base returns t without its modifier.
func (t Type) Base() Type {
	t.modifier, t.IsVector = 0, false
	return t
}

// Element returns the type of the elements of the array type t.
func (t Type) Element() Type {
	t.IsArray, t.IsVector = false, false
	return t
}

// Array returns the type of arrays of t.
func (t Type) Array() Type {
	t.IsArray, t.IsVector = true, false
	return t
}

func (t Type) isBetween(first, last Kind) bool {
	return !t.IsArray && first <= t.Kind && t.Kind <= last
}

// IsInteger reports whether t is smallint, integer, bigint or oid.
func (t Type) IsInteger() bool { return t.isBetween(KindInt2, KindOID) }

// IsExactNumber reports whether t is smallint, integer, bigint or numeric.
func (t Type) IsExactNumber() bool { return t.IsNumber() && !t.IsFloat() && t.Kind != KindOID }

// IsFloat reports whether t is real or double precision.
func (t Type) IsFloat() bool { return t.isBetween(KindFloat4, KindFloat8) }

// IsNumber reports whether t is an integer type, numeric or a floating-point type.
func (t Type) IsNumber() bool { return t.isBetween(KindInt2, KindFloat8) }

// IsText reports whether t is a character type.
func (t Type) IsText() bool { return t.isBetween(KindBpchar, KindText) }

// IsDateTime reports whether t is date, timestamp or timestamptz.
func (t Type) IsDateTime() bool { return t.isBetween(KindDate, KindTimestampTZ) }

// IsScalar reports whether the values of t are scalars rather than bytes.
func (t Type) IsScalar() bool {
	return t.isBetween(KindBool, KindOID) || t.IsFloat() || t.isBetween(KindDate, KindRegConfig)
}

// CanRepresent reports whether value is NULL or has the shape that the functions on t rely on.
func (t Type) CanRepresent(value Datum) bool {
	switch {
	case value.IsNull():
		return true
	case t.IsScalar() || value.IsScalar():
		return t.IsScalar() == value.IsScalar()
	case t.IsArray:
		for element := range value.Elements() {
			if !t.Element().CanRepresent(element) {
				return false
			}
		}
	case t.Kind == KindNumeric:
		return value.Numeric().HasHeader()
	case t.Kind == KindUUID || t.Kind == KindInterval || t.Kind == KindLSN:
		return len(value.Bytes()) == int(t.Size())
	case t.IsTextSearch():
		return textsearch.HasHeader(value.Text())
	}
	return true
}

// CheckKeyType returns an error if values of t cannot be ordered or grouped.
func (t Type) CheckKeyType() error {
	if t.Kind == KindJSON {
		return sqlerror.Newf(pgerrcode.UndefinedFunction, "type %s has no equality or ordering operator", t).WithHint("Use jsonb.")
	}
	return nil
}

// CheckColumnType returns an error if a table cannot have a column of type t.
func (t Type) CheckColumnType() error {
	switch t.Kind {
	case KindUnknown, KindVoid, KindChar, KindName, KindOID, KindRegConfig, KindLSN:
	case KindInterval:
		if t.modifier == 0 {
			return nil
		}
	default:
		return nil
	}
	return sqlerror.NewUnsupported("a column of type " + t.String())
}
