package metapb

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/encoding"
)

func TestContentionTableKeepsHotKeysAndIndexTotals(t *testing.T) {
	table, hotKey := ContentionTable{}, append(encoding.AppendIndexID(nil, 1), "hot"...)
	for number := range 9000 {
		key := fmt.Append(encoding.AppendIndexID(nil, uint32(1+number%3)), number)
		table.Add(&KeyContention{Key: key, TotalNanoseconds: 1}, &KeyContention{Key: hotKey, TotalNanoseconds: 1})
		require.LessOrEqual(t, len(table), MaxContendedKeyCount)
	}
	totals := map[uint32]int64{}
	for _, entry := range table {
		totals[encoding.GetIndexID(entry.Key)] += entry.TotalNanoseconds
	}
	require.Equal(t, map[uint32]int64{1: 12000, 2: 3000, 3: 3000}, totals)
	require.EqualValues(t, 9000, table[string(hotKey)].TotalNanoseconds)
}
