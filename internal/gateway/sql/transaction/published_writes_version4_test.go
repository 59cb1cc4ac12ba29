package transaction

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
)

func TestOmittedKeysCountAsAnyRow(t *testing.T) {
	definition := catalog.PublishedDefinition{Table: &catalog.Table{}, Memberships: []catalog.Membership{{Operations: []catalog.Operation{catalog.PublishInsert}}}}
	newSummary := func(operation catalog.Operation, keyHashes ...uint64) *mutation.Summary {
		return &mutation.Summary{
			Definition: definition, Operations: []catalog.Operation{operation},
			KeyHashes: map[catalog.Operation][]uint64{operation: keyHashes}, OmitsKeys: len(keyHashes) == 0,
		}
	}
	require.NoError(t, checkOmittedOperations([]*mutation.Summary{newSummary(catalog.PublishDelete), newSummary(catalog.PublishInsert)}))
	require.Error(t, checkOmittedOperations([]*mutation.Summary{newSummary(catalog.PublishInsert, 1), newSummary(catalog.PublishDelete)}))
}
