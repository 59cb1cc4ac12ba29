package datetime

import (
	"cmp"
	"encoding/binary"
	"math"
	"time"
)

// Interval is a duration whose months and days have no fixed length.
type Interval struct {
	Microseconds int64
	Days, Months int32
}

// IntervalLength is the length of the binary format of an interval.
const IntervalLength = 16

var (
	intervalInfinity         = Interval{math.MaxInt64, math.MaxInt32, math.MaxInt32}
	intervalNegativeInfinity = Interval{math.MinInt64, math.MinInt32, math.MinInt32}
)

func getIntervalInfinity(isNegative bool) Interval {
	if isNegative {
		return intervalNegativeInfinity
	}
	return intervalInfinity
}

// DecodeInterval decodes the binary format.
func DecodeInterval(data []byte) Interval {
	return Interval{
		Microseconds: int64(binary.BigEndian.Uint64(data)),
		Days:         int32(binary.BigEndian.Uint32(data[8:])),
		Months:       int32(binary.BigEndian.Uint32(data[12:])),
	}
}

// AppendBinary appends the binary format.
func (i Interval) AppendBinary(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(i.Microseconds))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(i.Days))
	return binary.BigEndian.AppendUint32(buffer, uint32(i.Months))
}

// IsFinite reports whether i is not an infinity.
func (i Interval) IsFinite() bool { return i != intervalInfinity && i != intervalNegativeInfinity }

// Normalize returns the length by which intervals are ordered, with 30-day months and 24-hour days.
// microseconds is less than a day and not negative.
func (i Interval) Normalize() (days, microseconds int64) {
	days, microseconds = divideFloor(i.Microseconds, Day)
	return days + int64(i.Months)*daysPerMonth + int64(i.Days), microseconds
}

// Compare orders two intervals.
func (i Interval) Compare(other Interval) int {
	days, microseconds := i.Normalize()
	otherDays, otherMicroseconds := other.Normalize()
	return cmp.Or(cmp.Compare(days, otherDays), cmp.Compare(microseconds, otherMicroseconds))
}

// Truncate drops the parts of i that are smaller than unit. Seconds keep their fraction.
func (i Interval) Truncate(unit Unit) Interval {
	switch {
	case !i.IsFinite() || unit <= UnitSecond:
	case unit < UnitDay:
		i.Microseconds -= i.Microseconds % units[unit].microseconds
	case unit < UnitMonth:
		i.Microseconds = 0
	default:
		return Interval{Months: i.Months - i.Months%int32(units[unit].months)}
	}
	return i
}

// intervalBuilder sums the fields of an interval and remembers any overflow.
type intervalBuilder struct {
	months, days, microseconds int64
	hasOverflow                bool
}

// add adds count * unit to *field. unit is positive or -1.
func (b *intervalBuilder) add(field *int64, count, unit int64) {
	product := count * unit
	sum := *field + product
	if product/unit != count || unit < 0 && count == math.MinInt64 || (sum < *field) != (product < 0) {
		b.hasOverflow = true
	}
	*field = sum
}

// addFloat adds value, truncated, to *field.
func (b *intervalBuilder) addFloat(field *int64, value float64) {
	if !(value >= math.MinInt64 && value < math.MaxInt64) {
		b.hasOverflow = true
		return
	}
	b.add(field, int64(value), 1)
}

func (b *intervalBuilder) addInterval(addend Interval, sign int64) {
	b.add(&b.months, int64(addend.Months), sign)
	b.add(&b.days, int64(addend.Days), sign)
	b.add(&b.microseconds, addend.Microseconds, sign)
}

func (b *intervalBuilder) build() (Interval, error) {
	result := Interval{Microseconds: b.microseconds, Days: int32(b.days), Months: int32(b.months)}
	if b.hasOverflow || int64(result.Days) != b.days || int64(result.Months) != b.months || !result.IsFinite() {
		return Interval{}, ErrIntervalRange
	}
	return result, nil
}

// MakeInterval returns the interval with the fields, as make_interval does.
func MakeInterval(months, days, minutes int64, seconds float64) (Interval, error) {
	builder := intervalBuilder{months: months, days: days}
	builder.add(&builder.microseconds, minutes, Minute)
	builder.addFloat(&builder.microseconds, math.RoundToEven(seconds*float64(Second)))
	return builder.build()
}

// Add returns i + sign * other, where sign is 1 or -1.
func (i Interval) Add(other Interval, sign int64) (Interval, error) {
	if !other.IsFinite() {
		result := getIntervalInfinity(int64(other.Months)*sign < 0)
		if !i.IsFinite() && i != result {
			return Interval{}, ErrIntervalRange
		}
		return result, nil
	}
	if !i.IsFinite() {
		return i, nil
	}
	var builder intervalBuilder
	builder.addInterval(i, 1)
	builder.addInterval(other, sign)
	return builder.build()
}

