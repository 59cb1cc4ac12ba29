package datetime

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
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

// templatePart is literal text and the pattern that follows it, which may be empty.
type templatePart struct {
	literal, token, prefix, pattern, suffix string
	number                                  *numberPattern
}

type parsedTemplate struct {
	text  string
	parts []templatePart
}

// parsedTemplates caches templates by the hash of their text, since parsing costs 50 times as much as formatting.
var (
	parsedTemplates  [64]atomic.Pointer[parsedTemplate]
	templateHashSeed = maphash.MakeSeed()
)

func parseTemplate(template string) []templatePart {
	entry := &parsedTemplates[maphash.String(templateHashSeed, template)%uint64(len(parsedTemplates))]
	if cached := entry.Load(); cached != nil && cached.text == template {
		return cached.parts
	}
	// The caller may reuse the bytes of template.
	template = strings.Clone(template)
	var parts []templatePart
	offset := 0
	for _, bounds := range templateToken.FindAllStringIndex(template, -1) {
		groups := templateToken.FindStringSubmatch(template[bounds[0]:bounds[1]])
		part := templatePart{token: groups[0], prefix: strings.ToUpper(groups[3]), pattern: groups[4], suffix: groups[5]}
		part.literal = template[offset:bounds[0]] + escapedCharacter.ReplaceAllString(groups[1], "$1") + groups[2]
		if number, isNumber := numberPatterns[strings.ToUpper(part.pattern)]; isNumber {
			part.number = &number
		}
		parts, offset = append(parts, part), bounds[1]
	}
	parts = append(parts, templatePart{literal: template[offset:]})
	entry.Store(&parsedTemplate{template, parts})
	return parts
}

// FormatTemplate returns a finite timestamp as to_char prints it, in location if hasZone.
func FormatTemplate(timestamp int64, hasZone bool, location *time.Location, template string) (string, error) {
	value := templateValue{timestamp, hasZone, cmp.Or(location, time.UTC)}
	text := make([]byte, 0, 64)
	for _, part := range parseTemplate(template) {
		text = append(text, part.literal...)
		field, isSupported := "", true
		if part.number != nil {
			text = part.number.appendValue(text, value.getField(part.number.unit), part.prefix == "FM", part.suffix)
		} else if part.pattern != "" {
			field, isSupported = value.formatName(part.pattern, part.prefix == "FM")
		}
		if !isSupported || part.prefix == "TM" || part.suffix == "SP" {
			return "", sqlerror.NewUnsupported("the pattern " + part.token + " of to_char")
		}
		text = append(text, field...)
	}
	return string(text), nil
}

func (v templateValue) getField(unit Unit) int64 {
	field, _ := ExtractFromTimestamp(v.timestamp, unit, v.hasZone, v.location) // The patterns have valid units.
	return field.Whole
}

func (v templateValue) formatName(pattern string, isFillMode bool) (text string, isSupported bool) {
	name := strings.ToUpper(pattern)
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

func (p numberPattern) appendValue(text []byte, value int64, isFillMode bool, ordinalSuffix string) []byte {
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
	digits := strconv.AppendInt(make([]byte, 0, 20), value, 10)
	for range p.width - len(digits) {
		text = append(text, '0')
	}
	text = append(text, digits...)
	switch {
	case ordinalSuffix == "":
		return text
	case value%10 > 3 || value/10%10 == 1:
		return append(text, ordinalSuffix...)
	}
	return append(text, matchCase([...]string{"th", "st", "nd", "rd"}[value%10], ordinalSuffix)...)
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
	case pattern == "TZ" && v.hasZone && abbreviation == v.location.String():
		// A POSIX zone has its whole specification in place of an abbreviation.
		return posixZonePattern.ReplaceAllString(abbreviation, "$letters$quoted")
	case pattern == "TZ":
		return abbreviation
	case pattern == "TZM":
		return minuteText
	case pattern == "TZH" || minutes%60 == 0:
		return hourText
	}
	return hourText + ":" + minuteText
}
