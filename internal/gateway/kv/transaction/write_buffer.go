package transaction

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

const (
	// bufferedWriteBytes is the size of a bufferedWrite.
	bufferedWriteBytes = 40
	// maxWriteBytes leaves capacity for one write in a request that is almost full.
	maxWriteBytes = storepb.MaxWritesBytes - targetRequestBytes - 64
	// A buffer starts with capacity for a small statement.
	initialWriteCount, initialDataBytes = 8, 256
)

// bufferedWrite locates one write in writeBuffer.data: its key, followed by its value.
type bufferedWrite struct {
	// keyPrefix is the first 16 bytes of the key, which decide most comparisons.
	keyPrefix [2]uint64
	offset    uint32
	// rank is the position of the call among those of its buffer, or unlockedRank.
	rank                   uint32
	keyLength, valueLength uint32
	kind                   storepb.WriteKind
	// startsRow is set by EndRow.
	startsRow bool
	// groupID is the group whose leader was asked for the lock, or 0.
	groupID uint32
}

// unlockedRank marks a key that the lock of another protects.
const unlockedRank = math.MaxUint32

func (w *bufferedWrite) needsNoLock() bool { return w.rank == unlockedRank }

func compareRanks(a, b *bufferedWrite) int { return cmp.Compare(a.rank, b.rank) }

// isOldRow is storepb.Write.IsOldRow.
func (w *bufferedWrite) isOldRow() bool { return w.kind == storepb.Delete && w.valueLength > 0 }

// writeBuffer holds writes without a pointer per write.
type writeBuffer struct {
	data   []byte
	writes []bufferedWrite
	// Once data outgrows its capacity, it gets that for expectedDataBytes, and writes that for expectedWriteCount.
	expectedDataBytes, expectedWriteCount int
}

func (b *writeBuffer) add(kind storepb.WriteKind, key, value []byte) error {
	if len(key) > storepb.MaxKeyBytes {
		return sqlerror.Newf(pgerrcode.ProgramLimitExceeded,
			"index key size %d exceeds the maximum of %d bytes", len(key), storepb.MaxKeyBytes)
	}
	if len(key)+len(value) > maxWriteBytes {
		return sqlerror.Newf(pgerrcode.ProgramLimitExceeded,
			"row size %d exceeds the maximum of %d bytes", len(key)+len(value), maxWriteBytes)
	}
	if dataBytes := len(b.data) + len(key) + len(value); dataBytes > cap(b.data) && dataBytes < b.expectedDataBytes {
		b.data = slices.Grow(b.data, b.expectedDataBytes-len(b.data))
		b.writes = slices.Grow(b.writes, max(b.expectedWriteCount-len(b.writes), 0))
	}
	b.writes = append(b.writes, bufferedWrite{
		keyPrefix: getKeyPrefix(key), offset: uint32(len(b.data)), rank: uint32(len(b.writes)),
		keyLength: uint32(len(key)), valueLength: uint32(len(value)), kind: kind,
	})
	b.data = append(append(b.data, key...), value...)
	return nil
}

func newWriteBuffer() writeBuffer {
	return writeBuffer{data: make([]byte, 0, initialDataBytes), writes: make([]bufferedWrite, 0, initialWriteCount)}
}

// newSuccessor returns an empty buffer that will probably get as large as b. It starts small, because its
// statement may wait for the flush of b after a few writes, and has not reserved the capacity.
func (b *writeBuffer) newSuccessor() writeBuffer {
	dataBytes := min(len(b.data), flushThresholdBytes) * 9 / 8
	return writeBuffer{data: make([]byte, 0, dataBytes/16), expectedDataBytes: dataBytes, expectedWriteCount: len(b.writes) * 9 / 8}
}

// getEmptied returns an empty buffer that reuses the memory of b, if that is small.
func (b *writeBuffer) getEmptied() writeBuffer {
	if cap(b.data) > 4*initialDataBytes {
		return writeBuffer{}
	}
	return writeBuffer{data: b.data[:0], writes: b.writes[:0]}
}

func getKeyPrefix(key []byte) [2]uint64 {
	var prefix [16]byte
	copy(prefix[:], key)
	return [2]uint64{binary.BigEndian.Uint64(prefix[:]), binary.BigEndian.Uint64(prefix[8:])}
}

// addAll appends the writes of other.
func (b *writeBuffer) addAll(other *writeBuffer) {
	if b.writes == nil && len(other.writes) > 0 {
		*b = newWriteBuffer()
	}
	for _, write := range other.writes {
		write.offset += uint32(len(b.data))
		b.writes = append(b.writes, write)
	}
	b.data = append(b.data, other.data...)
}

func (b *writeBuffer) newKeyExistsError(w *bufferedWrite) *KeyExistsError {
	return &KeyExistsError{Key: bytes.Clone(b.getKey(w)), Value: bytes.Clone(b.getValue(w))}
}

func (b *writeBuffer) getSizeBytes() int { return len(b.data) + len(b.writes)*bufferedWriteBytes }

func (b *writeBuffer) getKey(w *bufferedWrite) []byte { return b.data[w.offset:][:w.keyLength] }

func (b *writeBuffer) getValue(w *bufferedWrite) []byte {
	return b.data[w.offset+w.keyLength:][:w.valueLength]
}

// sortAndCollapse puts the writes in key order and leaves one per key, with the effect that the
// key's writes would have had in the order of their calls. It returns the first duplicate, and drops the later write of each.
func (b *writeBuffer) sortAndCollapse() (duplicate error) {
	b.sortWrites(b.writes, nil)
	collapsed := b.writes[:0]
	for _, next := range b.writes {
		last := len(collapsed) - 1
		if last < 0 || collapsed[last].keyPrefix != next.keyPrefix || !bytes.Equal(b.getKey(&collapsed[last]), b.getKey(&next)) {
			collapsed = append(collapsed, next)
			continue
		}
		kind, isValid := combineKinds(collapsed[last].kind, next.kind)
		if !isValid {
			if duplicate == nil {
				duplicate = b.newKeyExistsError(&next)
			}
			continue
		}
		rank := min(collapsed[last].rank, next.rank)
		if next.kind.IsLock() {
			next = collapsed[last]
		}
		next.kind, next.rank = kind, rank
		collapsed[last] = next
	}
	b.writes = collapsed
	return duplicate
}

// combineKinds returns the kind that stands for two successive writes of one key, or false if one of
// them inserts a key that exists.
func combineKinds(first, second storepb.WriteKind) (storepb.WriteKind, bool) {
	mode := first.GetLockMode().Combine(second.GetLockMode())
	if second.IsLock() {
		first, second = second, first
	}
	switch {
	case second.IsLock():
		return mode.GetLockKind(), true
	case first == storepb.Insert:
		// A statement does not see its own writes, so a key that it deletes existed before the insert.
		return storepb.Insert, second != storepb.Insert && second != storepb.Delete
	case second == storepb.Delete, second == storepb.Insert && first.IsLock(), mode < storepb.LockMode_LOCK_MODE_UPDATE:
		return second, true
	case first == storepb.Delete && second == storepb.Insert:
		return storepb.Reinsert, true
	case first == storepb.Reinsert || second == storepb.Reinsert:
		return storepb.Reinsert, second != storepb.Insert
	}
	return storepb.Replace, second != storepb.Insert
}
