package span

import (
	"bytes"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

// bound compares consecutive key columns of one direction, as a row, with one operand each.
type bound struct {
	levels                 []level
	isGreater, isInclusive bool
	// startsAtIndexID makes levels start at the first key column, not after the term's levels.
	startsAtIndexID bool
}

// interval intersects bounds. It appends each candidate key to keys, and remembers the tightest two.
type interval struct {
	keys                 []byte
	prefix, lower, upper extent
	holes                []keyHole
}

// newInterval returns the interval of all keys that start with keys[start:].
func newInterval(keys []byte, start int) interval {
	prefix := extent{start, len(keys)}
	keys = encoding.AppendKeyEnd(append(keys, keys[start:]...))
	return interval{keys: keys, prefix: prefix, lower: prefix, upper: extent{prefix.end, len(keys)}}
}

func (i *interval) getBytes(e extent) []byte { return i.keys[e.start:e.end] }

// beginKey returns keys extended by a copy of the prefix.
func (i *interval) beginKey() []byte { return append(i.keys, i.getBytes(i.prefix)...) }

// tighten takes the bytes that keys has beyond i.keys as a lower or an upper bound.
func (i *interval) tighten(keys []byte, isLower bool) {
	candidate := extent{len(i.keys), len(keys)}
	i.keys = keys
	if isLower && bytes.Compare(i.getBytes(candidate), i.getBytes(i.lower)) > 0 {
		i.lower = candidate
	} else if !isLower && bytes.Compare(i.getBytes(candidate), i.getBytes(i.upper)) < 0 {
		i.upper = candidate
	}
}

// moveTo returns keys with the lower bound at start, followed by the upper bound at middle.
func (i *interval) moveTo(start int) (keys []byte, middle int) {
	end := len(i.keys)
	keys = append(append(i.keys, i.getBytes(i.lower)...), i.getBytes(i.upper)...)
	return append(keys[:start], keys[end:]...), start + i.lower.end - i.lower.start
}

// restrict applies the restrictions of term on its bounded column.
func (i *interval) restrict(term *term, ctx *expr.Context, row []types.Datum) (isEmpty bool, err error) {
	column := term.boundedColumn
	if term.excludesNull {
		i.tighten(column.AppendValuesStart(i.beginKey()), true)
		i.tighten(column.AppendValuesEnd(i.beginKey()), false)
	}
	for index := range term.bounds {
		if err := i.applyBound(&term.bounds[index], ctx, row); err != nil {
			return false, err
		}
	}
	for index := range term.patterns {
		pattern, err := term.patterns[index].evaluate(ctx, row)
		if err != nil || pattern.IsNull() {
			return true, err
		}
		start := len(i.keys)
		i.keys = expr.AppendLikePrefix(i.keys, pattern.Bytes())
		if prefix := i.keys[start:]; len(prefix) > 0 {
			i.tighten(column.AppendPrefixStart(i.beginKey(), prefix), true)
			i.tighten(column.AppendPrefixEnd(i.beginKey(), prefix), false)
		}
	}
	return bytes.Compare(i.getBytes(i.lower), i.getBytes(i.upper)) >= 0, nil
}

// applyBound ends the key at the first operand that is NULL or equals no key of its column. The
// columns before it then decide, and isInclusive says whether a row that ties in them passes.
func (i *interval) applyBound(bound *bound, ctx *expr.Context, row []types.Datum) error {
	keys := i.beginKey()
	if bound.startsAtIndexID {
		keys = keys[:len(i.keys)+encoding.IndexIDLength]
	}
	isInclusive := bound.isInclusive
	for index := range bound.levels {
		level := &bound.levels[index]
		value, err := level.operands[0].evaluate(ctx, row)
		if err != nil {
			return err
		}
		if value.IsNull() {
			isInclusive = false
			break
		}
		fit := types.FitExact
		if convert := level.operands[0].convert; convert != nil {
			original := value
			value, fit = convert(value, &ctx.Environment)
			if level.operands[0].hasSkippedKeys && fit == types.FitExact {
				value = i.adjustForGap(bound, level.column, original, value, ctx.Location)
			}
		}
		if fit == types.FitExact || fit == types.FitAfter {
			keys = level.column.Append(keys, value)
		}
		if fit != types.FitExact {
			isInclusive = bound.isGreater == (fit == types.FitBelowAll)
			break
		}
	}
	isLower := bound.isGreater != bound.levels[0].column.IsDescending
	if isLower != isInclusive {
		keys = encoding.AppendKeyEnd(keys)
	}
	i.tighten(keys, isLower)
	return nil
}
