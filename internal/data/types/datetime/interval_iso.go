package datetime

import "strconv"

// AppendISO8601 appends the format with designators, such as P1Y2M3DT4H5M6.5S.
func (i Interval) AppendISO8601(buffer []byte) []byte {
	switch {
	case !i.IsFinite():
		return appendInfinity(buffer, i.Months < 0)
	case i == Interval{}:
		return append(buffer, "PT0S"...)
	}
	appendField := func(value int64, designator byte) {
		if value != 0 {
			buffer = append(strconv.AppendInt(buffer, value, 10), designator)
		}
	}
	buffer = append(buffer, 'P')
	appendField(int64(i.Months/monthsPerYear), 'Y')
	appendField(int64(i.Months%monthsPerYear), 'M')
	appendField(int64(i.Days), 'D')
	if i.Microseconds != 0 {
		buffer = append(buffer, 'T')
	}
	appendField(i.Microseconds/Hour, 'H')
	appendField(i.Microseconds%Hour/Minute, 'M')
	if microseconds := i.Microseconds % Minute; microseconds != 0 {
		buffer = append(strconv.AppendFloat(buffer, float64(microseconds)/float64(Second), 'f', -1, 64), 'S')
	}
	return buffer
}
