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
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"ordex.invalid/ordex.git/internal/store/device"
)

// damagedTables has the first error of each of Pebble's files that has had one, by file name.
type damagedTables struct {
	mutex  sync.Mutex
	errors map[string]error
	// inconsistent has the files that do not match the manifest. None of their content can be trusted.
	inconsistent sync.Map
	// hasUnlocatedDamage is set by an error that does not name its file.
	hasUnlocatedDamage atomic.Bool
}

// inconsistencyPattern matches a table in the error of Pebble's consistency check, which has no structured form.
var inconsistencyPattern = regexp.MustCompile(`(?m)^L\d: (\d+): (.*(?:object size mismatch|unknown to the objstorage provider).*)$`)

// addInconsistent records the tables that an error of pebble.Open names, and returns their file names.
func (d *damagedTables) addInconsistent(openError error) (fileNames []string) {
	for _, match := range inconsistencyPattern.FindAllStringSubmatch(openError.Error(), -1) {
		fileName := match[1] + ".sst"
		d.inconsistent.Store(fileName, true)
		d.add(fileName, errors.New(match[2]))
		fileNames = append(fileNames, fileName)
	}
	return fileNames
}

// markUnreadable records err as the damage of a table, and returns it as an error that Pebble treats as corruption.
func (d *damagedTables) markUnreadable(path string, err error) error {
	d.add(path, err)
	return fmt.Errorf("%w: %s", pebble.ErrCorruption, err.Error())
}

// isUnreadable reports whether err means that the device cannot return a part of a file.
func isUnreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, io.EOF)
}

// openTable opens one of Pebble's tables for reading.
func (d *damagedTables) openTable(fileSystem vfs.FS, path string, options []vfs.OpenOption) (vfs.File, error) {
	if _, isInconsistent := d.inconsistent.Load(filepath.Base(path)); isInconsistent {
		return nil, fmt.Errorf("%w: file %s does not match the manifest", pebble.ErrCorruption, path)
	}
	file, err := fileSystem.Open(path, options...)
	if isUnreadable(err) {
		return nil, d.markUnreadable(path, err)
	} else if err != nil {
		return nil, err
	}
	return &tableFile{File: file, path: path, damaged: d}, nil
}

// tableFile records a failed read as damage. Pebble does that only for a wrong checksum.
type tableFile struct {
	vfs.File
	path    string
	damaged *damagedTables
}

func (f *tableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer device.BeginRead().End()
	byteCount, err := f.File.ReadAt(buffer, offset)
	if byteCount < len(buffer) && isUnreadable(err) {
		err = f.damaged.markUnreadable(f.path, err)
	}
	return byteCount, err
}

func (d *damagedTables) add(path string, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if fileName := filepath.Base(path); d.errors[fileName] == nil {
		slog.Error("a file of recent rows is damaged", "file", fileName, "error", err.Error())
		d.errors[fileName] = fmt.Errorf("file %s is damaged: %w", fileName, err)
	}
}

// checkRead fails the DB for the error of a read, unless that is the damage of a table.
func (db *DB) checkRead(err error) error {
	if !pebble.IsCorruptionError(err) {
		return db.check(err)
	}
	// Pebble's table statistics read blocks without reporting their file.
	if pebble.ExtractDataCorruptionInfo(err) == nil && !db.damaged.hasUnlocatedDamage.Swap(true) {
		slog.Warn("a read of recent rows met damage", "error", err.Error())
	}
	return err
}

// statisticsRetryDelay paces Pebble's table statistics. They retry a damaged table at once, which starves its repair on a single core.
// It is short, since a failed compaction reports its error under Pebble's mutex.
const statisticsRetryDelay = time.Millisecond

func (db *DB) handleBackgroundError(err error) {
	if errors.Is(err, pebble.ErrCancelledCompaction) {
		return
	}
	if pebble.IsCorruptionError(db.checkRead(err)) {
		time.Sleep(statisticsRetryDelay)
	}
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
		case pebble.IsCorruptionError(err) || isUnreadable(err), errors.Is(err, fs.ErrNotExist) && db.isLive(live.fileName):
			db.damaged.add(file.path, err)
		case err != nil && !errors.Is(err, fs.ErrNotExist):
			return err
		}
	}
	return nil
}

// LocateDamage scrubs if an error has not named its file since the last call, unless a repair is already due.
func (db *DB) LocateDamage(pace func(byteCount int) error) error {
	if len(db.ListDamage()) > 0 || !db.damaged.hasUnlocatedDamage.Swap(false) {
		return nil
	}
	return db.Scrub(pace)
}

func (db *DB) isLive(fileName string) bool {
	return slices.ContainsFunc(db.listTables(), func(live table) bool { return live.fileName == fileName })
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
