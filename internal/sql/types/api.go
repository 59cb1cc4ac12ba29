package types

import "time"

// Environment is the session state on which conversions of dates and times depend. The zero
// value is UTC.
type Environment struct {
	// Location is the TimeZone setting, from LoadTimeZone. nil means UTC.
	Location *time.Location
	// TransactionTime is the timestamptz that now() returns; see ConvertFromTime.
	TransactionTime int64
}

// Format is a wire format code.
type Format int16

// The wire formats.
const (
	TextFormat   Format = 0
	BinaryFormat Format = 1
)

// OutputFunc appends the wire form of a non-NULL value to buffer, without a length prefix.
type OutputFunc func(buffer []byte, value Datum, environment *Environment) []byte

// InputFunc parses and validates a wire form, and enforces the type's modifier as an assignment
// does. The result may point into data.
type InputFunc func(data []byte, environment *Environment) (Datum, error)

// GetOutputFunc returns the function that prints values of t in format.
func GetOutputFunc(t Type, format Format) OutputFunc { panic("unimplemented") }

// GetInputFunc returns the function that parses values of t in format.
func GetInputFunc(t Type, format Format) InputFunc { panic("unimplemented") }

// ParseText parses the text form of a value of t.
func ParseText(t Type, text string, environment *Environment) (Datum, error) { panic("unimplemented") }

// FormatText returns the text form of value in UTC, or "null", for messages and EXPLAIN.
func FormatText(t Type, value Datum) string { panic("unimplemented") }

// Comparator orders two non-NULL values of one type, as cmp.Compare does.
type Comparator func(left, right Datum) int

// GetComparator returns the order of t.
func GetComparator(t Type) Comparator { panic("unimplemented") }

// LoadTimeZone returns the zone for a value of the TimeZone setting. Its String method gives the
// value to report to the client.
func LoadTimeZone(name string) (*time.Location, error) { panic("unimplemented") }

// ConvertFromTime returns the timestamptz of an instant.
func ConvertFromTime(instant time.Time) int64 { panic("unimplemented") }

// NewArray returns a one-dimensional array that holds copies of elements.
func NewArray(elements []Datum) Datum { panic("unimplemented") }

// AppendElements appends the elements of a non-NULL array to elements. They point into array.
func AppendElements(elements []Datum, array Datum) []Datum { panic("unimplemented") }

// Fit says where a value lies among the values of a key column's type.
type Fit uint8

const (
	// FitExact means that the value equals the returned key.
	FitExact Fit = iota
	// FitAfter means that the value is greater than the returned key and less than every greater key.
	FitAfter
	// FitBelowAll means that the value is less than every key.
	FitBelowAll
	// FitAboveAll means that the value is greater than every key.
	FitAboveAll
)

// KeyConverter converts a non-NULL comparison operand to the type of a key column.
type KeyConverter func(value Datum, environment *Environment) (key Datum, fit Fit)

// GetKeyConverter returns the converter from valueType to keyType. The converter is nil if values
// need no conversion. ok is false if the comparison cannot be expressed as a key span, because
// distinct keys can equal one value (bigint or numeric keys against double precision).
func GetKeyConverter(valueType, keyType Type) (converter KeyConverter, ok bool) {
	panic("unimplemented")
}
