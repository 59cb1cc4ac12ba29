package datetime

import (
	"errors"
	"time"
)

// ErrUnit reports a unit that the operation does not support for the type.
var ErrUnit = errors.New("unit not supported")

// Field is the number Whole + Fraction / 10^Scale.
type Field struct {
	Whole, Fraction int64
	Scale           int
}

// IsMonotonic reports whether the field grows with time, so that it is infinite, not NULL, for an
// infinite value.
func (u Unit) IsMonotonic(isInterval bool) bool {
	return u >= UnitYear && u <= UnitEpoch || u == UnitISOYear || isInterval && (u == UnitHour || u == UnitDay)
}

// extractClock returns a field below UnitDay.
func extractClock(clock int64, unit Unit) Field {
	switch unit {
	case UnitMicrosecond:
		return Field{Whole: clock % Minute}
	case UnitMillisecond:
		return Field{Whole: clock % Minute / 1000, Fraction: clock % 1000, Scale: 3}
	case UnitSecond:
		return Field{Whole: clock % Minute / Second, Fraction: clock % Second, Scale: 6}
	case UnitMinute:
		return Field{Whole: clock % Hour / Minute}
	default:
		return Field{Whole: clock / Hour}
	}
}

// getISOWeekday returns 1 for Monday to 7 for Sunday.
func getISOWeekday(date int64) int64 {
	const saturdayIndex = 5
	_, index := divideFloor(date+saturdayIndex, 7)
	return index + 1
}

// skipYearZero numbers years, centuries and millennia as 1 BC = -1.
func skipYearZero(number int64) int64 {
	if number <= 0 {
		return number - 1
	}
	return number
}

// ExtractFromDate returns a field of a finite date.
func ExtractFromDate(date int64, unit Unit) (Field, error) {
	year, month, day := SplitDate(date)
	// An ISO week belongs to the year of its Thursday.
	thursday := date + 4 - getISOWeekday(date)
	isoYear, _, _ := SplitDate(thursday)
	var value int64
	switch unit {
	case UnitDay:
		value = int64(day)
	case UnitWeek:
		value = (thursday-MakeDate(isoYear, 1, 1))/7 + 1
	case UnitMonth:
		value = int64(month)
	case UnitQuarter:
		value = int64(month+2) / 3
	case UnitDecade:
		value, _ = divideFloor(int64(year), 10)
	case UnitYear, UnitCentury, UnitMillennium:
		value, _ = divideFloor(int64(year-1), units[unit].months/monthsPerYear)
		value = skipYearZero(value + 1)
	case UnitEpoch:
		value = (date - UnixEpoch/Day) * (Day / Second)
	case UnitDayOfWeek:
		value = getISOWeekday(date) % 7
	case UnitISODayOfWeek:
		value = getISOWeekday(date)
	case UnitDayOfYear:
		value = date - MakeDate(year, 1, 1) + 1
	case UnitISOYear:
		value = skipYearZero(int64(isoYear))
	default:
		return Field{}, ErrUnit
	}
	return Field{Whole: value}, nil
}

// ExtractFromTimestamp returns a field of a finite timestamp, in location if hasZone.
func ExtractFromTimestamp(timestamp int64, unit Unit, hasZone bool, location *time.Location) (Field, error) {
	offset := int64(0)
	if hasZone {
		offset = GetOffset(timestamp, location)
	}
	date, clock := divideFloor(timestamp+offset*Second, Day)
	switch {
	case unit < UnitDay:
		return extractClock(clock, unit), nil
	case unit == UnitEpoch:
		seconds, fraction := divideFloor(timestamp, Second)
		return Field{Whole: seconds - UnixEpoch/Second, Fraction: fraction, Scale: 6}, nil
	case unit == UnitTimeZone && hasZone:
		return Field{Whole: offset}, nil
	case unit == UnitTimeZoneHour && hasZone:
		return Field{Whole: offset / 3600}, nil
	case unit == UnitTimeZoneMinute && hasZone:
		return Field{Whole: offset / 60 % 60}, nil
	}
	return ExtractFromDate(date, unit)
}

// Extract returns a field of a finite interval.
func (i Interval) Extract(unit Unit) (Field, error) {
	years, months, days := int64(i.Months/monthsPerYear), int64(i.Months%monthsPerYear), int64(i.Days)
	switch {
	case unit < UnitDay:
		return extractClock(i.Microseconds, unit), nil
	case unit <= UnitWeek:
		return Field{Whole: days / units[unit].days}, nil
	case unit == UnitMonth:
		return Field{Whole: months}, nil
	case unit == UnitQuarter && i.Months < 0:
		return Field{Whole: months/3 - 1}, nil
	case unit == UnitQuarter:
		return Field{Whole: months/3 + 1}, nil
	case unit <= UnitMillennium:
		return Field{Whole: int64(i.Months) / units[unit].months}, nil
	case unit == UnitEpoch:
		// A year counts as 365.25 days.
		quarterDays := 1461*years + 4*(daysPerMonth*months+days)
		return Field{Whole: quarterDays*(Day/Second/4) + i.Microseconds/Second, Fraction: i.Microseconds % Second, Scale: 6}, nil
	}
	return Field{}, ErrUnit
}

// GetSeconds returns the UnitEpoch field of a finite interval, with PostgreSQL's rounding errors.
func (i Interval) GetSeconds() float64 {
	seconds := float64(i.Microseconds) / float64(Second)
	for _, days := range []float64{365.25 * float64(i.Months/monthsPerYear), daysPerMonth * float64(i.Months%monthsPerYear), float64(i.Days)} {
		seconds += days * float64(Day/Second)
	}
	return seconds
}

// Truncate returns the start of the unit of local time in location that contains timestamp.
func Truncate(timestamp int64, unit Unit, location *time.Location) (int64, error) {
	if unit > UnitMillennium {
		return 0, ErrUnit
	}
	if !IsFinite(timestamp) {
		return timestamp, nil
	}
	date, clock := divideFloor(ConvertToLocal(timestamp, location), Day)
	year, month, _ := SplitDate(date)
	switch unitMonths := units[unit].months; {
	case unit < UnitDay:
		// The offset stays, so that both passes of a repeated hour keep their own start.
		return timestamp - clock%units[unit].microseconds, nil
	case unit == UnitWeek:
		date -= getISOWeekday(date) - 1
	case unit == UnitMonth || unit == UnitQuarter:
		date = MakeDate(year, month-(month-1)%int(unitMonths), 1)
	case unit == UnitDecade:
		_, excess := divideFloor(int64(year), 10)
		date = MakeDate(year-int(excess), 1, 1)
	case unit >= UnitYear:
		_, excess := divideFloor(int64(year-1), unitMonths/monthsPerYear)
		date = MakeDate(year-int(excess), 1, 1)
	}
	return CheckTimestamp(ConvertToUTC(date*Day, location))
}
