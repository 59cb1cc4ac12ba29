package datetime

import "strings"

// Unit is a unit of time, or another field that Extract can return.
type Unit uint8

// The units from UnitMicrosecond to UnitMillennium are in ascending order.
const (
	UnitNone Unit = iota
	UnitMicrosecond
	UnitMillisecond
	UnitSecond
	UnitMinute
	UnitHour
	UnitDay
	UnitWeek
	UnitMonth
	UnitQuarter
	UnitYear
	UnitDecade
	UnitCentury
	UnitMillennium
	UnitEpoch
	UnitDayOfWeek
	UnitISODayOfWeek
	UnitDayOfYear
	UnitISOYear
	UnitTimeZone
	UnitTimeZoneHour
	UnitTimeZoneMinute
)

// units gives each unit's names, and its length in the interval field that holds it.
var units = [...]struct {
	names                      string
	months, days, microseconds int64
}{
	UnitMicrosecond:    {names: "microsecond microseconds us usec usecs useconds", microseconds: 1},
	UnitMillisecond:    {names: "millisecond milliseconds ms msec msecs mseconds", microseconds: 1000},
	UnitSecond:         {names: "second seconds s sec secs", microseconds: Second},
	UnitMinute:         {names: "minute minutes m min mins", microseconds: Minute},
	UnitHour:           {names: "hour hours h hr hrs", microseconds: Hour},
	UnitDay:            {names: "day days d", days: 1},
	UnitWeek:           {names: "week weeks w", days: 7},
	UnitMonth:          {names: "month months mon mons", months: 1},
	UnitQuarter:        {names: "quarter qtr", months: 3},
	UnitYear:           {names: "year years y yr yrs", months: 12},
	UnitDecade:         {names: "decade decades dec decs", months: 120},
	UnitCentury:        {names: "century centuries c cent", months: 1200},
	UnitMillennium:     {names: "millennium millennia millenniums mil mils", months: 12000},
	UnitEpoch:          {names: "epoch"},
	UnitDayOfWeek:      {names: "dow"},
	UnitISODayOfWeek:   {names: "isodow"},
	UnitDayOfYear:      {names: "doy"},
	UnitISOYear:        {names: "isoyear"},
	UnitTimeZone:       {names: "timezone"},
	UnitTimeZoneHour:   {names: "timezone_hour"},
	UnitTimeZoneMinute: {names: "timezone_minute"},
}

var unitsByName = func() map[string]Unit {
	result := map[string]Unit{}
	for unit, info := range units {
		for name := range strings.FieldsSeq(info.names) {
			result[name] = Unit(unit)
		}
	}
	return result
}()

// ParseUnit returns the unit with name, in any case, or UnitNone.
func ParseUnit(name string) Unit { return unitsByName[strings.ToLower(name)] }

// GetMaxLength returns an upper bound of the microseconds in one unit of local time.
func (u Unit) GetMaxLength() int64 {
	return (31*units[u].months+units[u].days)*Day + units[u].microseconds
}
