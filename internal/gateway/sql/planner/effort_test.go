package planner_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

var errMemoryLimit = errors.New("the memory limit is exceeded")

// limitedMemory is a limit in bytes.
type limitedMemory int

func (m limitedMemory) ReserveTotal(totalBytes int) error {
	if totalBytes > int(m) {
		return errMemoryLimit
	}
	return nil
}

func buildWithinLimit(t *testing.T, text string) (*planner.Statement, error) {
	query, err := parser.ParseQuery(text)
	require.NoError(t, err)
	return planner.Build(loadCatalog(t), query, planner.Options{Memory: limitedMemory(32 << 20)})
}

func TestLongSearchReservesMemory(t *testing.T) {
	text := "WITH step0 AS (SELECT id, customer_id FROM orders)"
	for level := range 20 {
		text += fmt.Sprintf(`, step%d AS (SELECT o.id, max(q.customer_id) AS customer_id FROM orders o JOIN step%d q USING (id) GROUP BY o.id)`, level+1, level)
	}
	_, err := buildWithinLimit(t, text+" TABLE step20")
	require.ErrorIs(t, err, errMemoryLimit)
}

func TestChainOfUnionsRemovesDuplicatesOnce(t *testing.T) {
	chain, err := buildWithinLimit(t, "SELECT 1"+strings.Repeat(" UNION SELECT 2", 8))
	require.NoError(t, err)
	expected, err := buildWithinLimit(t, "SELECT 1"+strings.Repeat(" UNION ALL SELECT 2", 7)+" UNION SELECT 2")
	require.NoError(t, err)
	require.Equal(t, expected.SizeBytes, chain.SizeBytes)
}
