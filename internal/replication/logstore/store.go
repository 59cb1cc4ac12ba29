// Package logstore keeps the Raft logs of all groups of a process in one
// sequence of segment files, so that one write and one fsync serve them all.
//
// It stores entries, and each group's promised epoch and metadata. It stores no term, vote or
// commit index: a restarted replica takes a new Raft ID, so they would be unused.
// Memory holds 12 bytes per entry, and the entries not yet applied.
//
// One goroutine, the writer, calls all methods, except those of Log that are
// marked as safe for concurrent use.
package logstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ordex.invalid/ordex.git/internal/base/filesync"
	"ordex.invalid/ordex.git/internal/base/machine"
)

const (
	lockFileName      = "LOCK"
	temporaryFileName = "next.tmp"
	// maxRetainedFrameBytes bounds the write buffer that is kept between syncs.
	maxRetainedFrameBytes = 2 << 20
	growthStepsPerSegment = 16
)

// Store is the set of logs in one directory.
type Store struct {
	fileSystem   vfs.FS
	directory    string
	lock         io.Closer
	segmentBytes uint32
	logs         map[uint32]*Log
	// frame is the header space and the records of the next frame.
	frame []byte
	// writtenBytes and syncedBytes count records since Open. poll is not nil while the last frame is being synced.
	writtenBytes, syncedBytes uint64
	poll                      pollFunc
	syncError                 error
	// The segments up to lastExpiredNumber are deleted however few remain.
	lastExpiredNumber uint32

	// segmentsMutex lets readers of entries run beside the writer.
	segmentsMutex sync.RWMutex
	// segments have consecutive numbers. The last one is written to.
	segments []*segment
}

// Open replays or creates the store in directory. A segment is closed once it
// has segmentBytes.
func Open(fileSystem vfs.FS, directory string, segmentBytes uint32) (*Store, error) {
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create the log directory: %w", err)
	}
	var lock io.Closer
	err := machine.Acquire(func() (err error) {
		lock, err = fileSystem.Lock(fileSystem.PathJoin(directory, lockFileName))
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("lock log directory %s, which another process may be using: %w", directory, err)
	}
	s := &Store{
		fileSystem: fileSystem, directory: directory, lock: lock, segmentBytes: segmentBytes,
		logs: map[uint32]*Log{}, frame: make([]byte, frameHeaderBytes),
	}
	if err := s.recoverSegments(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Store) recoverSegments() error {
	names, err := s.fileSystem.List(s.directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	var content []byte
	for _, name := range names {
		var number uint32
		if _, err := fmt.Sscanf(name, segmentNameFormat, &number); err != nil {
			continue
		}
		content, err = s.replaySegment(number)
		if err != nil {
			return err
		}
	}
	if err := s.syncDirectoryAndAncestors(); err != nil {
		return err
	}
	if len(s.segments) == 0 {
		return s.addSegment(1, 0)
	}
	active := s.getActiveSegment()
	if err := active.checkTail(content); err != nil {
		return err
	}
	if err := active.rewriteLastFrame(content); err != nil {
		return err
	}
	if active.version != formatVersion {
		return s.addSegment(active.number+1, active.length)
	}
	// A crash may have cut off the group records at the start of the segment.
	s.bufferGroupRecords()
	return s.Sync()
}

func (s *Store) replaySegment(number uint32) (content []byte, err error) {
	current, err := s.openSegment(number)
	if err != nil {
		return nil, err
	}
	content, err = current.readContent()
	if err != nil {
		return nil, err
	}
	previousLength, err := current.checkHeader(content)
	if err != nil {
		return nil, err
	}
	if len(s.segments) > 1 {
		if previous := s.segments[len(s.segments)-2]; previous.number != number-1 || previous.length != previousLength {
			return nil, previous.reportCorruption(previous.length, "missing or damaged frames")
		}
	}
	for records := current.getFrame(content, current.length); records != nil; records = current.getFrame(content, current.length) {
		end := current.length + frameHeaderBytes + uint32(len(records))
		if err := s.replayRecords(records, number, end); err != nil {
			return nil, current.reportCorruption(current.length, err.Error())
		}
		current.lastFrameOffset, current.length = current.length, end
	}
	return content, nil
}

func (s *Store) getSegmentPath(number uint32) string {
	return s.fileSystem.PathJoin(s.directory, fmt.Sprintf(segmentNameFormat, number))
}

func (s *Store) openSegment(number uint32) (*segment, error) {
	path := s.getSegmentPath(number)
	file, err := s.fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, fmt.Errorf("open log segment: %w", err)
	}
	opened := &segment{number: number, path: path, file: file, length: segmentHeaderBytes}
	s.segmentsMutex.Lock()
	defer s.segmentsMutex.Unlock()
	s.segments = append(s.segments, opened)
	return opened, nil
}

// addSegment starts a segment. It repeats the group records, so that older segments can be deleted.
func (s *Store) addSegment(number, previousLength uint32) error {
	temporaryPath := s.fileSystem.PathJoin(s.directory, temporaryFileName)
	if err := filesync.ReplaceFile(s.fileSystem, s.getSegmentPath(number), temporaryPath, encodeSegmentHeader(number, previousLength)); err != nil {
		return fmt.Errorf("create log segment: %w", err)
	}
	if _, err := s.openSegment(number); err != nil {
		return err
	}
	s.bufferGroupRecords()
	return s.syncFrame()
}

func (s *Store) bufferGroupRecords() {
	for _, log := range s.ListLogs() {
		s.bufferRecord(recordGroup, log.groupID, uint64(log.promisedEpoch))
		if log.metadata != nil {
			log.SetMetadata(log.metadata)
		}
	}
}

// syncDirectoryAndAncestors makes every name on the path to the segments durable, and their siblings too.
// A process may have stopped between creating or renaming one and syncing its directory.
func (s *Store) syncDirectoryAndAncestors() error {
	if err := filesync.SyncDirectory(s.fileSystem, s.directory); err != nil {
		return err
	}
	path, err := filepath.Abs(s.directory)
	for err == nil && path != filepath.Dir(path) {
		path = filepath.Dir(path)
		err = filesync.SyncDirectory(s.fileSystem, path)
	}
	// This process has created nothing in or above a directory that is foreign or read-only.
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS) {
		return nil
	}
	return err
}

