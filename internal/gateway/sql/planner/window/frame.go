package window

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
)

// Bound is the start or the end of a frame.
type Bound int

// Preceding and Following are the signs of an offset.
const (
	Preceding Bound = iota - 1
	CurrentRow
	Following
	Unbounded
)

// Frame is the rows from Start to End. With HasPeers, the current row includes its peers.
type Frame struct {
	Start, End Bound
	HasPeers   bool
}

// getBounds returns the index of the first row of the frame, and the index after its last. arguments end with the offsets.
func (f Frame) getBounds(p *partition, arguments []types.Datum) (start, end int, err error) {
	bounds, indexes := [2]Bound{f.Start, f.End}, [2]int{p.index, p.index + 1}
	if f.HasPeers {
		indexes = [2]int{p.peerStart, p.peerEnd}
	}
	for side, bound := range slices.Backward(bounds[:]) {
		switch bound {
		case Unbounded:
			indexes[side] = side * p.rowCount
		case Preceding, Following:
			offset := arguments[len(arguments)-1]
			arguments = arguments[:len(arguments)-1]
			if offset.IsNull() {
				return 0, 0, sqlerror.New(pgerrcode.NullValueNotAllowedDataException, "frame offset must not be null")
			}
			if offset.Int() < 0 {
				return 0, 0, sqlerror.New(pgerrcode.InvalidPrecedingOrFollowingSize, "frame offset must not be negative")
			}
			indexes[side] += int(bound) * min(int(offset.Int()), p.rowCount)
		}
	}
	return max(indexes[0], 0), min(indexes[1], p.rowCount), nil
}
