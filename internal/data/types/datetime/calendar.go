// Package datetime implements PostgreSQL's dates, timestamps and intervals: the calendar, time
// zones, text formats (DateStyle ISO, MDY and IntervalStyle postgres) and arithmetic.
//
// A date is days since 2000-01-01, and a timestamp is microseconds since the start of that day,
// in the proleptic Gregorian calendar. Year 0 is 1 BC. A nil *time.Location means UTC.
package datetime

import (
	"math"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// Durations in microseconds.
const (
	Second int64 = 1_000_000
	Minute       = 60 * Second
	Hour         = 60 * Minute
	Day          = 24 * Hour
)

// The infinite values, which order correctly as integers.
const (
	DateInfinity              = math.MaxInt32
	DateNegativeInfinity      = math.MinInt32
	TimestampInfinity         = math.MaxInt64
	TimestampNegativeInfinity = math.MinInt64
)

const (
	// UnixEpoch is the timestamp of 1970-01-01.
	UnixEpoch = -10957 * Day

	minDate = -2451545   // 4714-11-24 BC
	endDate = 2145031949 // 5874898-01-01
	// endTimestampDate is 294277-01-01, the first date that no timestamp has.
	endTimestampDate = 106751983

	monthsPerYear = 12
	daysPerMonth  = 30

	// The calendar is computed in 400-year eras of years that start on March 1. The offsets move
	// the origin far enough back that every operand is non-negative.
	daysPerEra = 146097
	yearOffset = 1 << 20 * 400
	dayOffset  = 1<<20*daysPerEra + 730425
)

// The errors of results outside the range of their type.
var (
	ErrDateRange      = sqlerror.New(pgerrcode.DatetimeFieldOverflow, "date out of range")
	ErrTimestampRange = sqlerror.New(pgerrcode.DatetimeFieldOverflow, "timestamp out of range")
	ErrIntervalRange  = sqlerror.New(pgerrcode.DatetimeFieldOverflow, "interval out of range")
)

// IsFiniteDate reports whether date is not an infinity.
func IsFiniteDate(date int64) bool { return date != DateInfinity && date != DateNegativeInfinity }

// IsFinite reports whether timestamp is not an infinity.
func IsFinite(timestamp int64) bool {
	return timestamp != TimestampInfinity && timestamp != TimestampNegativeInfinity
}

// CheckDate returns date, or an error if it is outside the range of finite dates.
func CheckDate(date int64) (int64, error) {
	if date < minDate || date >= endDate {
		return 0, ErrDateRange
	}
	return date, nil
}

// CheckTimestamp returns timestamp, or an error if it is finite and out of range.
func CheckTimestamp(timestamp int64) (int64, error) {
	if (timestamp < minDate*Day || timestamp >= endTimestampDate*Day) && IsFinite(timestamp) {
		return 0, ErrTimestampRange
	}
	return timestamp, nil
}

// MakeDate returns the date of a calendar day. It does not validate day.
func MakeDate(year, month, day int) int64 {
	if month <= 2 {
		year, month = year-1, month+monthsPerYear
	}
	shifted := int64(year + yearOffset)
	return shifted*365 + shifted/4 - shifted/100 + shifted/400 + int64((153*(month-3)+2)/5+day-1) - dayOffset
}

// SplitDate returns the calendar day of a finite date.
func SplitDate(date int64) (year, month, day int) {
	shifted := uint64(date + dayOffset)
	era, dayOfEra := shifted/daysPerEra, uint32(shifted%daysPerEra)
	yearOfEra := (dayOfEra - dayOfEra/1460 + dayOfEra/36524 - dayOfEra/(daysPerEra-1)) / 365
	dayOfYear := dayOfEra - (365*yearOfEra + yearOfEra/4 - yearOfEra/100)
	monthIndex := (5*dayOfYear + 2) / 153
	year, month = int(era*400)+int(yearOfEra)-yearOffset, int(monthIndex)+3
	if month > monthsPerYear {
		year, month = year+1, month-monthsPerYear
	}
	return year, month, int(dayOfYear-(153*monthIndex+2)/5) + 1
}

// GetMonthLength returns the number of days in a month.
func GetMonthLength(year, month int) int {
	if month != 2 {
		return 30 + (month+month>>3)&1
	}
	if year%4 == 0 && (year%100 != 0 || year%400 == 0) {
		return 29
	}
	return 28
}

// IsValidDay reports whether the calendar has the day.
func IsValidDay(year, month, day int) bool {
	return month >= 1 && month <= monthsPerYear && day >= 1 && day <= GetMonthLength(year, month)
}

// divideFloor returns the quotient rounded down and the non-negative remainder.
func divideFloor(dividend, divisor int64) (quotient, remainder int64) {
	quotient, remainder = dividend/divisor, dividend%divisor
	if remainder < 0 {
		return quotient - 1, remainder + divisor
	}
	return quotient, remainder
}

// ConvertToDate returns the date of a timestamp.
func ConvertToDate(timestamp int64) int64 {
	if !IsFinite(timestamp) {
		return min(max(timestamp, DateNegativeInfinity), DateInfinity)
	}
	date, _ := divideFloor(timestamp, Day)
	return date
}

// ConvertToTimestamp returns the start of date. A date out of range gives a finite timestamp that
// fails CheckTimestamp in every time zone but compares correctly with all valid ones.
func ConvertToTimestamp(date int64) int64 {
	switch date {
	case DateInfinity:
		return TimestampInfinity
	case DateNegativeInfinity:
		return TimestampNegativeInfinity
	}
	return clampDate(date) * Day
}

func clampDate(date int64) int64 { return min(max(date, minDate-2), endTimestampDate+2) }

// ConvertFromTime returns the UTC timestamp of instant.
func ConvertFromTime(instant time.Time) int64 { return instant.UnixMicro() + UnixEpoch }

// RoundTimestamp rounds timestamp to precision digits after the seconds.
func RoundTimestamp(timestamp int64, precision int) int64 {
	if !IsFinite(timestamp) {
		return timestamp
	}
	unit := Second / int64(math.Pow10(precision))
	if timestamp < 0 {
		return (timestamp - unit/2) / unit * unit
	}
	return (timestamp + unit/2) / unit * unit
}
