package types

import (
	"math"
	"sort"
	"time"

	"ordex.invalid/ordex.git/internal/data/types/datetime"
	"ordex.invalid/ordex.git/internal/data/types/decimal"
)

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
//
// All integer types share one key encoding, and so do both floating-point types. A key may
// therefore lie outside the range of keyType, where it bounds a span correctly.
func GetKeyConverter(valueType, keyType Type) (converter KeyConverter, ok bool) {
	switch {
	case HaveSameRepresentation(valueType, keyType):
		return nil, true
	case keyType.IsInteger() && valueType.Base() == Numeric:
		return convertNumericToIntegerKey, true
	case keyType.IsInteger() && keyType != Int8 && valueType.IsFloat():
		return convertFloatToIntegerKey, true
	case keyType.Base() == Numeric && valueType.IsInteger():
		return func(value Datum, _ *Environment) (Datum, Fit) {
			return NewBytes(decimal.FromInt(value.Int(), 0)), FitExact
		}, true
	case keyType.IsFloat() && valueType.IsInteger():
		return func(value Datum, _ *Environment) (Datum, Fit) { return NewFloat(float64(value.Int())), FitExact }, true
	case keyType.IsFloat() && valueType.Base() == Numeric:
		return convertNumericToFloatKey, true
	case keyType.IsDateTime() && valueType.IsDateTime():
		return newDateTimeKeyConverter(valueType.Kind, keyType.Kind), true
	}
	return nil, false
}

// HaveSameRepresentation reports whether values of the two types compare without a conversion.
func HaveSameRepresentation(left, right Type) bool {
	return left.Base() == right.Base() || left.IsInteger() && right.IsInteger() ||
		left.IsFloat() && right.IsFloat() || left.IsText() && right.IsText() && left.Kind != KindBpchar && right.Kind != KindBpchar
}

func getOuterFit(isNegative bool) Fit {
	if isNegative {
		return FitBelowAll
	}
	return FitAboveAll
}

func getInnerFit(isExact bool) Fit {
	if isExact {
		return FitExact
	}
	return FitAfter
}

func convertNumericToIntegerKey(value Datum, _ *Environment) (Datum, Fit) {
	number := value.Numeric()
	floor, ok := number.ToInt(decimal.Floor)
	if !ok {
		return Null, getOuterFit(number.Sign() < 0)
	}
	return NewInt(floor), getInnerFit(decimal.Compare(decimal.FromInt(floor, 0), number) == 0)
}

func convertFloatToIntegerKey(value Datum, _ *Environment) (Datum, Fit) {
	floor := math.Floor(value.Float())
	if !(math.Abs(floor) <= math.MaxUint32) {
		return Null, getOuterFit(floor < 0)
	}
	return NewInt(int64(floor)), getInnerFit(floor == value.Float())
}

func convertNumericToFloatKey(value Datum, _ *Environment) (Datum, Fit) {
	key, ok := value.Numeric().ToFloat(64)
	if !ok && (math.IsInf(key, 1) || key == 0 && value.Numeric().Sign() < 0) {
		key = math.Nextafter(key, math.Inf(-1))
	}
	return NewFloat(key), getInnerFit(ok)
}

func newDateTimeKeyConverter(valueKind, keyKind Kind) KeyConverter {
	return func(value Datum, environment *Environment) (Datum, Fit) {
		key := ConvertDateTime(value.Int(), valueKind, keyKind, environment.Location)
		if keyKind > valueKind {
			return NewInt(key), FitExact
		}
		// The comparison converts the key to valueKind, so find the greatest key not above value.
		convertKey := func(key int64) int64 { return ConvertDateTime(key, keyKind, valueKind, environment.Location) }
		if convertKey(key) > value.Int() {
			// value is in the first pass of a repeated hour, which no local time converts to.
			maxDistance := 2
			if keyKind == KindTimestamp {
				maxDistance = int(datetime.Day)
			}
			key -= int64(sort.Search(maxDistance, func(distance int) bool { return convertKey(key-int64(distance)) <= value.Int() }))
		}
		return NewInt(key), getInnerFit(convertKey(key) == value.Int())
	}
}

// HasSkippedKeys reports whether two keys of keyType can equal one value of valueType. A local time that
// a time zone skips converts to the same instant as the local time that is later by the length of the gap.
// The KeyConverter returns that later key.
func HasSkippedKeys(valueType, keyType Type) bool {
	return valueType.Kind == KindTimestampTZ && keyType.IsDateTime() && keyType.Kind != KindTimestampTZ
}

// FindSkippedKey returns the date or timestamp in a gap of location that equals the timestamptz value, if
// there is one, and the first key after that gap. The keys from gapEnd up to the later key are below value.
func FindSkippedKey(value Datum, keyKind Kind, location *time.Location) (key, gapEnd int64, ok bool) {
	instant := value.Int()
	if !datetime.IsFinite(instant) {
		return 0, 0, false
	}
	offset, earlierOffset := datetime.GetOffset(instant, location), datetime.GetOffset(instant-datetime.Day, location)
	if earlierOffset >= offset {
		return 0, 0, false
	}
	key = ConvertDateTime(instant+earlierOffset*datetime.Second, KindTimestamp, keyKind, nil)
	elapsed := sort.Search(int(datetime.Day), func(distance int) bool { return datetime.GetOffset(instant-int64(distance)-1, location) != offset })
	gapEnd = ConvertDateTime(instant-int64(elapsed), KindTimestampTZ, keyKind, location)
	return key, gapEnd, key < gapEnd && ConvertDateTime(key, keyKind, KindTimestampTZ, location) == instant
}
