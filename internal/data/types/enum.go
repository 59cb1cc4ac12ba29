package types

import (
	"encoding/json"
	"runtime"
	"slices"
	"strings"
	"sync"
	"weak"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// Enum is one version of an enum type.
type Enum struct {
	OID      uint32 `json:"oid"`
	ArrayOID uint32 `json:"array_oid"`
	Schema   string `json:"schema"`
	Name     string `json:"name"`
	// SQLName is the name as SQL text, with quotes and a schema if it needs them.
	SQLName string `json:"sql_name"`
	// Members is in the order of the type.
	Members []EnumMember `json:"members"`
}

// EnumMember is a value of an enum. Its Datum is Key: a short text that sorts as the member does, and that no
// change of the type alters. So adding or renaming a label rewrites no row, and stores need no labels.
type EnumMember struct {
	Key   string `json:"key"`
	Label string `json:"label"`
}

// enumVersion is the single instance of all equal Enum values, which keeps Type comparable with ==.
type enumVersion struct {
	Enum
	keyByLabel   map[string]string
	encodedBytes int
}

var enumVersions = struct {
	sync.Mutex
	byDefinition map[string]weak.Pointer[enumVersion]
}{byDefinition: map[string]weak.Pointer[enumVersion]{}}

// NewEnumType returns the type that enum defines. The caller must not modify enum.Members afterwards.
func NewEnumType(enum Enum) Type {
	encoded, _ := json.Marshal(enum) // It has only numbers and strings.
	definition := string(encoded)
	enumVersions.Lock()
	defer enumVersions.Unlock()
	version := enumVersions.byDefinition[definition].Value()
	if version == nil {
		version = &enumVersion{Enum: enum, keyByLabel: map[string]string{}, encodedBytes: len(encoded)}
		for _, member := range enum.Members {
			version.keyByLabel[member.Label] = member.Key
		}
		enumVersions.byDefinition[definition] = weak.Make(version)
		runtime.AddCleanup(version, forgetEnumVersion, definition)
	}
	return Type{Kind: KindEnum, enum: version}
}

func forgetEnumVersion(definition string) {
	enumVersions.Lock()
	defer enumVersions.Unlock()
	if enumVersions.byDefinition[definition].Value() == nil {
		delete(enumVersions.byDefinition, definition)
	}
}

// GetEnum returns the definition of t or of its elements, which must not be modified, or nil if that is no enum.
func (t Type) GetEnum() *Enum {
	if t.enum == nil {
		return nil
	}
	return &t.enum.Enum
}

// GetPhysicalType returns the built-in type that has the representation and the order of t.
func (t Type) GetPhysicalType() Type {
	if t.enum == nil {
		return t
	}
	return Type{Kind: KindText, shape: shape{IsArray: t.IsArray}}
}

// IsVersionOf reports whether t equals other, or differs from it only by a change of their enum.
func (t Type) IsVersionOf(other Type) bool {
	return t == other || t.enum != nil && t.OID() == other.OID()
}

// FindLabel returns the index of label in Members, or -1.
func (e *Enum) FindLabel(label string) int {
	return slices.IndexFunc(e.Members, func(member EnumMember) bool { return member.Label == label })
}

// InsertLabel replaces Members by a copy that has label at index.
func (e *Enum) InsertLabel(index int, label string) {
	var lowerKey, upperKey string
	if index > 0 {
		lowerKey = e.Members[index-1].Key
	}
	if index < len(e.Members) {
		upperKey = e.Members[index].Key
	}
	e.Members = slices.Insert(slices.Clone(e.Members), index, EnumMember{Key: chooseKeyBetween(lowerKey, upperKey), Label: label})
}

// chooseKeyBetween treats an empty bound as absent. No key ends with minDigit, so another fits below each.
func chooseKeyBetween(lowerKey, upperKey string) string {
	const minDigit, maxDigit = '!', '~'
	var key []byte
	for index := 0; ; index++ {
		digit, limit := byte(minDigit), byte(maxDigit+1)
		if index < len(lowerKey) {
			digit = lowerKey[index]
		}
		if index < len(upperKey) && upperKey[:index] == string(key) {
			limit = upperKey[index]
		}
		if digit+1 < limit {
			return string(append(key, digit+1))
		}
		key = append(key, digit)
	}
}

func (e *Enum) findMember(value Datum) (index int, isFound bool) {
	return slices.BinarySearchFunc(e.Members, value.Text(), func(member EnumMember, key string) int { return strings.Compare(member.Key, key) })
}

// HasUnknownLabel reports whether value, or one of its elements, is of an enum that lacks it.
func (t Type) HasUnknownLabel(value Datum) bool {
	if t.enum == nil || value.IsNull() {
		return false
	}
	elements := []Datum{value}
	if t.IsArray {
		elements = AppendElements(nil, value)
	}
	return slices.ContainsFunc(elements, func(element Datum) bool {
		if element.IsNull() {
			return false
		}
		_, isFound := t.enum.findMember(element)
		return !isFound
	})
}

func (e *enumVersion) appendLabel(buffer []byte, value Datum, _ *Environment) []byte {
	index, isFound := e.findMember(value)
	if !isFound {
		panic("enum " + e.SQLName + " has no member with key " + value.Text())
	}
	return append(buffer, e.Members[index].Label...)
}

func (e *enumVersion) parseLabel(data []byte, _ *Environment) (Datum, error) {
	key, isFound := e.keyByLabel[string(data)]
	if !isFound {
		name := strings.ReplaceAll(e.SQLName, "%", "%%")
		return Null, newInputError(pgerrcode.InvalidTextRepresentation, "invalid input value for enum "+name+": %s", data)
	}
	return NewText(key), nil
}

// GetStoredEnumBytes returns the size of the enum in the StoredType of t.
func (t Type) GetStoredEnumBytes() int {
	if t.enum == nil {
		return 0
	}
	return t.enum.encodedBytes
}

// CheckStoredEnumBytes precedes the encoding of a descriptor whose copies of enums have totalBytes. No commit could hold more.
func CheckStoredEnumBytes(totalBytes int) error {
	const maxBytes = 48 << 20
	if totalBytes > maxBytes {
		return sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "the definition's copies of enums have %d bytes, but can have at most %d", totalBytes, maxBytes)
	}
	return nil
}
