package datetime

import (
	"archive/zip"
	_ "embed"
	"io/fs"
	"strings"
	"sync"
	"time"
)

// zoneArchive is the IANA time zone database, which is in the public domain. scripts/update-time-zones writes it.
// time.LoadLocation prefers the host's files, with which two machines could compute different index keys for one row.
//
//go:embed zoneinfo.zip
var zoneArchive string

// listZoneLoaders returns a function that loads each zone once, by lower-case name.
var listZoneLoaders = sync.OnceValue(func() map[string]func() *time.Location {
	archive, err := zip.NewReader(strings.NewReader(zoneArchive), int64(len(zoneArchive)))
	if err != nil {
		panic("invalid built-in time zone database: " + err.Error())
	}
	loaders := map[string]func() *time.Location{}
	for _, file := range archive.File {
		loaders[strings.ToLower(file.Name)] = sync.OnceValue(func() *time.Location { return loadArchivedZone(archive, file.Name) })
	}
	loaders["utc"] = func() *time.Location { return time.UTC }
	loaders["posixrules"] = loaders["america/new_york"]
	// "localtime" names the host's own zone, so no built-in rules can replace it.
	loaders[hostZoneName] = sync.OnceValue(func() *time.Location {
		location, _ := time.LoadLocation(hostZoneName) // It is nil if the host has no such zone.
		return location
	})
	return loaders
})

func loadArchivedZone(archive fs.FS, name string) (location *time.Location) {
	data, err := fs.ReadFile(archive, name)
	if err == nil {
		location, err = time.LoadLocationFromTZData(name, data)
	}
	if err != nil {
		panic("invalid built-in time zone " + name + ": " + err.Error())
	}
	return location
}

// normalizeZoneName removes the prefixes "posix/" and "right/", under which many operating systems also have each zone. Leap seconds are ignored.
func normalizeZoneName(name string) string {
	return strings.TrimPrefix(strings.TrimPrefix(strings.ToLower(name), "posix/"), "right/")
}

// findNamedZone ignores the case of name, and returns nil if the database has no such zone.
func findNamedZone(name string) *time.Location {
	if load := listZoneLoaders()[normalizeZoneName(name)]; load != nil {
		return load()
	}
	return nil
}
