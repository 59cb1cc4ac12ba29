package disk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"ordex.invalid/ordex.git/internal/store/device"
)

// damagedTables has the first error of each of Pebble's files that has had one, by file name.
type damagedTables struct {
	mutex  sync.Mutex
	errors map[string]error
}

func (d *damagedTables) add(path string, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if fileName := filepath.Base(path); d.errors[fileName] == nil {
		slog.Error("a file of recent rows is damaged", "file", fileName, "error", err.Error())
		d.errors[fileName] = fmt.Errorf("file %s is damaged: %w", fileName, err)
	}
}

// checkRead fails the DB for the error of a read, unless Pebble has reported it as the damage of a file.
func (db *DB) checkRead(err error) error {
	if pebble.ExtractDataCorruptionInfo(err) != nil {
		return err
	}
	return db.check(err)
}

// ListDamage returns an error for each group that has keys within the bounds of a damaged file.
func (db *DB) ListDamage() map[uint32]error {
	db.damaged.mutex.Lock()
	fileErrors := maps.Clone(db.damaged.errors)
	db.damaged.mutex.Unlock()
	if len(fileErrors) == 0 {
		return nil
	}
	damage := map[uint32]error{}
	for _, live := range db.listTables() {
		for groupID := live.firstGroupID; groupID <= live.lastGroupID && fileErrors[live.fileName] != nil; groupID++ {
			damage[groupID] = fileErrors[live.fileName]
		}
	}
	return damage
}

// Scrub reads every block of Pebble's files from the device, and records the damage that it finds.
// pace gets the size of each read, and stops the scrub with an error.
func (db *DB) Scrub(pace func(byteCount int) error) error {
	for _, live := range db.listTables() {
		file := &scrubbedFile{db: db, path: filepath.Join(db.directory, live.fileName), pace: pace}
		switch err := file.verify(); {
		case file.paceError != nil:
			return file.paceError
		case pebble.IsCorruptionError(err) || errors.Is(err, syscall.EIO) || errors.Is(err, io.EOF):
			db.damaged.add(file.path, err)
		case err != nil && !errors.Is(err, fs.ErrNotExist):
			return err
		}
	}
	return nil
}

// scrubbedFile implements sstable.ReadableFile.
type scrubbedFile struct {
	*device.File
	db        *DB
	path      string
	pace      func(byteCount int) error
	paceError error
}

func (f *scrubbedFile) Stat() (vfs.FileInfo, error) { return f.db.options.FS.Stat(f.path) }

func (f *scrubbedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.paceError = f.pace(len(buffer))
	if f.paceError != nil {
		return 0, f.paceError
	}
	return f.File.ReadAt(buffer, offset)
}

func (f *scrubbedFile) verify() (err error) {
	f.File, err = device.OpenIn(f.db.testFS, f.path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(f)
	if err != nil {
		return errors.Join(err, f.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, f.db.options.MakeReaderOptions())
	if err != nil {
		_ = f.Close()
		return err
	}
	defer reader.Close()
	return reader.ValidateBlockChecksums()
}
