package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/layout"
)

// buildTransfer returns three chunks of a view and a remainder. Request i has the key in column i.
func buildTransfer(viewID uint64) (requests []*storepb.ImportRequest) {
	var sequence ImportSequence
	for i := range 4 {
		request := &storepb.ImportRequest{
			Move: buildMove(1, 1, 2), IsEndOfView: i == 2, IsRemainder: i == 3,
			Versions: appendVersion(nil, layout.Entry{Key: buildKey(1, i), Value: []byte("moved"), Timestamp: 2, IsLive: true}),
		}
		if !request.IsRemainder {
			request.ViewId = viewID
		}
		sequence.Append(request)
		requests = append(requests, request)
	}
	return requests
}

// A re-formed destination can lack any suffix of the requests that it has accepted.
func TestDestinationAcceptsOnlyTheNextRequestOfATransfer(t *testing.T) {
	s, requests := newTestStore(t, intents.DefaultLimits), buildTransfer(1)
	for i, request := range requests {
		for _, later := range requests[i+1:] {
			requireCode(t, storepb.Code_CODE_STALE_MOVE, s.applyImport(later))
		}
		changed := proto.CloneOf(request)
		changed.Versions = nil
		requireCode(t, storepb.Code_CODE_STALE_MOVE, s.applyImport(changed))
		require.Equal(t, i, s.countVersions(2))

		requireCode(t, storepb.Code_CODE_OK, s.applyImport(request))
		for _, repeated := range requests[:i+1] {
			requireCode(t, storepb.Code_CODE_OK, s.applyImport(repeated))
		}
		for _, other := range buildTransfer(3) {
			requireCode(t, storepb.Code_CODE_STALE_MOVE, s.applyImport(other))
		}
		require.Equal(t, i+1, s.countVersions(2))
	}
}

func TestSourceExportsOnceAndOnlyAFrozenRemainder(t *testing.T) {
	s, move := newSettledStore(t), buildMove(1, 1, 2)
	exportRemainder := func() error {
		return s.getGroup(1).Export(t.Context(), move, true, func(*storepb.ImportRequest) error { return nil })
	}
	requireCode(t, storepb.Code_CODE_OK, s.apply(1, CommandBeginExport, move))
	requireCode(t, storepb.Code_CODE_STALE_MOVE, s.apply(1, CommandBeginExport, move))
	require.ErrorIs(t, exportRemainder(), ErrStaleMove)
	requireCode(t, storepb.Code_CODE_OK, s.apply(1, CommandFreeze, move))
	require.NoError(t, exportRemainder())
}
