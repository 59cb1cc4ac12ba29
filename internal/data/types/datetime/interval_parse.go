package datetime

import (
	"math"
	"regexp"
	"strings"
)

// quantity is a signed number in an interval literal.
type quantity struct {
	whole    int64
	fraction float64
}

// intervalParser parses PostgreSQL's verbose format, the SQL formats and ISO 8601 durations.
type intervalParser struct {
	scanner
	intervalBuilder
	// seenUnits has a bit for each unit that was given, since none may repeat.
	seenUnits uint32
}

// ParseInterval parses an interval. defaultUnit is the unit of a last number without one.
func ParseInterval(text string, defaultUnit Unit) (Interval, error) {
	parser := intervalParser{scanner: scanner{strings.TrimSpace(text)}}
	var err error
	switch lower := strings.ToLower(parser.rest); {
	case lower == "infinity" || lower == "+infinity" || lower == "-infinity":
		return getIntervalInfinity(lower[0] == '-'), nil
	case parser.skipByte('P'):
		err = parser.parseISO()
	default:
		err = parser.parseVerbose(defaultUnit)
	}
	if err == nil && parser.seenUnits == 0 {
		err = ErrSyntax
	}
	if err != nil {
		return Interval{}, err
	}
	if parser.hasOverflow || parser.days != int64(int32(parser.days)) {
		return Interval{}, ErrFieldRange
	}
	return parser.build()
}

func (p *intervalParser) readQuantity() (result quantity, sign int64, err error) {
	sign = p.readSign()
	p.readWhile(isSpace)
	whole, digitCount := p.readInteger()
	if digitCount == 0 && (p.peek(0) != '.' || !isDigit(p.peek(1))) {
		return quantity{}, 0, ErrSyntax
	}
	if whole == math.MaxInt64 {
		return quantity{}, 0, ErrFieldRange
	}
	return quantity{whole: sign * whole, fraction: float64(sign) * p.readFraction()}, sign, nil
}

func (p *intervalParser) markUnits(first, last Unit) error {
	mask := uint32(1)<<(last+1) - 1<<first
	if p.seenUnits&mask != 0 {
		return ErrSyntax
	}
	p.seenUnits |= mask
	return nil
}

// addQuantity carries a fraction of years only into months, and any other into days and microseconds.
func (p *intervalParser) addQuantity(value quantity, unit Unit) error {
	if unit == UnitNone || unit == UnitQuarter || unit > UnitMillennium {
		return ErrSyntax
	}
	length := units[unit]
	days, microseconds := 0.0, 0.0
	if unit >= UnitDay && value.whole != int64(int32(value.whole)) {
		return ErrFieldRange
	}
	switch {
	case unit >= UnitYear:
		p.add(&p.months, value.whole, length.months)
		p.addFloat(&p.months, math.RoundToEven(value.fraction*float64(length.months)))
	case unit == UnitMonth:
		p.add(&p.months, value.whole, 1)
		days = value.fraction * daysPerMonth
	case unit >= UnitDay:
		p.add(&p.days, value.whole, length.days)
		days = value.fraction * float64(length.days)
	default:
		p.add(&p.microseconds, value.whole, length.microseconds)
		microseconds = value.fraction * float64(length.microseconds)
	}
	p.addFloat(&p.days, days)
	microseconds += (days - math.Trunc(days)) * float64(Day)
	p.addFloat(&p.microseconds, math.Trunc(microseconds)+math.RoundToEven(microseconds-math.Trunc(microseconds)))
	return p.markUnits(unit, unit)
}

func (p *intervalParser) parseVerbose(defaultUnit Unit) error {
	for {
		p.readWhile(func(character byte) bool { return isSpace(character) || character == ',' || character == '@' })
		if p.rest == "" {
			return nil
		}
		if strings.EqualFold(p.rest, "ago") {
			p.months, p.days, p.microseconds = -p.months, -p.days, -p.microseconds
			return nil
		}
		value, sign, err := p.readQuantity()
		if err != nil {
			return err
		}
		switch {
		case p.peek(0) == ':' && value.fraction == 0:
			err = p.parseClock(sign*value.whole, sign)
		case p.peek(0) == '-' && isDigit(p.peek(1)) && value.fraction == 0:
			err = p.parseYearMonth(value, sign)
		default:
			err = p.addQuantity(value, p.readUnit(defaultUnit))
		}
		if err != nil {
			return err
		}
	}
}

// readUnit returns the unit of the preceding number. One without a unit before a clock or before hours is days.
func (p *intervalParser) readUnit(defaultUnit Unit) Unit {
	p.readWhile(isSpace)
	if p.rest == "" {
		return defaultUnit
	}
	if name := p.readWhile(isLetter); name != "" {
		return ParseUnit(name)
	}
	next := p.scanner
	next.readSign()
	if next.readInteger(); next.peek(0) == ':' {
		return UnitDay
	}
	next.readFraction()
	if next.readWhile(isSpace); ParseUnit(next.readWhile(isLetter)) == UnitHour {
		return UnitDay
	}
	return UnitNone
}

func (p *intervalParser) parseClock(first, sign int64) error {
	hours, microseconds, err := p.readClock(first)
	if err != nil {
		return err
	}
	p.add(&p.microseconds, sign*hours, Hour)
	p.add(&p.microseconds, sign*microseconds, 1)
	return p.markUnits(UnitMicrosecond, UnitHour)
}

func (p *intervalParser) parseYearMonth(years quantity, sign int64) error {
	p.skipByte('-')
	months, _ := p.readInteger()
	if months >= monthsPerYear {
		return ErrFieldRange
	}
	if p.rest != "" && !isSpace(p.peek(0)) {
		return ErrSyntax
	}
	p.add(&p.months, years.whole, monthsPerYear)
	return p.addQuantity(quantity{whole: sign * months}, UnitMonth)
}

// alternativeISOFormat is the format without designators, after its P.
var alternativeISOFormat = regexp.MustCompile(`^(\d+)-(\d+)-(\d+)(?:T(\d+):(\d+):([\d.]+))?$`)

func (p *intervalParser) parseISO() error {
	p.rest = alternativeISOFormat.ReplaceAllString(p.rest, "${1}Y${2}M${3}DT0${4}H0${5}M0${6}S")
	designators, designatedUnits := "YMWD", []Unit{UnitYear, UnitMonth, UnitWeek, UnitDay}
	for p.rest != "" {
		if p.skipByte('T') {
			designators, designatedUnits = "HMS", []Unit{UnitHour, UnitMinute, UnitSecond}
			continue
		}
		value, _, err := p.readQuantity()
		if err != nil {
			return err
		}
		index := strings.IndexByte(designators, p.peek(0))
		if index < 0 {
			return ErrSyntax
		}
		p.rest = p.rest[1:]
		if err := p.addQuantity(value, designatedUnits[index]); err != nil {
			return err
		}
	}
	return nil
}
