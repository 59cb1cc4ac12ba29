package datetime

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestCalendarMatchesStandardLibrary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		date := rapid.Int64Range(minDate, endDate-1).Draw(t, "date")
		expected := time.Date(2000, 1, 1+int(date), 0, 0, 0, 0, time.UTC)
		year, month, day := SplitDate(date)
		require.Equal(t, []int{expected.Year(), int(expected.Month()), expected.Day()}, []int{year, month, day})
		require.Equal(t, date, MakeDate(year, month, day))
		require.Equal(t, expected.AddDate(0, 1, -day+1).AddDate(0, 0, -1).Day(), GetMonthLength(year, month))
		_, expectedWeek := expected.ISOWeek()
		week, err := ExtractFromDate(date, UnitWeek)
		require.NoError(t, err)
		require.EqualValues(t, expectedWeek, week.Whole)
	})
}

func TestAddIntervalKeepsLocalTimeOnlyForDays(t *testing.T) {
	location, err := LoadSettingZone("Europe/Berlin")
	require.NoError(t, err)
	start, err := ParseTimestamp("2024-03-30 12:00", MonthFirst, true, 0, location)
	require.NoError(t, err)
	for expected, interval := range map[string]Interval{
		"2024-03-31 12:00:00+02": {Days: 1}, "2024-03-31 13:00:00+02": {Microseconds: Day}, "2024-02-29 12:00:00+01": {Months: -1},
	} {
		sum, err := AddInterval(start, interval, location)
		require.NoError(t, err)
		require.Equal(t, expected, string(AppendTimestamp(nil, sum, true, location)))
	}
}

func TestLoadSettingZone(t *testing.T) {
	for name, expectedOffset := range map[string]int64{"utc": 0, "asia/TOKYO": 9 * 3600, "5.5": 19800, "GMT+05:30": -19800, "Etc/GMT-2": 7200} {
		location, err := LoadSettingZone(name)
		require.NoError(t, err, name)
		require.Equal(t, expectedOffset, GetOffset(0, location), name)
		reloaded, err := LoadSettingZone(location.String())
		require.NoError(t, err, location)
		require.Equal(t, expectedOffset, GetOffset(0, reloaded), location)
	}
	for _, name := range []string{"", "Local", "../UTC", "Mars/Olympus", "UTC+99"} {
		_, err := LoadSettingZone(name)
		require.Error(t, err, name)
	}
}

func TestLongZoneNameIsRefused(t *testing.T) {
	_, err := LoadZone(strings.Repeat("x", 254)+"1", time.UTC)
	require.NoError(t, err)
	_, err = LoadZone(strings.Repeat("x", 255)+"1", time.UTC)
	require.ErrorContains(t, err, "not recognized")
}
