package expr

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"unsafe"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
)

// DistributionName is the aggregate behind WITHIN GROUP, which SQL cannot name. Its result has the type of an array, but
// holds each distinct value, in ascending order, followed by its count. Only NewOrderedSetCall may read it.
const DistributionName = "distribution of"

// IsOrderedSetAggregate reports whether name needs WITHIN GROUP.
func IsOrderedSetAggregate(name string) bool {
	return name == "percentile_cont" || name == "percentile_disc" || name == "mode"
}

func resolveDistribution(argument types.Type) (types.Type, func() Accumulator) {
	if argument.IsArray || argument.CheckKeyType() != nil {
		return argument, nil
	}
	return argument.Array(), func() Accumulator { return &distribution{compare: types.GetComparator(argument)} }
}

type valueCount struct {
	value types.Datum
	count int64
}

// distribution merges equal values whenever its entries have doubled, so its memory follows the distinct values.
type distribution struct {
	compare                 types.Comparator
	entries                 []valueCount
	mergedCount, valueBytes int
}

func (d *distribution) Add(value types.Datum) error {
	const minMergedCount = 16
	if !value.IsNull() {
		d.entries = append(d.entries, valueCount{value.Clone(), 1})
		d.valueBytes += len(value.Bytes())
	}
	if len(d.entries) >= 2*max(d.mergedCount, minMergedCount) {
		d.mergeEntries()
	}
	return nil
}

func (d *distribution) mergeEntries() {
	slices.SortFunc(d.entries, func(left, right valueCount) int { return d.compare(left.value, right.value) })
	merged := d.entries[:0]
	for _, entry := range d.entries {
		if last := len(merged) - 1; last >= 0 && d.compare(merged[last].value, entry.value) == 0 {
			merged[last].count += entry.count
			d.valueBytes -= len(entry.value.Bytes())
		} else {
			merged = append(merged, entry)
		}
	}
	d.entries, d.mergedCount = merged, len(merged)
}

func (d *distribution) GetResult() (types.Datum, error) {
	if len(d.entries) == 0 {
		return types.Null, nil
	}
	d.mergeEntries()
	var packed []byte
	for _, entry := range d.entries {
		packed = types.NewInt(entry.count).AppendPacked(entry.value.AppendPacked(packed))
	}
	return types.NewBytes(packed), nil
}

// GetSize includes the result.
func (d *distribution) GetSize() int {
	const packedEntryBytes = 10
	return int(unsafe.Sizeof(*d)) + cap(d.entries)*int(unsafe.Sizeof(valueCount{})) + len(d.entries)*packedEntryBytes + 2*d.valueBytes
}

func (d *distribution) Reset() { *d = distribution{compare: d.compare} }

// listValueCounts yields the values and counts of a result of DistributionName.
func listValueCounts(packed types.Datum) iter.Seq2[types.Datum, int64] {
	return func(yield func(types.Datum, int64) bool) {
		var value, count types.Datum
		for offset := 0; offset < len(packed.Bytes()); {
			value, offset = types.ReadPacked(packed.Bytes(), offset)
			count, offset = types.ReadPacked(packed.Bytes(), offset)
			if !yield(value, count.Int()) {
				return
			}
		}
	}
}

// orderedSet is the values of one group in the order of WITHIN GROUP.
type orderedSet struct {
	packed       types.Datum
	valueType    types.Type
	isDescending bool
	size         int64
}

func (s orderedSet) getValue(index int64) types.Datum {
	if s.isDescending {
		index = s.size - 1 - index
	}
	for value, count := range listValueCounts(s.packed) {
		index -= count
		if index < 0 {
			return value
		}
	}
	return types.Null
}

// getMode returns the first of the most frequent values.
func (s orderedSet) getMode() (mode types.Datum) {
	var maxCount int64
	for value, count := range listValueCounts(s.packed) {
		if count > maxCount || count == maxCount && s.isDescending {
			mode, maxCount = value, count
		}
	}
	return mode
}

func (s orderedSet) getPercentile(fraction types.Datum, isContinuous bool) (types.Datum, error) {
	switch share := fraction.Float(); {
	case fraction.IsNull():
		return types.Null, nil
	case !(share >= 0 && share <= 1):
		return types.Null, sqlerror.Newf(pgerrcode.NumericValueOutOfRange, "percentile value %g is not between 0 and 1", share)
	case isContinuous:
		return s.interpolateValues(share * float64(s.size-1))
	default:
		return s.getValue(max(int64(math.Ceil(share*float64(s.size)))-1, 0)), nil
	}
}

func (s orderedSet) interpolateValues(index float64) (types.Datum, error) {
	first, second, weight := s.getValue(int64(index)), s.getValue(int64(math.Ceil(index))), index-math.Floor(index)
	if s.valueType != types.Interval {
		low, high := s.convertToFloat(first), s.convertToFloat(second)
		if weight > 0 {
			low += float64(weight * (high - low))
		}
		return types.NewFloat(low), nil
	}
	step, err := second.Interval().Add(first.Interval(), -1)
	if err == nil {
		step, err = step.Multiply(weight)
	}
	if err != nil {
		return types.Null, err
	}
	return types.NewIntervalResult(step.Add(first.Interval(), 1))
}

func (s orderedSet) convertToFloat(value types.Datum) float64 {
	switch {
	case s.valueType.IsFloat():
		return value.Float()
	case s.valueType.IsInteger():
		return float64(value.Int())
	}
	converted, _ := value.Numeric().ToFloat(64)
	return converted
}

// NewOrderedSetCall returns the mode or the percentiles of values, a result of DistributionName.
func NewOrderedSetCall(name string, values Expr, arguments []Expr, isDescending bool) (Expr, error) {
	valueType, isContinuous := values.Type().Element(), name == "percentile_cont"
	result, parameters := valueType, []types.Type{values.Type(), types.Bool}
	if name == "mode" != (len(arguments) == 0) || len(arguments) > 1 || isContinuous && !valueType.IsNumber() && valueType != types.Interval {
		return nil, newUndefinedFunctionError(name, append(arguments, NewConstant(types.Null, valueType)))
	}
	if isContinuous && valueType.IsNumber() {
		result = types.Float8
	}
	if len(arguments) == 1 && arguments[0].Type().IsArray {
		result, parameters = result.Array(), append(parameters, types.Float8.Array())
	} else if len(arguments) == 1 {
		parameters = append(parameters, types.Float8)
	}
	return NewStableCall(name, result, parameters, append([]Expr{values, NewBoolean(isDescending)}, arguments...), func(operands []types.Datum) (types.Datum, error) {
		set := orderedSet{packed: operands[0], valueType: valueType, isDescending: operands[1].Bool()}
		for _, count := range listValueCounts(set.packed) {
			set.size += count
		}
		switch {
		case slices.ContainsFunc(operands, types.Datum.IsNull):
			return types.Null, nil
		case name == "mode":
			return set.getMode(), nil
		case result.IsArray:
			return set.listPercentiles(operands[2], isContinuous)
		}
		return set.getPercentile(operands[2], isContinuous)
	})
}

func (s orderedSet) listPercentiles(fractions types.Datum, isContinuous bool) (types.Datum, error) {
	var packed []byte
	for fraction := range fractions.Elements() {
		value, err := s.getPercentile(fraction, isContinuous)
		if err := cmp.Or(err, checkSize(int64(len(packed)), maxValueBytes)); err != nil {
			return types.Null, err
		}
		packed = value.AppendPacked(packed)
	}
	return types.NewBytes(packed), nil
}
