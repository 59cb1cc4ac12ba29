package transaction

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"ordex.invalid/ordex.git/internal/api/storepb"
)

// applyWrite performs a write as a store would, and reports false if it inserts a key that exists.
func applyWrite(rows map[string]string, kind storepb.WriteKind, key, value []byte) bool {
	_, exists := rows[string(key)]
	switch kind {
	case storepb.Put, storepb.Insert, storepb.PutNew, storepb.Replace, storepb.Reinsert:
		rows[string(key)] = string(value)
	case storepb.Delete:
		delete(rows, string(key))
	}
	return kind != storepb.Insert || !exists
}

func TestCollapsedWritesEqualSequentialWrites(t *testing.T) {
	keys := []string{"a", "a\x00", "0123456789abcdef", "0123456789abcdefg", "0123456789abcdefh"}
	rapid.Check(t, func(t *rapid.T) {
		initial := rapid.MapOf(rapid.SampledFrom(keys), rapid.Just("initial")).Draw(t, "initial")
		expected, isValid := maps.Clone(initial), true
		var buffer writeBuffer
		modes := map[string]storepb.LockMode{}
		for i := range rapid.IntRange(0, 8).Draw(t, "count") {
			key := rapid.SampledFrom(keys).Draw(t, "key")
			kind := storepb.WriteKind(rapid.IntRange(int(storepb.Put), int(storepb.LockUpdate)).Draw(t, "kind"))
			// A statement deletes only keys that it has read, once.
			if kind == storepb.Delete && expected[key] != "initial" {
				continue
			}
			require.NoError(t, buffer.add(kind, []byte(key), []byte{byte(i)}))
			modes[key] = max(modes[key], kind.GetLockMode())
			isValid = applyWrite(expected, kind, []byte(key), []byte{byte(i)}) && isValid
		}
		isAccepted := buffer.sortAndCollapse() == nil
		for i := 0; isAccepted && i < len(buffer.writes); i++ {
			write := &buffer.writes[i]
			require.True(t, i == 0 || bytes.Compare(buffer.getKey(&buffer.writes[i-1]), buffer.getKey(write)) < 0)
			require.Equal(t, modes[string(buffer.getKey(write))], write.kind.GetLockMode())
			isAccepted = applyWrite(initial, write.kind, buffer.getKey(write), buffer.getValue(write))
		}
		require.Equal(t, isValid, isAccepted)
		if isValid {
			require.Equal(t, expected, initial)
		}
	})
}

func TestRadixSortEqualsComparisonSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var buffer writeBuffer
		sharedLength, alphabetSize := random.IntN(20), 1+random.IntN(1<<random.IntN(9))
		for range random.IntN(3000) {
			key := make([]byte, sharedLength+1+random.IntN(4))
			for i := sharedLength; i < len(key); i++ {
				key[i] = byte(random.IntN(alphabetSize))
			}
			require.NoError(t, buffer.add(storepb.Put, key, nil))
		}
		expected := slices.Clone(buffer.writes)
		slices.SortStableFunc(expected, func(x, y bufferedWrite) int { return bytes.Compare(buffer.getKey(&x), buffer.getKey(&y)) })
		buffer.sortWrites(buffer.writes, nil)
		require.True(t, slices.Equal(expected, buffer.writes))
	}
}

// The change log needs to know whether a key existed before its transaction.
func TestDeferredWritesAreInsertsOnlyOfNewKeys(t *testing.T) {
	for _, test := range []struct {
		kinds    []storepb.WriteKind
		expected storepb.WriteKind
	}{
		{[]storepb.WriteKind{storepb.Insert, storepb.Put}, storepb.Insert},
		{[]storepb.WriteKind{storepb.Insert, storepb.LockUpdate, storepb.Replace}, storepb.Insert},
		{[]storepb.WriteKind{storepb.Delete, storepb.Insert}, storepb.Reinsert},
		{[]storepb.WriteKind{storepb.Delete, storepb.Insert, storepb.Delete}, storepb.Delete},
	} {
		var buffer writeBuffer
		for _, kind := range test.kinds {
			require.NoError(t, buffer.add(kind, []byte("key"), nil))
		}
		require.NoError(t, buffer.sortAndCollapse())
		require.Equal(t, test.expected, buffer.writes[0].kind, test.kinds)
	}
}
