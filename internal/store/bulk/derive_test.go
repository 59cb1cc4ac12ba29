package bulk

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

func TestScanOccupiesNoWorkerWhileItsReplicaLags(t *testing.T) {
	errLagging := errors.New("the replica has not applied the required position")
	service := &Service{}
	service.workers = newWorkerPool(&service.Store)
	service.OpenSnapshot = func(context.Context, *storepb.SnapshotRef) (*mvcc.Snapshot, error) {
		require.Empty(t, service.workers.busy)
		return nil, errLagging
	}
	_, err := service.sampleEntries(t.Context(), &bulkpb.SampleRequest{})
	require.ErrorIs(t, err, errLagging)
	_, err = service.digestEntries(t.Context(), &bulkpb.DigestRequest{})
	require.ErrorIs(t, err, errLagging)
}

func TestCanceledDerivationStopsWithinRow(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	primary := &encoding.IndexLayout{IndexID: 1, KeyColumns: []encoding.KeyColumn{{Type: types.Int4}}, StoredColumns: []encoding.StoredColumn{{Column: 1, Type: types.Text}}}
	pattern := expr.NewConstant(types.NewText("%"+strings.Repeat("a_", 1000)+"b%"), types.Text)
	index := &encoding.IndexLayout{IndexID: 2, KeyColumns: primary.KeyColumns, Computation: &encoding.Computation{
		Predicate: &expr.Like{Operand: expr.NewColumn(1, "body", types.Text), Pattern: pattern}, FirstPosition: 2,
	}}
	derived, err := newDeriver(ctx, &bulkpb.Derivation{Primary: bulkpb.EncodeLayout(primary), Index: bulkpb.EncodeLayout(index)})
	require.NoError(t, err)
	row := []types.Datum{types.NewInt(1), types.NewText(strings.Repeat("a", 10_000))}
	key, _ := primary.AppendKey(nil, row)
	_, err = derived.derive(key, primary.AppendValue(nil, row))
	require.ErrorIs(t, err, context.Canceled)
}
