package datetime

import (
	"cmp"
	"errors"
	"math"
	"strings"
	"time"
)

// The errors of the parsers, to which the caller adds the input and the SQLSTATE.
var (
	ErrSyntax      = errors.New("invalid date or time syntax")
	ErrFieldRange  = errors.New("date/time field value out of range")
	ErrOffsetRange = errors.New("time zone displacement out of range")
	ErrAmbiguous   = errors.New("the date is valid with either the day or the month first")
)

// DateOrder says how to read a date that has a numeric month and the year last.
type DateOrder uint8

// The orders. UnknownOrder reads the month first, but refuses a date that DayFirst would read as another.
const (
	MonthFirst DateOrder = iota
	DayFirst
	UnknownOrder
)

// literal holds the fields of a date or timestamp in text.
type literal struct {
	// numbers are the numeric parts of the date in input order, and widths their digit counts.
	numbers     [3]int64
	widths      [3]int
	numberCount int
	order       DateOrder
	// namedMonth is the month that was given by name, or 0.
	namedMonth int
	// specialWord is "now", "epoch", "today", "tomorrow", "yesterday", "infinity" or "-infinity".
	specialWord string
	hasClock    bool
	clock       int64
	// meridiem is "am", "pm" or empty. It may precede the clock.
	meridiem string
	isBC     bool
	// hasZone is set if the text has zoneName or, when that is empty, gives offset in seconds.
	hasZone  bool
	zoneName string
	offset   int64
}

func (l *literal) isDateComplete() bool {
	return l.numberCount == 3 || l.numberCount == 2 && l.namedMonth != 0 || l.specialWord != ""
}

func (l *literal) scan(text string) error {
	input := scanner{text}
	for input.rest != "" {
		var err error
		switch first := input.peek(0); {
		case isSpace(first) || first == ',':
			input.rest = input.rest[1:]
		case isDigit(first):
			err = l.scanNumber(&input)
		case first|0x20 == 't' && isDigit(input.peek(1)) && l.isDateComplete():
			input.rest = input.rest[1:]
		case isLetter(first):
			err = l.scanWord(&input)
		case (first == '-' || first == '/' || first == '.') && !l.isDateComplete() && !l.hasClock &&
			l.numberCount+l.namedMonth > 0:
			input.rest = input.rest[1:]
		case first == '+' || first == '-':
			err = l.scanOffset(&input)
		default:
			err = ErrSyntax
		}
		if err != nil {
			return err
		}
	}
	if !l.isDateComplete() || l.namedMonth != 0 && l.numberCount != 2 || l.specialWord != "" && l.numberCount > 0 {
		return ErrSyntax
	}
	return l.applyMeridiem()
}

func (l *literal) applyMeridiem() error {
	if l.meridiem == "" {
		return nil
	}
	if l.clock >= 13*Hour {
		return ErrFieldRange
	}
	l.clock %= 12 * Hour
	if l.meridiem == "pm" {
		l.clock += 12 * Hour
	}
	return nil
}

func (l *literal) scanNumber(input *scanner) error {
	value, width := input.readInteger()
	switch {
	case input.peek(0) == ':':
		hours, microseconds, err := input.readClock(value)
		if err != nil {
			return err
		}
		return l.setClock(hours, microseconds)
	case l.isDateComplete():
		if width == 4 {
			value *= 100
		} else if width != 6 {
			return ErrSyntax
		}
		if value/100%100 > 59 || value%100 > 60 {
			return ErrFieldRange
		}
		return l.setClock(value/10000, value/100%100*Minute+value%100*Second+input.readMicroseconds())
	case l.numberCount == 0 && l.namedMonth == 0 && width >= 6 && input.peek(0) != '-':
		// YYYYMMDD or YYMMDD, stored as month, day and year.
		l.numbers = [3]int64{value / 100 % 100, value % 100, value / 10000}
		l.widths = [3]int{2, 2, width - 4}
		l.numberCount, l.order = 3, MonthFirst
	default:
		l.numbers[l.numberCount], l.widths[l.numberCount] = value, width
		l.numberCount++
	}
	return nil
}

func (l *literal) setClock(hours, microseconds int64) error {
	if l.hasClock {
		return ErrSyntax
	}
	if hours > 24 || hours*Hour+microseconds > Day {
		return ErrFieldRange
	}
	l.hasClock, l.clock = true, hours*Hour+microseconds
	return nil
}

func (l *literal) scanOffset(input *scanner) error {
	sign := input.readSign()
	if strings.EqualFold(strings.TrimSpace(input.rest), "infinity") && l.specialWord == "" {
		l.specialWord, input.rest = "infinity", ""
		if sign < 0 {
			l.specialWord = "-infinity"
		}
		return nil
	}
	input.readWhile(isSpace)
	hours, width := input.readInteger()
	if width == 0 || l.hasZone {
		return ErrSyntax
	}
	minutes, seconds := int64(0), int64(0)
	if input.skipByte(':') {
		minutes, _ = input.readInteger()
		if input.skipByte(':') {
			seconds, _ = input.readInteger()
		}
	} else if width > 2 {
		hours, minutes = hours/100, hours%100
	}
	if hours > maxZoneOffset/3600 || minutes > 59 || seconds > 59 {
		return ErrOffsetRange
	}
	l.hasZone, l.offset = true, sign*(hours*3600+minutes*60+seconds)
	return nil
}

func isAbbreviation(word, name string) bool {
	return len(word) >= 3 && len(word) <= len(name) && strings.EqualFold(word, name[:len(word)])
}

