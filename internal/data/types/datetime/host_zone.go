package datetime

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

const hostZoneName = "localtime"

// IsHostZone reports whether name stands for each machine's own zone.
func IsHostZone(name string) bool { return normalizeZoneName(name) == hostZoneName }

// FindHostZoneEquivalent returns the name of a built-in zone that has the offsets of this machine's zone, or "".
var FindHostZoneEquivalent = sync.OnceValue(func() string {
	host := findNamedZone(hostZoneName)
	// Builds of the IANA database differ before 1970.
	for _, firstYear := range []int{1800, 1970} {
		for _, name := range append([]string{"utc"}, slices.Sorted(maps.Keys(listZoneLoaders()))...) {
			// A name without a region, such as CET, may be an abbreviation too.
			if host != nil && (name == "utc" || strings.Contains(name, "/")) && hasSameOffsets(host, findNamedZone(name), firstYear) {
				return findNamedZone(name).String()
			}
		}
	}
	return ""
})

func hasSameOffsets(a, b *time.Location, firstYear int) bool {
	limit := time.Date(2038, time.January, 1, 0, 0, 0, 0, time.UTC)
	for instant := time.Date(firstYear, time.January, 1, 0, 0, 0, 0, time.UTC); instant.Before(limit); {
		_, offsetA := instant.In(a).Zone()
		_, offsetB := instant.In(b).Zone()
		if offsetA != offsetB {
			return false
		}
		next := limit
		for _, location := range []*time.Location{a, b} {
			if _, end := instant.In(location).ZoneBounds(); end.After(instant) && end.Before(next) {
				next = end
			}
		}
		instant = next
	}
	return true
}