// Multiply returns i * factor.
func (i Interval) Multiply(factor float64) (Interval, error) {
	if sign := float64(i.Compare(Interval{})) * factor; !i.IsFinite() || math.IsInf(factor, 0) {
		if sign == 0 || math.IsNaN(sign) {
			return Interval{}, ErrIntervalRange
		}
		return getIntervalInfinity(sign < 0), nil
	}
	return scaleFields(float64(i.Months)*factor, float64(i.Days)*factor, float64(i.Microseconds)*factor)
}

// Divide returns i / divisor, which must not be zero.
func (i Interval) Divide(divisor float64) (Interval, error) {
	if !i.IsFinite() {
		return i.Multiply(1 / divisor)
	}
	return scaleFields(float64(i.Months)/divisor, float64(i.Days)/divisor, float64(i.Microseconds)/divisor)
}

// scaleFields carries fractional months into days and fractional days into microseconds, with
// PostgreSQL's intermediate rounding.
func scaleFields(months, days, microseconds float64) (Interval, error) {
	const secondsPerDay = float64(Day / Second)
	roundToMillionths := func(value float64) float64 { return math.RoundToEven(value*1e6) / 1e6 }
	carriedDays := roundToMillionths((months - math.Trunc(months)) * daysPerMonth)
	carriedSeconds := roundToMillionths((days - math.Trunc(days) + carriedDays - math.Trunc(carriedDays)) * secondsPerDay)
	wholeDays := math.Trunc(carriedSeconds / secondsPerDay)
	carriedSeconds -= wholeDays * secondsPerDay

	var builder intervalBuilder
	builder.addFloat(&builder.months, months)
	builder.addFloat(&builder.days, math.Trunc(days)+wholeDays+math.Trunc(carriedDays))
	builder.addFloat(&builder.microseconds, math.RoundToEven(microseconds+float64(carriedSeconds*float64(Second))))
	return builder.build()
}

// AddInterval returns timestamp + interval. Months and days are added to the local time in
// location, which is nil for a timestamp without time zone.
func AddInterval(timestamp int64, interval Interval, location *time.Location) (int64, error) {
	if !interval.IsFinite() {
		if !IsFinite(timestamp) && timestamp != interval.Microseconds {
			return 0, ErrTimestampRange
		}
		return interval.Microseconds, nil
	}
	if !IsFinite(timestamp) {
		return timestamp, nil
	}
	for _, step := range [...]Interval{{Months: interval.Months}, {Days: interval.Days}} {
		if step == (Interval{}) {
			continue
		}
		date, clock := divideFloor(ConvertToLocal(timestamp, location), Day)
		year, month, day := SplitDate(date + int64(step.Days))
		yearCount, monthIndex := divideFloor(int64(month-1)+int64(step.Months), monthsPerYear)
		year, month = year+int(yearCount), int(monthIndex)+1
		date = MakeDate(year, month, min(day, GetMonthLength(year, month)))
		var err error
		timestamp, err = CheckTimestamp(ConvertToUTC(clampDate(date)*Day+clock, location))
		if err != nil {
			return 0, err
		}
	}
	sum := timestamp + interval.Microseconds
	if (sum < timestamp) != (interval.Microseconds < 0) || !IsFinite(sum) {
		return 0, ErrTimestampRange
	}
	return CheckTimestamp(sum)
}

// subtractInfinite returns left - right if either is infinite.
func subtractInfinite(left, right int64) (Interval, error) {
	if left == right {
		return Interval{}, ErrIntervalRange
	}
	return getIntervalInfinity(left < right), nil
}

// SubtractTimestamps returns left - right in 24-hour days and microseconds.
func SubtractTimestamps(left, right int64) (Interval, error) {
	if !IsFinite(left) || !IsFinite(right) {
		return subtractInfinite(left, right)
	}
	builder := intervalBuilder{microseconds: left}
	builder.add(&builder.microseconds, right, -1)
	builder.days, builder.microseconds = builder.microseconds/Day, builder.microseconds%Day
	return builder.build()
}

// GetAge returns left - right in calendar months, days and microseconds of local time in location.
func GetAge(left, right int64, location *time.Location) (Interval, error) {
	if !IsFinite(left) || !IsFinite(right) {
		return subtractInfinite(left, right)
	}
	sign := int64(1)
	if left < right {
		left, right, sign = right, left, -1
	}
	laterDate, laterClock := divideFloor(ConvertToLocal(left, location), Day)
	earlierDate, earlierClock := divideFloor(ConvertToLocal(right, location), Day)
	laterYear, laterMonth, laterDay := SplitDate(laterDate)
	earlierYear, earlierMonth, earlierDay := SplitDate(earlierDate)
	days, microseconds := divideFloor(int64(laterDay-earlierDay)*Day+laterClock-earlierClock, Day)
	months := (laterYear-earlierYear)*monthsPerYear + laterMonth - earlierMonth
	for ; days < 0; months-- {
		days += int64(GetMonthLength(earlierYear, earlierMonth))
	}
	return Interval{Microseconds: sign * microseconds, Days: int32(sign * days), Months: int32(sign) * int32(months)}, nil
}