func (l *literal) scanWord(input *scanner) error {
	start := input.rest
	word := input.readWhile(isLetter)
	if (word == "Z" || word == "UTC") && input.rest == "" && !l.hasZone {
		l.hasZone = true
		return nil
	}
	switch word = strings.ToLower(word); word {
	case "now", "epoch", "today", "tomorrow", "yesterday", "infinity":
		if l.specialWord != "" {
			return ErrSyntax
		}
		l.specialWord, input.rest = word, strings.TrimPrefix(input.rest, "()")
		return nil
	case "bc", "ad":
		l.isBC = word == "bc"
		return nil
	case "am", "pm":
		if l.meridiem != "" {
			return ErrSyntax
		}
		l.meridiem = word
		return nil
	}
	for month := time.January; month <= time.December; month++ {
		if isAbbreviation(word, month.String()) && l.namedMonth == 0 {
			l.namedMonth = int(month)
			return nil
		}
	}
	for weekday := time.Sunday; weekday <= time.Saturday; weekday++ {
		if isAbbreviation(word, weekday.String()) {
			return nil
		}
	}
	input.rest = start
	if l.hasZone {
		return ErrSyntax
	}
	l.hasZone = true
	l.zoneName = input.readWhile(func(character byte) bool { return !isSpace(character) })
	return nil
}

// parse scans text, and returns the zone that it names, if any.
func (l *literal) parse(text string, sessionLocation *time.Location) (Zone, error) {
	scanError := l.scan(text)
	if l.zoneName == "" {
		return nil, scanError
	}
	zone, err := LoadZone(l.zoneName, sessionLocation)
	if err != nil && !strings.Contains(l.zoneName, "/") {
		return nil, ErrSyntax
	}
	return zone, cmp.Or(err, scanError)
}

// expandYear maps a two-digit year to 1970 through 2069.
func expandYear(year int64) int64 {
	if year < 70 {
		return year + 2000
	}
	return year + 1900
}

// getDate assigns the numbers to fields: year first if it has three or more digits, else last.
func (l *literal) getDate() (int64, error) {
	yearIndex, month, day := 0, l.numbers[1], l.numbers[2]
	if l.widths[0] <= 2 {
		yearIndex, month, day = l.numberCount-1, l.numbers[0], l.numbers[1]
	}
	if l.namedMonth != 0 {
		month, day = int64(l.namedMonth), l.numbers[1-yearIndex]
	} else if yearIndex > 0 && l.order == DayFirst {
		month, day = day, month
	} else if yearIndex > 0 && l.order == UnknownOrder && month != day && min(month, day) >= 1 && max(month, day) <= 12 {
		return 0, ErrAmbiguous
	}
	year := l.numbers[yearIndex]
	if l.widths[yearIndex] <= 2 && !l.isBC {
		year = expandYear(year)
	}
	if year == 0 || year > math.MaxInt32 {
		return 0, ErrFieldRange
	}
	if l.isBC {
		year = 1 - year
	}
	if !IsValidDay(int(year), int(month), int(day)) {
		return 0, ErrFieldRange
	}
	date := MakeDate(int(year), int(month), int(day))
	if date == minDate-1 { // West of UTC, the least timestamp has this date.
		return date, nil
	}
	return CheckDate(date)
}

// resolve returns the date of the literal, and sets the clock and zone of a special word.
func (l *literal) resolve(now int64, location *time.Location) (int64, error) {
	if l.specialWord == "" {
		return l.getDate()
	}
	today, clock := divideFloor(ConvertToLocal(now, location), Day)
	switch l.specialWord {
	case "today":
		return today, nil
	case "tomorrow":
		return today + 1, nil
	case "yesterday":
		return today - 1, nil
	}
	if l.hasClock || l.hasZone {
		return 0, ErrSyntax
	}
	l.hasZone = true
	switch l.specialWord {
	case "now":
		l.clock, l.offset = clock, GetOffset(now, location)
		return today, nil
	case "epoch":
		return UnixEpoch / Day, nil
	case "infinity":
		return DateInfinity, nil
	default:
		return DateNegativeInfinity, nil
	}
}

// ParseDate parses a date. now is the UTC timestamp to which words such as "today" refer.
func ParseDate(text string, order DateOrder, now int64, location *time.Location) (int64, error) {
	fields := literal{order: order}
	if _, err := fields.parse(text, location); err != nil {
		return 0, err
	}
	date, err := fields.resolve(now, location)
	if date == minDate-1 {
		return 0, ErrDateRange
	}
	return date, err
}

// ParseTimestamp parses a timestamp. If hasZone, the result is in UTC, and location applies to
// text without a zone; otherwise a zone in text is ignored.
func ParseTimestamp(text string, order DateOrder, hasZone bool, now int64, location *time.Location) (int64, error) {
	fields := literal{order: order}
	zone, err := fields.parse(text, location)
	if err != nil {
		return 0, err
	}
	date, err := fields.resolve(now, location)
	if err != nil {
		return 0, err
	}
	timestamp := ConvertToTimestamp(date) + fields.clock
	if hasZone {
		if zone != nil {
			location = zone.GetLocation(timestamp, true)
		} else if fields.hasZone {
			location = time.UTC
		}
		timestamp = ConvertToUTC(timestamp, location) - fields.offset*Second
	}
	return CheckTimestamp(timestamp)
}

// DependsOnSession reports whether the value of a date or timestamp literal depends on the
// current time or, if hasZone, on the session's time zone.
func DependsOnSession(text string, hasZone bool) bool {
	var fields literal
	if fields.scan(text) != nil {
		return false
	}
	switch fields.specialWord {
	case "":
		return hasZone && !fields.hasZone || MayBeSessionAbbreviation(fields.zoneName)
	case "epoch", "infinity", "-infinity":
		return false
	}
	return true
}
