package datetime

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// maxZoneOffset is the greatest distance of a time zone from UTC, in seconds.
const maxZoneOffset = 16*3600 - 1

var (
	// posixZonePattern matches a POSIX zone without daylight saving time. Its offset is west of UTC.
	posixZonePattern = regexp.MustCompile(`^(?:(?P<letters>[A-Za-z]*)|<(?P<quoted>[^<>]*)>)([+-]?)(\d{1,2})(?::(\d\d))?(?::(\d\d))?$`)
)

// LoadSettingZone returns the zone for a value of the TimeZone setting: a name from the time zone
// database, a number of hours east of UTC, or a POSIX offset.
func LoadSettingZone(name string) (*time.Location, error) {
	if hours, err := strconv.ParseFloat(name, 64); err == nil && math.Abs(hours*3600) <= maxZoneOffset {
		offset := int64(math.Round(hours*float64(Hour))) / Second
		east, west := appendOffset(nil, offset), appendOffset(nil, -offset)
		if offset == 0 {
			west[0] = '-'
		}
		return time.FixedZone(fmt.Sprintf("<%s>%s", east, west), int(offset)), nil
	}
	if location := findZone(name); location != nil {
		return location, nil
	}
	return nil, sqlerror.Newf(pgerrcode.InvalidParameterValue, `invalid value for parameter "TimeZone": %q`, name)
}

// LoadZone returns the zone that AT TIME ZONE or a timestamp literal names, which may be an abbreviation.
func LoadZone(name string, sessionLocation *time.Location) (Zone, error) {
	if zone := findAbbreviation(name, sessionLocation); zone != nil {
		return zone, nil
	}
	if location := findZone(name); location != nil {
		return Zone{{location: location}}, nil
	}
	return nil, sqlerror.Newf(pgerrcode.InvalidParameterValue, "time zone %q not recognized", name)
}

func findZone(name string) *time.Location {
	// As in PostgreSQL. The match of a longer name could not be canceled.
	const maxNameBytes = 255
	if len(name) > maxNameBytes {
		return nil
	}
	if location := findNamedZone(name); location != nil {
		return location
	}
	match := posixZonePattern.FindStringSubmatch(name)
	if match == nil {
		return nil
	}
	offset := 0
	for _, field := range match[4:] {
		value, _ := strconv.Atoi(field) // An absent field is zero.
		offset = offset*60 + value
	}
	if offset > maxZoneOffset {
		return nil
	}
	if match[3] != "-" {
		offset = -offset
	}
	return time.FixedZone(strings.Clone(strings.ToUpper(name)), offset)
}

func getTime(timestamp int64, location *time.Location) time.Time {
	seconds, _ := divideFloor(timestamp, Second)
	return time.Unix(seconds-UnixEpoch/Second, 0).In(location)
}

// GetOffset returns the seconds by which location is ahead of UTC at a finite UTC timestamp.
func GetOffset(timestamp int64, location *time.Location) int64 {
	if location == nil || location == time.UTC {
		return 0
	}
	_, offset := getTime(timestamp, location).Zone()
	return int64(offset)
}

// ConvertToLocal returns the local time in location at a UTC timestamp, without a range check.
func ConvertToLocal(timestamp int64, location *time.Location) int64 {
	if !IsFinite(timestamp) {
		return timestamp
	}
	return timestamp + GetOffset(timestamp, location)*Second
}

// ConvertToUTC returns the UTC timestamp of a local time in location, without a range check. As in
// PostgreSQL, a skipped local time takes the offset before the transition and a repeated one the
// offset after it.
func ConvertToUTC(local int64, location *time.Location) int64 {
	if location == nil || location == time.UTC || !IsFinite(local) {
		return local
	}
	earlier := getTime(local-Day, location)
	_, offset := earlier.Zone()
	if _, transition := earlier.ZoneBounds(); !transition.IsZero() {
		_, nextOffset := transition.Zone()
		if !getTime(local-int64(nextOffset)*Second, location).Before(transition) {
			offset = nextOffset
		}
	}
	return local - int64(offset)*Second
}
