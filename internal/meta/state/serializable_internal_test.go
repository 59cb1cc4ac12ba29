package state

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

func TestEvictedSerializableWritesStillConflict(t *testing.T) {
	writes, hashes := newSerializableWrites(nil), make([]uint64, maxTrackedHashCount)
	for i := range hashes {
		hashes[i] = uint64(100 + i)
	}
	first := &metapb.IndexAccess{IndexId: 1, PrefixHashes: []uint64{7}}
	writes.add(&metapb.SerializableWrite{Timestamp: 10, Keys: first})
	writes.add(&metapb.SerializableWrite{Timestamp: 11, Keys: &metapb.IndexAccess{IndexId: 2, PrefixHashes: hashes}})
	for _, w := range []*serializableWrites{newSerializableWrites(writes.encode()), writes} {
		assert.Len(t, w.queue, 1)
		assert.True(t, w.overlapsSince(first, 9))
		assert.False(t, w.overlapsSince(first, 10))
		assert.True(t, w.overlapsSince(&metapb.IndexAccess{IndexId: 2, PrefixHashes: hashes[:1]}, 10))
		assert.True(t, w.overlapsSince(&metapb.IndexAccess{IndexId: 2}, 10))
		assert.False(t, w.overlapsSince(&metapb.IndexAccess{IndexId: 2, PrefixHashes: []uint64{8}}, 9))
		w.removeThrough(11)
		assert.Equal(t, 0, len(w.encode())+len(w.byPrefix)+len(w.byIndex))
	}
}
