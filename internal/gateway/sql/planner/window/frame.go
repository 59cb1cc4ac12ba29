package window

import (
	"math"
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
	// With HasPeers, an offset takes two arguments: the sort key, and the key at the bound. CompareKeys has their order, by side.
	CompareKeys [2]types.Comparator
	// OffsetSigns is 1 or -1 for an integer key, whose bound can overflow. The second argument is then the offset itself.
	OffsetSigns [2]int64
	// HasIntervals reports that the arguments refuse a negative offset themselves. '1 month -29 days' is positive, but can move a key back.
	HasIntervals bool
}

// getBounds returns the index of the first row of the frame, and the index after its last. arguments are the fields of the
// current row up to the last offset.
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
			if f.HasPeers {
				indexes[side], err = f.findRangeBound(p, side, len(arguments)-1, offset)
				arguments = arguments[:len(arguments)-1]
				if err != nil {
					return 0, 0, err
				}
				continue
			}
			if offset.IsNull() {
				return 0, 0, errNullOffset
			}
			if offset.Int() < 0 {
				return 0, 0, errNegativeOffset
			}
			indexes[side] += int(bound) * min(int(offset.Int()), p.rowCount)
		}
	}
	return max(indexes[0], 0), min(indexes[1], p.rowCount), nil
}

var (
	errNullOffset     = sqlerror.New(pgerrcode.NullValueNotAllowedDataException, "frame offset must not be null")
	errNegativeOffset = sqlerror.New(pgerrcode.InvalidPrecedingOrFollowingSize, "frame offset must not be negative")
)

// findRangeBound returns the index of the first row whose field keyField is at bound or, for side 1, beyond it.
func (f Frame) findRangeBound(p *partition, side, keyField int, bound types.Datum) (int, error) {
	compare, key := f.CompareKeys[side], p.getRow(p.index)[keyField]
	minOrder := side
	switch sign := f.OffsetSigns[side]; {
	case bound.IsNull() && (sign != 0 || !key.IsNull()):
		return 0, errNullOffset
	case sign != 0 && bound.Int() < 0:
		return 0, errNegativeOffset
	case sign != 0:
		var hasOverflowed bool
		if bound, hasOverflowed = addOffset(key, sign*bound.Int()); hasOverflowed {
			// The exact bound lies beyond the saturated one.
			minOrder = max(int([2]Bound{f.Start, f.End}[side]), 0)
		}
	case !f.HasIntervals && compare(bound, key)*int([2]Bound{f.Start, f.End}[side]) < 0:
		return 0, errNegativeOffset
	}
	if p.rangeBounds == nil {
		p.rangeBounds = make([]int, p.FieldCount)
	}
	// A bound can fall, since months and days differ in length. As in PostgreSQL, the frame does not move back then.
	index := &p.rangeBounds[keyField]
	for *index < p.rowCount && p.err == nil && compare(p.getRow(*index)[keyField], bound) < minOrder {
		*index++
	}
	return *index, nil
}

// addOffset returns the sum of an integer key, which may be NULL, and offset. It saturates at the limits of bigint.
func addOffset(key types.Datum, offset int64) (sum types.Datum, hasOverflowed bool) {
	switch {
	case key.IsNull():
		return key, false
	case offset > 0 && key.Int() > math.MaxInt64-offset:
		return types.NewInt(math.MaxInt64), true
	case offset < 0 && key.Int() < math.MinInt64-offset:
		return types.NewInt(math.MinInt64), true
	}
	return types.NewInt(key.Int() + offset), false
}

// HasSameBounds reports whether two frames are equal if their arguments are.
func (f Frame) HasSameBounds(other Frame) bool {
	return f.Start == other.Start && f.End == other.End && f.HasPeers == other.HasPeers
}
