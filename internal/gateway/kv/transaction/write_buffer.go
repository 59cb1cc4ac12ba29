package transaction

import (
	"bytes"
	"encoding/binary"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

const (
	// bufferedWriteBytes is the size of a bufferedWrite.
	bufferedWriteBytes = 40
	// maxWriteBytes leaves capacity for one write in a request that is almost full.
	maxWriteBytes = storepb.MaxWritesBytes - targetRequestBytes - 64
)

// bufferedWrite locates one write in writeBuffer.data: its key, followed by its value.
type bufferedWrite struct {
	// keyPrefix is the first 16 bytes of the key, which decide most comparisons.
	keyPrefix              [2]uint64
	offset                 int
	keyLength, valueLength uint32
	kind                   storepb.WriteKind
}

// writeBuffer holds writes without a pointer per write.
type writeBuffer struct {
	data   []byte
	writes []bufferedWrite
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
	var prefix [16]byte
	copy(prefix[:], key)
	b.writes = append(b.writes, bufferedWrite{
		keyPrefix: [2]uint64{binary.BigEndian.Uint64(prefix[:]), binary.BigEndian.Uint64(prefix[8:])},
		offset:    len(b.data), keyLength: uint32(len(key)), valueLength: uint32(len(value)), kind: kind,
	})
	b.data = append(append(b.data, key...), value...)
	return nil
}

func (b *writeBuffer) getSizeBytes() int { return len(b.data) + len(b.writes)*bufferedWriteBytes }

func (b *writeBuffer) getKey(w *bufferedWrite) []byte { return b.data[w.offset:][:w.keyLength] }

func (b *writeBuffer) getValue(w *bufferedWrite) []byte {
	return b.data[w.offset+int(w.keyLength):][:w.valueLength]
}

// sortAndCollapse puts the writes in key order and leaves one per key, with the effect that the
// key's writes would have had in the order of their calls.
func (b *writeBuffer) sortAndCollapse() error {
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
			return &KeyExistsError{Key: bytes.Clone(b.getKey(&next)), Value: bytes.Clone(b.getValue(&next))}
		}
		if next.kind.IsLock() {
			next = collapsed[last]
		}
		next.kind = kind
		collapsed[last] = next
	}
	b.writes = collapsed
	return nil
}

// combineKinds returns the kind that stands for two successive writes of one key, or false if one of
// them inserts a key that exists.
func combineKinds(first, second storepb.WriteKind) (storepb.WriteKind, bool) {
	mode := max(first.GetLockMode(), second.GetLockMode())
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
	}
	return storepb.Replace, second != storepb.Insert || first == storepb.Delete
}
