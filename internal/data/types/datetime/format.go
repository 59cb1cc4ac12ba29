package datetime

import (
	"strconv"
	"time"
)

func appendTwoDigits(buffer []byte, value uint32) []byte {
	return append(buffer, byte('0'+value/10), byte('0'+value%10))
}

func appendInfinity(buffer []byte, isNegative bool) []byte {
	if isNegative {
		buffer = append(buffer, '-')
	}
	return append(buffer, "infinity"...)
}

// appendCalendarDay appends YYYY-MM-DD. The caller appends " BC" at the very end if isBC.
func appendCalendarDay(buffer []byte, date int64) (result []byte, isBC bool) {
	year, month, day := SplitDate(date)
	isBC = year <= 0
	if isBC {
		year = 1 - year
	}
	if year > 9999 {
		buffer = strconv.AppendInt(buffer, int64(year), 10)
	} else {
		buffer = appendTwoDigits(appendTwoDigits(buffer, uint32(year)/100), uint32(year)%100)
	}
	buffer = appendTwoDigits(append(buffer, '-'), uint32(month))
	return appendTwoDigits(append(buffer, '-'), uint32(day)), isBC
}

// appendClock appends HH:MM:SS and the fraction without trailing zeros.
func appendClock(buffer []byte, microseconds uint64) []byte {
	hours, seconds := microseconds/uint64(Hour), uint32(microseconds%uint64(Hour)/uint64(Second))
	if hours > 99 {
		buffer = strconv.AppendUint(buffer, hours, 10)
	} else {
		buffer = appendTwoDigits(buffer, uint32(hours))
	}
	buffer = appendTwoDigits(append(buffer, ':'), seconds/60)
	buffer = appendTwoDigits(append(buffer, ':'), seconds%60)
	fraction := uint32(microseconds % uint64(Second))
	if fraction == 0 {
		return buffer
	}
	buffer = appendTwoDigits(append(buffer, '.'), fraction/10000)
	buffer = appendTwoDigits(appendTwoDigits(buffer, fraction/100%100), fraction%100)
	for buffer[len(buffer)-1] == '0' {
		buffer = buffer[:len(buffer)-1]
	}
	return buffer
}

// appendOffset appends +HH[:MM[:SS]].
func appendOffset(buffer []byte, offset int64) []byte {
	sign := byte('+')
	if offset < 0 {
		sign, offset = '-', -offset
	}
	buffer = appendTwoDigits(append(buffer, sign), uint32(offset/3600))
	if offset%3600 != 0 {
		buffer = appendTwoDigits(append(buffer, ':'), uint32(offset/60%60))
	}
	if offset%60 != 0 {
		buffer = appendTwoDigits(append(buffer, ':'), uint32(offset%60))
	}
	return buffer
}

// AppendDate appends the text format of a date.
func AppendDate(buffer []byte, date int64) []byte {
	if !IsFiniteDate(date) {
		return appendInfinity(buffer, date < 0)
	}
	buffer, isBC := appendCalendarDay(buffer, date)
	if isBC {
		buffer = append(buffer, " BC"...)
	}
	return buffer
}

// AppendTimestamp appends the text format of a timestamp, with the offset of location if hasZone.
func AppendTimestamp(buffer []byte, timestamp int64, hasZone bool, location *time.Location) []byte {
	if !IsFinite(timestamp) {
		return appendInfinity(buffer, timestamp < 0)
	}
	offset := int64(0)
	if hasZone {
		offset = GetOffset(timestamp, location)
	}
	date, clock := divideFloor(timestamp+offset*Second, Day)
	buffer, isBC := appendCalendarDay(buffer, date)
	buffer = appendClock(append(buffer, ' '), uint64(clock))
	if hasZone {
		buffer = appendOffset(buffer, offset)
	}
	if isBC {
		buffer = append(buffer, " BC"...)
	}
	return buffer
}

// AppendText appends the text format of the interval.
func (i Interval) AppendText(buffer []byte) []byte {
	if !i.IsFinite() {
		return appendInfinity(buffer, i.Months < 0)
	}
	start, followsNegative := len(buffer), false
	appendSeparator := func(value int64) {
		if len(buffer) > start {
			buffer = append(buffer, ' ')
		}
		if followsNegative && value > 0 {
			buffer = append(buffer, '+')
		}
		followsNegative = value < 0
	}
	appendField := func(value int32, unit string) {
		if value == 0 {
			return
		}
		appendSeparator(int64(value))
		buffer = append(strconv.AppendInt(buffer, int64(value), 10), unit...)
		if value != 1 {
			buffer = append(buffer, 's')
		}
	}
	appendField(i.Months/monthsPerYear, " year")
	appendField(i.Months%monthsPerYear, " mon")
	appendField(i.Days, " day")
	if i.Microseconds == 0 && len(buffer) > start {
		return buffer
	}
	appendSeparator(i.Microseconds)
	if i.Microseconds < 0 {
		return appendClock(append(buffer, '-'), -uint64(i.Microseconds))
	}
	return appendClock(buffer, uint64(i.Microseconds))
}
