package transaction

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
)

func TestOmittedKeysCountAsAnyRow(t *testing.T) {
	definition := catalog.PublishedDefinition{Table: &catalog.Table{}, Memberships: []catalog.Membership{{Operations: []catalog.Operation{catalog.PublishInsert}}}}
	check := func(rowChanges []mutation.RowChange, unrecordedOperations ...catalog.Operation) error {
		return checkOmittedOperations([]mutation.Summary{{
			Definition: definition, Operations: []catalog.Operation{catalog.PublishInsert, catalog.PublishDelete},
			RowChanges: rowChanges, UnrecordedOperations: unrecordedOperations,
		}})
	}
	require.NoError(t, check(nil, catalog.PublishDelete, catalog.PublishInsert))
	require.Error(t, check([]mutation.RowChange{{KeyHash: 1}}, catalog.PublishDelete))
	require.Error(t, check(nil, catalog.PublishDelete, catalog.PublishInsert, catalog.PublishDelete))
}
