package ddl

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

func TestFullCatalogCanOnlyShrink(t *testing.T) {
	current, definition := &feed.Catalog{}, make([]byte, maxCatalogBytes/64)
	for id := range uint32(65) {
		current.Tables = append(current.Tables, &metapb.Table{Id: id, Definition: definition})
	}
	checkChange := func(id uint32, table *metapb.Table) error {
		return checkCatalogSize(current, &metapb.CatalogChange{Tables: []*metapb.TableChange{{TableId: id, Table: table}}})
	}
	require.True(t, sqlerror.HasCode(checkChange(100, &metapb.Table{Definition: []byte{1}}), "54000"))
	require.NoError(t, checkChange(1, &metapb.Table{Definition: definition}))
	require.NoError(t, checkChange(1, nil))
}
