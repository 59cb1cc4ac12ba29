package disk

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/base/wait"
)

const (
	purgePollInterval = 10 * time.Millisecond
	// cursorTimeout is how long a purge waits for the cursors that keep an obsolete table.
	cursorTimeout = time.Minute
)

// purgeGroupIDs are the groups in which Purge writes tombstones. No replica has one of these IDs.
var purgeGroupIDs = []uint32{0, math.MaxInt32}

// repairCounter counts the groups that RepairPurgeTables has dropped. mutex is held during a repair.
type repairCounter struct {
	mutex sync.Mutex
	count int
}

func (c *repairCounter) getCount() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.count
}

// Purge returns once no file of the database holds anything that was deleted before the call.
func (db *DB) Purge(ctx context.Context) error {
	if err := db.rewriteTables(ctx); err != nil {
		return err
	}
	fileNames, err := db.options.FS.List(db.directory)
	if err != nil {
		return err
	}
	// Manifests hold the first and last keys of earlier tables, and cursors keep those tables.
	for _, fileName := range fileNames {
		for start := time.Now(); db.isObsolete(fileName); {
			if strings.HasSuffix(fileName, ".sst") && time.Since(start) > cursorTimeout {
				return fmt.Errorf("waited %s for a scan or a copy to release the table %s", cursorTimeout, fileName)
			}
			if err := errors.Join(db.advanceManifest(), wait.Sleep(ctx, purgePollInterval)); err != nil {
				return err
			}
		}
	}
	return db.DeleteGroup(0)
}

func (db *DB) rewriteTables(ctx context.Context) error {
	for {
		repairCount := db.purgeRepairs.getCount()
		// Pebble moves a single table to the next level as it is, with the keys of its tombstones. A deletion at each end
		// of the key space makes it rewrite every table.
		batch := db.NewBatch()
		for _, groupID := range purgeGroupIDs {
			batch.DeleteRecord(Space{GroupID: groupID}, nil)
		}
		if err := errors.Join(batch.Commit(), db.Flush()); err != nil {
			return err
		}
		err := db.compact(ctx, getGroupSpan(0).Start, getGroupSpan(math.MaxUint32).End)
		// A repair may have removed those deletions before the compaction.
		if db.purgeRepairs.getCount() == repairCount {
			return err
		}
	}
}

// RepairPurgeTables drops the damaged tables that Purge has written. They have no rows, and no replica whose copy would replace them.
func (db *DB) RepairPurgeTables() error {
	db.purgeRepairs.mutex.Lock()
	defer db.purgeRepairs.mutex.Unlock()
	damage := db.ListDamage()
	for _, groupID := range purgeGroupIDs {
		if damage[groupID] == nil {
			continue
		}
		db.purgeRepairs.count++
		if err := db.pebble.Excise(context.Background(), getGroupSpan(groupID)); err != nil {
			return db.checkRead(err)
		}
	}
	return nil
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
