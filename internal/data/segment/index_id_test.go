package segment

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/encoding"
)

func TestCopyWithAnotherIndexIDHasTheSameEntries(t *testing.T) {
	tables := generateWorstCaseTables(200 << 10)
	maps.Copy(tables, generateShopTables(t, 10_000))
	for name, entries := range tables {
		file := buildFile(t, newTestWriter(), entries)
		// The stream of the ID grows, and then shrinks.
		for _, indexID := range []uint32{1_000_000, 9} {
			content, checksum, isCopied := ReplaceIndexID(nil, file.data, file.index, indexID, func() {})
			require.True(t, isCopied, name)
			file = &testFile{data: content}
			require.Equal(t, Checksum(sha256.Sum256(content)), checksum)
			index, err := ReadIndex(file, int64(len(content)))
			require.NoError(t, err)
			file.index = index
			var page Page
			for _, e := range entries {
				key := encoding.ReplaceIndexID(e.key, indexID)
				number, isInBounds := file.index.LocateKey(key)
				err := errors.Join(file.index.VerifyPage(number, file.getPage(number)), page.Load(file.index, file.getPage(number)))
				if row, found := page.SeekKey(key); err != nil || !isInBounds || !found || !bytes.Equal(page.AppendValue(nil, row, AllFields), e.value) {
					t.Fatalf("table %s has lost or changed key %x (error: %v)", name, key, err)
				}
			}
		}
	}
}

func TestIndexIDIsNotReplacedWithoutSpaceOrInSeveralIndexes(t *testing.T) {
	items := generateItems(t, 50_000)
	for indexID, entries := range map[uint32][]entry{math.MaxInt32: items, 9: slices.Concat(generateOrders(t, 10), items)} {
		file := buildFile(t, newTestWriter(), entries)
		_, _, isCopied := ReplaceIndexID(nil, file.data, file.index, indexID, func() {})
		require.False(t, isCopied, "index ID %d", indexID)
	}
}
