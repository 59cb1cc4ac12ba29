package mvcc

import (
	"sync"

	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/store/files"
)

// unlistedFiles holds the files that have left a list by a batch that a crash could still lose (I21).
type unlistedFiles struct {
	mutex sync.Mutex
	files []*files.File
}

// add takes over references, after the commit of their batch.
func (u *unlistedFiles) add(unlisted []*files.File) {
	if len(unlisted) == 0 {
		return
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.files = append(u.files, unlisted...)
}

// GetUnlistedBytes returns the size of the files that wait for ReleaseUnlisted.
func (e *Engine) GetUnlistedBytes() (byteCount int64) {
	e.unlisted.mutex.Lock()
	defer e.unlisted.mutex.Unlock()
	for _, file := range e.unlisted.files {
		byteCount += max(file.Size(), 1)
	}
	return byteCount
}

// ReleaseUnlisted flushes the database, and releases the files that only its earlier lists named.
func (e *Engine) ReleaseUnlisted() error {
	e.unlisted.mutex.Lock()
	unlisted := e.unlisted.files
	e.unlisted.files = nil
	e.unlisted.mutex.Unlock()
	if err := e.db.Flush(); err != nil {
		e.unlisted.add(unlisted)
		return err
	}
	files.ReleaseAll(unlisted)
	return nil
}

// ListFiles returns the set of files in the current lists of all groups.
func (e *Engine) ListFiles() map[segment.Checksum]bool {
	listed := map[segment.Checksum]bool{}
	for _, group := range e.ListGroups() {
		for _, file := range group.view.Load().ListFiles() {
			listed[file.Checksum] = true
		}
	}
	return listed
}
