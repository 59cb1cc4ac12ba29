package ddl

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

func TestDerivedSequenceNamesAreValidAndUnique(t *testing.T) {
	longName := strings.Repeat("t", 60)
	var tables []*catalog.Table
	for index, names := range [][2]string{{"orders", "item_id"}, {"orders_item", "id"}, {"users", "id"}, {"users_id_seq", "id"}, {longName, "id"}} {
		id := uint32(100 + 10*index)
		table := &catalog.Table{
			ID: id, Name: names[0], Indexes: []*catalog.Index{{ID: id + 1, Name: names[0] + "_pk", KeyColumns: []catalog.KeyColumn{{}}}},
			Columns: []catalog.Column{{Name: names[1], Type: types.Int4, Identity: catalog.IdentityByDefault, Sequence: catalog.Sequence{CounterID: id + 2}}},
		}
		table.BuildLayouts()
		tables = append(tables, table)
	}
	schema, tableIDs := renameAmbiguousSequences(catalog.New(1, tables))
	require.Equal(t, []uint32{110, 120, 140}, tableIDs)
	for index, name := range []string{"orders_item_id_seq", "orders_item_id_seq1", "users_id_seq1", "users_id_seq_id_seq", longName[:59] + "_seq"} {
		require.Equal(t, tables[index].ID+2, schema.FindObject(catalog.KindSequence, name).ID)
	}
}
