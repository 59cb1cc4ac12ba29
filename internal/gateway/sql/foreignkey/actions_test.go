package foreignkey

import (
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// countingHost has one child, which refers to violatingKey and cannot be updated.
type countingHost struct {
	Host

	violatingKey   types.Datum
	statementCount int
}

func (h *countingHost) RunStatement(statement Statement) ([][]types.Datum, *Recorder, error) {
	h.statementCount++
	if strings.HasPrefix(statement.Text, "UPDATE") && slices.ContainsFunc(statement.batch.columns[0], h.violatingKey.IsIdentical) {
		return nil, nil, sqlerror.New(pgerrcode.NotNullViolation, "reviewer_id is NULL")
	}
	return nil, &Recorder{}, nil
}

func (h *countingHost) TakeWriteSavepoint() func() error { return func() error { return nil } }
func (h *countingHost) IsReadCommitted() bool            { return true }

func TestViolationIsFoundWithoutStatementForEachRow(t *testing.T) {
	const parentCount = 50000
	parent := &catalog.Table{ID: 1, Name: "users", Columns: []catalog.Column{{Name: "id", Type: types.Int4}}}
	child := &catalog.Table{
		ID: 2, Name: "tasks", Columns: []catalog.Column{{Name: "owner_id", Type: types.Int4}, {Name: "reviewer_id", Type: types.Int4}},
		ForeignKeys: []catalog.ForeignKey{
			{Name: "owner", Columns: []int{0}, ParentColumns: []int{0}, OnDelete: catalog.Cascade},
			{Name: "reviewer", Columns: []int{1}, ParentColumns: []int{0}, OnDelete: catalog.SetNull},
		},
	}
	for _, violatingKey := range []int64{0, 1, 1024, 33333, parentCount - 1} {
		changes := &Recorder{table: parent, openBatches: make([][changeCount]*batch, len(child.ForeignKeys))}
		for i := range child.ForeignKeys {
			changes.references = append(changes.references, &catalog.Reference{ForeignKey: &child.ForeignKeys[i], Child: child, Parent: parent})
		}
		for id := range int64(parentCount) {
			changes.ObserveRow([]types.Datum{types.NewInt(id)}, nil)
		}
		host := &countingHost{violatingKey: types.NewInt(violatingKey)}
		require.True(t, sqlerror.HasCode(new(Queue).Enforce(host, changes), pgerrcode.NotNullViolation))
		require.Less(t, host.statementCount, parentCount/50)
	}
}
