package span

import (
	"bytes"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// The conversion of a local time to an instant is not monotonic around a gap of the time zone (see
// types.HasSkippedKeys). So an equality with an instant has two keys, and a bound can leave a hole in a span.

// addSkippedKeys returns the operands of an equality, followed by those for their keys in a gap.
func addSkippedKeys(operands []operand, keyKind types.Kind) []operand {
	for _, skipped := range operands {
		if !skipped.hasSkippedKeys {
			continue
		}
		skipped.convert = func(value types.Datum, environment *types.Environment) (types.Datum, types.Fit) {
			if key, _, ok := types.FindSkippedKey(value, keyKind, environment.Location); ok {
				return types.NewInt(key), types.FitExact
			}
			return types.Null, types.FitBelowAll
		}
		operands = append(operands, skipped)
	}
	return operands
}

// keyHole is an interval of keys, from first to last, that a span must leave out.
type keyHole struct{ first, last int64 }

// adjustForGap returns the key that replaces key, the later one that equals instant, in a bound of one
// column. It records the keys between the two that fail the bound.
func (i *interval) adjustForGap(bound *bound, column encoding.KeyColumn, instant, key types.Datum, location *time.Location) types.Datum {
	skippedKey, gapEnd, ok := types.FindSkippedKey(instant, column.Type.Kind, location)
	if !ok {
		return key
	}
	tieCount := types.NewBool(bound.isInclusive).Int()
	hole := keyHole{skippedKey + tieCount, gapEnd - 1}
	if bound.isGreater {
		hole = keyHole{gapEnd, key.Int() - tieCount}
		key = types.NewInt(skippedKey)
	}
	if len(bound.levels) == 1 && hole.first <= hole.last {
		i.holes = append(i.holes, hole)
	}
	return key
}

// cutHoles removes holes, which are values of column after prefix, from the last span of spans.
func cutHoles(spans *plan.Spans, prefix []byte, column encoding.KeyColumn, holes []keyHole) {
	first := len(spans.List) - 1
	for _, hole := range holes {
		if column.IsDescending {
			hole.first, hole.last = hole.last, hole.first
		}
		holeStart := column.Append(slices.Clone(prefix), types.NewInt(hole.first))
		holeEnd := encoding.AppendKeyEnd(column.Append(slices.Clone(prefix), types.NewInt(hole.last)))
		parts := slices.Clone(spans.List[first:])
		spans.List = spans.List[:first]
		for _, part := range parts {
			start, end := spans.GetBounds(part)
			appendInterval(spans, start, slices.MinFunc([][]byte{end, holeStart}, bytes.Compare), part.PrefixLength)
			appendInterval(spans, slices.MaxFunc([][]byte{start, holeEnd}, bytes.Compare), end, part.PrefixLength)
		}
	}
}

// appendInterval appends the span from start to end, unless it is empty.
func appendInterval(spans *plan.Spans, start, end []byte, prefixLength int32) {
	if bytes.Compare(start, end) >= 0 {
		return
	}
	offset := len(spans.Keys)
	spans.Keys = append(append(spans.Keys, start...), end...)
	spans.List = append(spans.List, plan.Span{
		Start: int32(offset), Middle: int32(offset + len(start)), End: int32(len(spans.Keys)), PrefixLength: prefixLength,
	})
}
