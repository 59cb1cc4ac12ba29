package encoding

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/types"
)

// A key that falls back to CellRemainder is still stored correctly, but takes more space and is slower to find.
func TestWellFormedKeysHaveOneKindOfCellPerColumn(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for direction := range CellKind(2) {
		layout := &IndexLayout{IndexID: 7, BucketCount: 16 * int(direction)}
		for position, columnType := range []types.Type{types.UUID, types.Int8, types.Text, types.Int8} {
			layout.KeyColumns = append(layout.KeyColumns, KeyColumn{Column: position, Type: columnType, IsDescending: direction == 1})
		}
		expected := []CellKind{cellIndexID, cellBucket}[:1+direction]
		expected = append(expected, cellKeyFixedHigh+direction, cellKeyFixedLow, cellKeyInteger+direction, cellKeyText+direction, cellKeyNullLast)
		for range 2000 {
			uuid := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, random.Uint64()), random.Uint64())
			integer := int64(random.Uint64()) >> random.IntN(64)
			key, _ := layout.AppendKey(nil, []types.Datum{types.NewBytes(uuid), types.NewInt(integer), types.NewText("text"), types.Null})
			var kinds []CellKind
			for _, cell := range SplitKey(nil, key, 100) {
				kinds = append(kinds, cell.Kind)
			}
			require.Equal(t, expected, kinds, "key %x", key)
		}
	}
}
