package layout

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeletedSpansAreBoundedAndMissNoVersion(t *testing.T) {
	newKey := func(number uint64) []byte { return binary.BigEndian.AppendUint64(nil, number) }
	var cache DeletedSpans
	addSpan := func(number uint64, isCurrent bool) {
		cache.Add(DeletedSpan{newKey(number), newKey(number + 1), number}, func() bool { return isCurrent })
	}
	for number := range uint64(1000) {
		addSpan(number, true)
	}
	const joinedCount = 1000 - maxDeletedSpanCount + 1
	require.Len(t, cache.listAll(), maxDeletedSpanCount)
	require.Equal(t, DeletedSpan{newKey(0), newKey(joinedCount), joinedCount - 1}, cache.listAll()[0])

	cache.RemoveKey(newKey(5))
	require.Empty(t, cache.ListOverlapping(newKey(5), append(newKey(5), 0)))
	require.Len(t, cache.listAll(), maxDeletedSpanCount)
	addSpan(2000, true)
	cache.EndChange()
	addSpan(2001, false)
	addSpan(2002, true)
	require.Equal(t, []DeletedSpan{{newKey(2002), newKey(2003), 2002}}, cache.ListOverlapping(newKey(1000), newKey(3000)))
}
