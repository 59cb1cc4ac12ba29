package files

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/base/filesync"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/store/device"
)

const (
	// GracePeriod is how long a file without references stays after a restart or a copy.
	GracePeriod = time.Minute

	segmentSuffix   = ".seg"
	temporarySuffix = ".tmp"
	// openConcurrency overlaps the device reads of the indexes at start-up.
	openConcurrency = 32
)

var lastFileID atomic.Uint64

// Directory holds the segment files of a store. It is safe for concurrent use.
type Directory struct {
	fileSystem vfs.FS
	// testFS is nil if fileSystem is that of the operating system.
	testFS vfs.FS
	path   string
	handle vfs.File

	// renameMutex orders the renames and removals of files. It precedes mutex.
	renameMutex sync.Mutex
	// mutex is never held during I/O.
	mutex sync.Mutex
	names map[segment.Checksum]*name
	// These spare the periodic tasks a visit of every name, of which a terabyte has 250,000. wideNames has those with
	// a widestValueBytes, and released those whose last reference has gone, as keys.
	diskBytes int64
	wideNames map[*name]bool
	released  sync.Map
}

// Open opens or creates the directory at path, and every file in it. fileSystem is nil except in tests.
func Open(fileSystem vfs.FS, path string) (*Directory, error) {
	d := &Directory{fileSystem: cmp.Or(fileSystem, vfs.Default), testFS: fileSystem, path: path, names: map[segment.Checksum]*name{}, wideNames: map[*name]bool{}}
	if err := d.openHandle(); err != nil {
		return nil, fmt.Errorf("open segment directory %s: %w", path, err)
	}
	if err := d.openFiles(); err != nil {
		return nil, errors.Join(fmt.Errorf("open the files in %s: %w", path, err), d.Close())
	}
	return d, nil
}

func (d *Directory) openHandle() error {
	if err := d.fileSystem.MkdirAll(d.path, 0o700); err != nil {
		return err
	}
	err := filesync.SyncDirectory(d.fileSystem, d.fileSystem.PathDir(d.path))
	if err != nil {
		return err
	}
	d.handle, err = d.fileSystem.OpenDir(d.path)
	return err
}

func (d *Directory) openFiles() error {
	// The previous process may have stopped between a rename and its sync.
	if err := d.handle.Sync(); err != nil {
		return err
	}
	fileNames, err := d.fileSystem.List(d.path)
	if err != nil {
		return err
	}
	markers, err := d.listMarkers()
	if err != nil {
		return err
	}
	var openers errgroup.Group
	for part := range slices.Chunk(fileNames, len(fileNames)/openConcurrency+1) {
		openers.Go(func() (err error) {
			for _, fileName := range part {
				err = errors.Join(err, d.loadFile(fileName, markers))
			}
			return err
		})
	}
	err = openers.Wait()
	d.removeStaleMarkers(markers)
	return err
}

// loadFile opens a segment file that an earlier process has left, and removes a temporary one.
func (d *Directory) loadFile(fileName string, markers map[string]bool) error {
	if strings.HasSuffix(fileName, temporarySuffix) {
		return d.fileSystem.Remove(d.fileSystem.PathJoin(d.path, fileName))
	}
	text, isSegment := strings.CutSuffix(fileName, segmentSuffix)
	if checksum, err := segment.ParseChecksum(text); isSegment && err == nil {
		file := d.openFile(checksum)
		d.verifyIdentity(file, markers)
		d.StartGrace(d.add(file))
		file.Release()
	}
	return nil
}

func (d *Directory) getPath(checksum segment.Checksum) string {
	return d.fileSystem.PathJoin(d.path, checksum.String()+segmentSuffix)
}

// openFile reports a failure through File.Err.
func (d *Directory) openFile(checksum segment.Checksum) *File {
	file := &File{ID: lastFileID.Add(1), Checksum: checksum}
	if err := d.readIndex(file); err != nil {
		file.openError = fmt.Errorf("open segment file %v: %w", checksum, err)
		file.ReportDamage(err)
	}
	return file
}

func (d *Directory) readIndex(file *File) error {
	path := d.getPath(file.Checksum)
	info, err := d.fileSystem.Stat(path)
	if err != nil {
		return err
	}
	file.size = info.Size()
	opened, err := device.OpenIn(d.testFS, path)
	if err != nil {
		return err
	}
	index, err := segment.ReadIndex(opened, file.size)
	if err != nil {
		return errors.Join(err, opened.Close())
	}
	file.Index, file.Device = index, opened
	file.widestValueBytes = index.EstimateWidestValue()
	return nil
}

// add makes file the current one of its name, and acquires it.
func (d *Directory) add(file *File) *File {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.addLocked(file)
}

func (d *Directory) addLocked(file *File) *File {
	if file.name = d.names[file.Checksum]; file.name == nil {
		file.name = &name{directory: d}
	} else {
		d.diskBytes -= file.name.getCurrent().size
	}
	d.diskBytes += file.size
	if file.widestValueBytes > 0 {
		d.wideNames[file.name] = true
	}
	file.name.files = append(file.name.files, file)
	d.names[file.Checksum] = file.name
	file.Retain()
	return file
}

