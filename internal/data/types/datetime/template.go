package datetime

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"time"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// numberPattern is a pattern of to_char that prints a field, without its digits from modulus on if that is not 0.
type numberPattern struct {
	unit           Unit
	width          int
	modulus, added int64
}

var numberPatterns = map[string]numberPattern{
	"YYYY": {unit: UnitYear, width: 4}, "YYY": {unit: UnitYear, width: 3, modulus: 1000},
	"YY": {unit: UnitYear, width: 2, modulus: 100}, "Y": {unit: UnitYear, modulus: 10},
	"IYYY": {unit: UnitISOYear, width: 4}, "IW": {unit: UnitWeek, width: 2}, "ID": {unit: UnitISODayOfWeek},
	"Q": {unit: UnitQuarter}, "MM": {unit: UnitMonth, width: 2},
	"DDD": {unit: UnitDayOfYear, width: 3}, "DD": {unit: UnitDay, width: 2}, "D": {unit: UnitDayOfWeek, added: 1},
	"HH24": {unit: UnitHour, width: 2}, "HH12": {unit: UnitHour, width: 2, modulus: 12}, "HH": {unit: UnitHour, width: 2, modulus: 12},
	"MI": {unit: UnitMinute, width: 2}, "SS": {unit: UnitSecond, width: 2},
	"MS": {unit: UnitMillisecond, width: 3, modulus: 1000}, "US": {unit: UnitMicrosecond, width: 6, modulus: 1e6},
}

// templateToken matches quoted text, an escaped quote, or any pattern of PostgreSQL with its prefix and suffix.
var templateToken = func() *regexp.Regexp {
	const patterns = `A\.D\.|B\.C\.|[AP]\.M\.|AD|BC|AM|PM|CC|DAY|DY|D{1,3}|FF[1-6]|FX|HH24|HH12|HH|IDDD|ID|IW|IY{0,3}|J|` +
		`MONTH|MON|MI|MM|MS|OF|Q|RM|S{4,5}|SS|TZH|TZM|TZ|US|WW?|Y,YYY|Y{1,4}`
	return regexp.MustCompile(`(?s)"((?:\\.|[^"])*)"?|\\(")|(FM|fm|TM|tm)?(Month|Mon|Day|Dy|` + patterns + "|" + strings.ToLower(patterns) + `)(TH|th|SP)?|FM|fm`)
}()

var escapedCharacter = regexp.MustCompile(`(?s)\\(.)`)

// templateValue is the time that to_char prints.
type templateValue struct {
	timestamp int64
	hasZone   bool
	location  *time.Location
}

// FormatTemplate returns a finite timestamp as to_char prints it, in location if hasZone.
func FormatTemplate(timestamp int64, hasZone bool, location *time.Location, template string) (text string, err error) {
	value := templateValue{timestamp, hasZone, cmp.Or(location, time.UTC)}
	text = templateToken.ReplaceAllStringFunc(template, func(token string) string {
		groups := templateToken.FindStringSubmatch(token)
		prefix, pattern, suffix := strings.ToUpper(groups[3]), groups[4], groups[5]
		if pattern == "" {
			return escapedCharacter.ReplaceAllString(groups[1], "$1") + groups[2]
		}
		field, isSupported := value.formatPattern(pattern, prefix == "FM", suffix)
		if !isSupported || prefix == "TM" || suffix == "SP" {
			err = sqlerror.NewUnsupported("the pattern " + token + " of to_char")
		}
		return field
	})
	return text, err
}

func (v templateValue) getField(unit Unit) int64 {
	field, _ := ExtractFromTimestamp(v.timestamp, unit, v.hasZone, v.location) // The patterns have valid units.
	return field.Whole
}

func (v templateValue) formatPattern(pattern string, isFillMode bool, suffix string) (text string, isSupported bool) {
	name := strings.ToUpper(pattern)
	if number, isNumber := numberPatterns[name]; isNumber {
		return number.format(v.getField(number.unit), isFillMode, suffix), true
	}
	switch name {
	case "MONTH", "MON":
		text = time.Month(v.getField(UnitMonth)).String()
	case "DAY", "DY":
		text = time.Weekday(v.getField(UnitDayOfWeek)).String()
	case "AM", "PM":
		text = [...]string{"AM", "PM"}[v.getField(UnitHour)/12]
	case "TZ", "TZH", "TZM", "OF":
		text = v.formatZone(name, isFillMode)
	default:
		return "", false
	}
	if name == "MON" || name == "DY" {
		text = text[:3]
	} else if (name == "MONTH" || name == "DAY") && !isFillMode {
		text = fmt.Sprintf("%-9s", text)
	}
	return matchCase(text, pattern), true
}

func matchCase(text, pattern string) string {
	switch pattern {
	case strings.ToUpper(pattern):
		return strings.ToUpper(text)
	case strings.ToLower(pattern):
		return strings.ToLower(text)
	}
	return text
}

func (p numberPattern) format(value int64, isFillMode bool, ordinalSuffix string) string {
	value = max(value, -value) + p.added
	if p.modulus != 0 {
		value %= p.modulus
	}
	if p.unit == UnitHour && value == 0 {
		value = p.modulus
	}
	if isFillMode && p.unit >= UnitSecond {
		p.width = 0
	}
	text := fmt.Sprintf("%0*d", p.width, value)
	switch {
	case ordinalSuffix == "":
		return text
	case value%10 > 3 || value/10%10 == 1:
		return text + ordinalSuffix
	}
	return text + matchCase([...]string{"th", "st", "nd", "rd"}[value%10], ordinalSuffix)
}

func (v templateValue) formatZone(pattern string, isFillMode bool) string {
	abbreviation, offsetSeconds := "", 0
	if v.hasZone {
		abbreviation, offsetSeconds = getTime(v.timestamp, v.location).Zone()
	}
	sign, minutes := "+", offsetSeconds/60
	if offsetSeconds < 0 {
		sign, minutes = "-", -minutes
	}
	hourText, minuteText := fmt.Sprintf("%s%02d", sign, minutes/60), fmt.Sprintf("%02d", minutes%60)
	if pattern == "OF" && isFillMode {
		hourText = fmt.Sprint(sign, minutes/60)
	}
	switch {
	case pattern == "TZ":
		return abbreviation
	case pattern == "TZM":
		return minuteText
	case pattern == "TZH" || minutes%60 == 0:
		return hourText
	}
	return hourText + ":" + minuteText
}
