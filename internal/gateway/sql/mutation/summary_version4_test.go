package mutation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

func TestSummariesShareTheLimitOfKeyHashes(t *testing.T) {
	definition := catalog.PublishedDefinition{Memberships: []catalog.Membership{{Operations: []catalog.Operation{catalog.PublishInsert}}}}
	var summaries []*Summary
	for range 2 {
		summary := NewSummary(definition, summaries)
		for range maxKeyHashCount - 1 {
			summary.addKey(catalog.PublishInsert, nil)
		}
		summaries = append(summaries, summary)
	}
	require.False(t, summaries[0].OmitsKeys)
	require.True(t, summaries[1].OmitsKeys)
	require.Len(t, summaries[1].KeyHashes[catalog.PublishInsert], 1)
}
