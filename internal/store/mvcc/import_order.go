package mvcc

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	"ordex.invalid/ordex.git/internal/api/storepb"
)

// ImportSequence numbers the requests of one transfer, so that the destination can tell whether it has exactly
// what was sent. The zero value is ready.
type ImportSequence struct{ viewID, count, digest uint64 }

// Append makes request the next one.
func (s *ImportSequence) Append(request *storepb.ImportRequest) {
	if s.count == 0 {
		s.viewID = request.ViewId
	}
	s.count++
	s.digest = extendDigest(s.digest, request)
	request.ViewId, request.Sequence, request.Digest = s.viewID, s.count, s.digest
}

func extendDigest(previous uint64, request *storepb.ImportRequest) uint64 {
	encoded := appendUint64s(nil, previous, xxhash.Sum64(request.Versions))
	for _, extent := range request.Extents {
		encoded = appendUint64s(encoded, xxhash.Sum64(extent.Start), xxhash.Sum64(extent.End), xxhash.Sum64(extent.Checksum))
	}
	return xxhash.Sum64(encoded)
}

// checkImportOrder reports whether request continues begun, which is nil before the first request of a move.
// A request that was already applied is not next, and has no refusal.
func checkImportOrder(begun *storepb.MoveState, request *storepb.ImportRequest) (refusal *storepb.Outcome, isNext bool) {
	switch {
	case request.Sequence == 0 && request.IsRemainder:
		return nil, true
	case begun != nil && begun.ViewId != request.ViewId:
		return refuseStaleMove("an earlier transfer has copied another view"), false
	case request.Sequence == 0:
		return nil, !begun.GetHasWholeView()
	case request.Sequence <= begun.GetSequence():
		return nil, false
	case request.Sequence != begun.GetSequence()+1 || request.Digest != extendDigest(begun.GetDigest(), request):
		return refuseStaleMove(fmt.Sprintf("request %d of the transfer does not continue the %d that have arrived", request.Sequence, begun.GetSequence())), false
	}
	return nil, true
}
