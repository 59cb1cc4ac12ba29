package files

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// verifiedDirectory lies beside the segment directory. It has an empty marker file for each segment file whose contents
// are known to have its checksum, named by that checksum and the fingerprint of its footer. A file with another's contents
// passes every check of its own pages, and has no marker. Markers are not synced, since a lost one only costs a hash.
const verifiedDirectory = "verified"

func (d *Directory) getMarkerDirectory() string {
	return d.fileSystem.PathJoin(d.fileSystem.PathDir(d.path), verifiedDirectory)
}

func (f *File) getMarkerName() string {
	return fmt.Sprintf("%v-%s", f.Checksum, f.Index.GetFingerprint())
}

func (d *Directory) getMarkerPath(name string) string {
	return d.fileSystem.PathJoin(d.getMarkerDirectory(), name)
}

func (d *Directory) addMarker(file *File) {
	if marker, err := d.fileSystem.Create(d.getMarkerPath(file.getMarkerName()), vfs.WriteCategoryUnspecified); err == nil {
		_ = marker.Close()
	}
}

// removeMarker accepts a file that could not be opened. The next start removes the markers that remain.
func (d *Directory) removeMarker(file *File) {
	if file.Index != nil {
		_ = d.fileSystem.Remove(d.getMarkerPath(file.getMarkerName()))
	}
}

// listMarkers returns the set of the markers' names.
func (d *Directory) listMarkers() (map[string]bool, error) {
	if err := d.fileSystem.MkdirAll(d.getMarkerDirectory(), 0o700); err != nil {
		return nil, err
	}
	names, err := d.fileSystem.List(d.getMarkerDirectory())
	markers := make(map[string]bool, len(names))
	for _, name := range names {
		markers[name] = true
	}
	return markers, err
}

// removeStaleMarkers deletes those of markers that belong to no file. It runs before the Directory is shared.
func (d *Directory) removeStaleMarkers(markers map[string]bool) {
	for _, named := range d.names {
		if file := named.getCurrent(); file.Index != nil {
			delete(markers, file.getMarkerName())
		}
	}
	for name := range markers {
		_ = d.fileSystem.Remove(d.getMarkerPath(name))
	}
}

// verifyIdentity hashes a file that has none of markers. With a wrong checksum, none of its pages may be read.
func (d *Directory) verifyIdentity(file *File, markers map[string]bool) {
	if file.Err() != nil || markers[file.getMarkerName()] {
		return
	}
	if err := file.ReadAndVerify(func([]byte) error { return nil }); err != nil {
		_ = file.Device.Close() // It was only read.
		file.Index, file.Device, file.openError = nil, nil, fmt.Errorf("open segment file %v: %w", file.Checksum, err)
		return
	}
	d.addMarker(file)
}