func (s *Store) getActiveSegment() *segment { return s.segments[len(s.segments)-1] }

func (s *Store) getOrAddLog(groupID uint32) *Log {
	log := s.logs[groupID]
	if log == nil {
		log = &Log{store: s, groupID: groupID, terms: []termRun{{}}}
		s.logs[groupID] = log
	}
	return log
}

// ListLogs returns the logs in order of group ID.
func (s *Store) ListLogs() []*Log {
	logs := make([]*Log, 0, len(s.logs))
	for _, groupID := range slices.Sorted(maps.Keys(s.logs)) {
		logs = append(logs, s.logs[groupID])
	}
	return logs
}

// OpenLog returns the log of a group, and creates it if necessary.
func (s *Store) OpenLog(groupID uint32) *Log {
	if s.logs[groupID] == nil {
		s.bufferRecord(recordGroup, groupID, 0)
	}
	return s.getOrAddLog(groupID)
}

// RemoveLog deletes the log of a group.
func (s *Store) RemoveLog(groupID uint32) {
	s.bufferRecord(recordRemove, groupID)
	delete(s.logs, groupID)
}

// GetSegmentCount returns the number of segment files.
func (s *Store) GetSegmentCount() int { return len(s.segments) }

// DeleteOldestSegment deletes the oldest of two or more segments. durableIndexes
// gives, by group, an index that the state machine has made durable. Each log is
// truncated no further than that (I7); later entries in the segment are rewritten.
func (s *Store) DeleteOldestSegment(durableIndexes map[uint32]uint64) error {
	oldest := s.segments[0]
	for groupID, log := range s.logs {
		if err := log.vacateSegment(oldest.number, durableIndexes[groupID]); err != nil {
			return err
		}
	}
	if err := s.Sync(); err != nil {
		return err
	}
	s.segmentsMutex.Lock()
	s.segments = slices.Delete(s.segments, 0, 1)
	s.segmentsMutex.Unlock()
	// The directory is synced so that a crash cannot leave a gap between segments.
	return errors.Join(oldest.file.Close(), s.fileSystem.Remove(oldest.path), filesync.SyncDirectory(s.fileSystem, s.directory))
}

// Close releases the files. It starts no sync.
func (s *Store) Close() error {
	_, _ = s.PollSync(true) // Nothing has relied on this sync.
	var err error
	for _, open := range s.segments {
		err = errors.Join(err, open.file.Close())
	}
	return errors.Join(err, s.lock.Close())
}
