package datetime

import (
	"cmp"
	"strings"
	"time"
)

// A time of day is the microseconds since midnight, from 0 to Day inclusive.

// ParseTime parses a time of day, and ignores a date and a zone. now is the UTC timestamp to which "now" refers.
func ParseTime(text string, order DateOrder, now int64, location *time.Location) (int64, error) {
	text = strings.TrimSpace(text)
	if strings.EqualFold(text, "allballs") {
		return 0, nil
	}
	// After a date, every number is a clock.
	fields := literal{specialWord: "today"}
	_, clockError := fields.parse(text, location)
	if clockError == nil && fields.hasClock {
		return fields.clock, nil
	}
	fields = literal{order: order}
	_, err := fields.parse(text, location)
	if err != nil || fields.specialWord != "now" && (fields.specialWord != "" || !fields.hasClock) {
		return 0, cmp.Or(clockError, ErrSyntax)
	}
	_, err = fields.resolve(now, location)
	return fields.clock, err
}

// IsNow reports whether the value of a valid time literal depends on the current time.
func IsNow(text string) bool { return strings.Contains(strings.ToLower(text), "now") }

// AppendTime appends the text format of a time of day.
func AppendTime(buffer []byte, clock int64) []byte { return appendClock(buffer, uint64(clock)) }

// WrapTime returns the time of day at a number of microseconds, which may be negative, after a midnight.
func WrapTime(microseconds int64) int64 {
	_, clock := divideFloor(microseconds, Day)
	return clock
}

// ExtractFromTime returns a field of a time of day.
func ExtractFromTime(clock int64, unit Unit) (Field, error) {
	if unit >= UnitDay && unit != UnitEpoch {
		return Field{}, ErrUnit
	}
	return Interval{Microseconds: clock}.Extract(unit)
}
