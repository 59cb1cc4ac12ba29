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
	loaders["localtime"] = sync.OnceValue(func() *time.Location {
		location, _ := time.LoadLocation("localtime") // It is nil if the host has no such zone.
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

// findNamedZone ignores the case of name, and returns nil if the database has no such zone.
// Many operating systems also have each zone under the prefixes "posix/" and "right/". Leap seconds are ignored.
func findNamedZone(name string) *time.Location {
	name = strings.TrimPrefix(strings.TrimPrefix(strings.ToLower(name), "posix/"), "right/")
	if load := listZoneLoaders()[name]; load != nil {
		return load()
	}
	return nil
}
