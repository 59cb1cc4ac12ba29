package session

import (
	"hash/maphash"

	"ordex.invalid/ordex.git/internal/gateway/sql/copyformat"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
)

const (
	// maxTrackedKeyCount exceeds the number of keys that a transaction buffers or has in flight, except
	// on hundreds of groups. An error may then lack its line.
	maxTrackedKeyCount = 1 << 19
	trackedKeyBytes    = 16
)

// lineTracker is the sink of a COPY FROM. It remembers the input line of the latest unique keys, because
// a store reports a duplicate long after its row was read.
type lineTracker struct {
	mutation.Sink
	reader *copyformat.Reader
	seed   maphash.Seed
	// keys is a ring of the last maxTrackedKeyCount of keyCount keys.
	keys     []trackedKey
	keyCount int
}

type trackedKey struct {
	hash       uint64
	lineNumber int64
}

func (t *lineTracker) Insert(key, value []byte) {
	tracked := trackedKey{maphash.Bytes(t.seed, key), t.reader.GetLineNumber()}
	if t.keyCount < maxTrackedKeyCount {
		t.keys = append(t.keys, tracked)
	} else {
		t.keys[t.keyCount%maxTrackedKeyCount] = tracked
	}
	t.keyCount++
	t.Sink.Insert(key, value)
}

func (t *lineTracker) getSizeBytes() int { return cap(t.keys) * trackedKeyBytes }

// findDuplicateLine returns the line of the second row with key, or of the only one, or 0.
func (t *lineTracker) findDuplicateLine(key []byte) (lineNumber int64) {
	hash := maphash.Bytes(t.seed, key)
	for i := t.keyCount - len(t.keys); i < t.keyCount; i++ {
		if tracked := t.keys[i%maxTrackedKeyCount]; tracked.hash == hash && lineNumber != 0 {
			return tracked.lineNumber
		} else if tracked.hash == hash {
			lineNumber = tracked.lineNumber
		}
	}
	return lineNumber
}
