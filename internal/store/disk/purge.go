package disk

import (
	"context"
	"errors"
	"math"
	"path/filepath"
	"strings"
	"time"

	"ordex.invalid/ordex.git/internal/base/wait"
)

const purgePollInterval = 10 * time.Millisecond

// Purge returns once no file of the database holds anything that was deleted before the call.
func (db *DB) Purge(ctx context.Context) error {
	// Pebble moves a single table to the next level as it is, with the keys of its tombstones. A deletion at each end
	// of the key space makes it rewrite every table.
	batch := db.NewBatch()
	batch.DeleteRecord(Space{}, nil)
	batch.DeleteRecord(Space{GroupID: math.MaxInt32}, nil)
	if err := errors.Join(batch.Commit(), db.Flush()); err != nil {
		return err
	}
	if err := db.compact(ctx, getGroupSpan(0).Start, getGroupSpan(math.MaxUint32).End); err != nil {
		return err
	}
	fileNames, err := db.options.FS.List(db.directory)
	if err != nil {
		return err
	}
	// Manifests hold the first and last keys of earlier tables, and cursors keep those tables.
	for _, fileName := range fileNames {
		for db.isObsolete(fileName) {
			if err := errors.Join(db.advanceManifest(), wait.Sleep(ctx, purgePollInterval)); err != nil {
				return err
			}
		}
	}
	return db.DeleteGroup(0)
}

// isObsolete reports whether a file exists, and is a manifest or a table that is not live.
func (db *DB) isObsolete(fileName string) bool {
	if _, err := db.options.FS.Stat(filepath.Join(db.directory, fileName)); err != nil {
		return false
	}
	return strings.HasPrefix(fileName, "MANIFEST-") || strings.HasSuffix(fileName, ".sst") && !db.isLive(fileName)
}

// advanceManifest flushes a deletion in group 0, which no store has. Pebble starts a new manifest once
// its edits outnumber the tables.
func (db *DB) advanceManifest() error {
	batch := db.NewBatch()
	batch.DeleteRecord(Space{}, nil)
	return errors.Join(batch.Commit(), db.Flush())
}
