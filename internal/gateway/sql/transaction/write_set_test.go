package transaction

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

func TestWriteSetKeepsOnlyTheVersionsThatItNeeds(t *testing.T) {
	t.Parallel()
	newVersion := func(indexID uint32) *catalog.Table {
		return &catalog.Table{ID: 1, Indexes: []*catalog.Index{{ID: indexID}}}
	}
	var written writeSet
	for _, indexID := range []uint32{7, 7, 8} {
		written.addTable(newVersion(indexID))
	}
	saved, last := written, written.tables[2]
	for range 100 {
		written.addTable(newVersion(8))
	}
	require.Len(t, written.tables, 3)
	require.NotSame(t, last, written.tables[2])
	require.Same(t, last, saved.tables[2])
}