// Acquire returns a reference to a durable file, or nil if it is absent or damaged. It does no I/O.
func (d *Directory) Acquire(checksum segment.Checksum) *File {
	file := d.AcquireEvenIfDamaged(checksum)
	if file != nil && file.GetDamage() != nil {
		file.Release()
		return nil
	}
	return file
}

// AcquireEvenIfDamaged returns a reference to a file, or nil if it is absent.
func (d *Directory) AcquireEvenIfDamaged(checksum segment.Checksum) *File {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	found := d.names[checksum]
	if found == nil {
		return nil
	}
	found.getCurrent().Retain()
	return found.getCurrent()
}

// AcquireListed acquires a file for a list, which ends its grace period. If it is absent, the result is a damaged file.
func (d *Directory) AcquireListed(checksum segment.Checksum) *File {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if found := d.names[checksum]; found != nil {
		found.retainUntil = time.Time{}
		found.getCurrent().Retain()
		return found.getCurrent()
	}
	file := &File{ID: lastFileID.Add(1), Checksum: checksum, openError: fmt.Errorf("open segment file %v: %w", checksum, fs.ErrNotExist)}
	file.ReportDamage(fs.ErrNotExist)
	return d.addLocked(file)
}

// StartGrace keeps files, of which some may be nil, until GracePeriod has passed or a list has acquired them.
func (d *Directory) StartGrace(files ...*File) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, file := range files {
		if file != nil {
			file.name.retainUntil = time.Now().Add(GracePeriod)
		}
	}
}

// EndGrace ends the grace period of files, and returns how many of them are present.
func (d *Directory) EndGrace(checksums []segment.Checksum) (presentCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, checksum := range checksums {
		if found := d.names[checksum]; found != nil {
			found.retainUntil = time.Time{}
			presentCount++
		}
	}
	return presentCount
}

// ListChecksums returns the names of all files.
func (d *Directory) ListChecksums() []segment.Checksum {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Collect(maps.Keys(d.names))
}

// RemoveUnreferenced deletes the files without a reference whose grace period has ended at now.
func (d *Directory) RemoveUnreferenced(now time.Time) error {
	d.renameMutex.Lock()
	defer d.renameMutex.Unlock()
	var removed []*name
	d.mutex.Lock()
	var expiring []*name
	for key := range d.released.Range {
		// The deletion precedes the check, so that no concurrent release is missed.
		d.released.Delete(key)
		switch candidate := key.(*name); {
		case candidate.referenceCount.Load() > 0 || d.names[candidate.getCurrent().Checksum] != candidate:
		case now.Before(candidate.retainUntil):
			expiring = append(expiring, candidate)
		default:
			delete(d.names, candidate.getCurrent().Checksum)
			delete(d.wideNames, candidate)
			d.diskBytes -= candidate.getCurrent().size
			removed = append(removed, candidate)
		}
	}
	d.mutex.Unlock()
	for _, candidate := range expiring {
		d.released.Store(candidate, true)
	}
	if len(removed) == 0 {
		return nil
	}
	var errs []error
	for _, unreferenced := range removed {
		errs = append(errs, unreferenced.close())
		d.removeMarker(unreferenced.getCurrent())
		if err := d.fileSystem.Remove(d.getPath(unreferenced.getCurrent().Checksum)); !errors.Is(err, fs.ErrNotExist) {
			errs = append(errs, err)
		}
	}
	return errors.Join(append(errs, d.handle.Sync())...)
}

func (n *name) close() (err error) {
	for _, file := range n.files {
		if file.Device != nil {
			err = errors.Join(err, file.Device.Close())
		}
	}
	return err
}

// Usage describes the contents of a Directory.
type Usage struct {
	FileCount, DamagedCount int
	DiskBytes               int64
	// ExpiringCount files have no reference, and are kept only for their grace period.
	ExpiringCount int
}

// GetDiskBytes returns the size of all files.
func (d *Directory) GetDiskBytes() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.diskBytes
}

// GetWidestValueBytes returns the highest segment.Index.EstimateWidestValue of the files that have a reference.
func (d *Directory) GetWidestValueBytes() (valueBytes int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for named := range d.wideNames {
		if named.referenceCount.Load() > 0 {
			valueBytes = max(valueBytes, named.getCurrent().widestValueBytes)
		}
	}
	return valueBytes
}

// GetUsage visits every file.
func (d *Directory) GetUsage() (usage Usage) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, named := range d.names {
		file := named.getCurrent()
		usage.FileCount++
		usage.DiskBytes += file.size
		if named.referenceCount.Load() == 0 && time.Now().Before(named.retainUntil) {
			usage.ExpiringCount++
		}
		if file.GetDamage() != nil {
			usage.DamagedCount++
		}
	}
	return usage
}

// Close closes all files. None may be in use.
func (d *Directory) Close() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	err := d.handle.Close()
	for _, named := range d.names {
		err = errors.Join(err, named.close())
	}
	return err
}
