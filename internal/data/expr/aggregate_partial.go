package expr

import (
	"math"

	"ordex.invalid/ordex.git/internal/data/types"
)

const (
	// MaxPartialValueCount is the most values in one partial result.
	MaxPartialValueCount = 1 << 17
	// maxPartialBytes bounds a partial result that is not a scalar.
	maxPartialBytes = 64
)

// PartialAccumulator is the Accumulator of an aggregate that can be computed in parts.
type PartialAccumulator interface {
	// Merge adds count values, at least one, that are not NULL. value is their aggregate under GetPartialName.
	Merge(count int64, value types.Datum) error
}

// GetPartialName returns the aggregate that computes a part of a, or "" if a has no exact parts: a
// sum of floats depends on the order of its additions.
func (a *Aggregate) GetPartialName() string {
	switch a.Name {
	case "count", "min", "max", "bool_and", "bool_or", "every":
		return a.Name
	case "sum", "avg":
		if argument := a.arguments[0].Type().Base(); argument.IsInteger() || argument == types.Numeric || argument == types.Interval {
			return "sum"
		}
	}
	return ""
}

// IgnoresDuplicates reports whether adding a value again leaves the result equal.
func (a *Aggregate) IgnoresDuplicates() bool {
	_, isExtremum := a.NewAccumulator().(*extremum)
	return isExtremum
}

// GetMaxPartialBytes bounds the bytes of a partial result of values that satisfy FitsPartial. A scalar has none.
func (a *Aggregate) GetMaxPartialBytes() int {
	if a.result.IsScalar() || a.getStateKind() == stateIntegerSum {
		return 0
	}
	return maxPartialBytes
}

// FitsPartial reports whether MaxPartialValueCount values like value neither overflow nor exceed GetMaxPartialBytes.
func (a *Aggregate) FitsPartial(value types.Datum) bool {
	switch {
	case a.Name != "sum":
		return a.result.IsScalar() || len(value.Bytes()) <= maxPartialBytes
	case !value.IsBytes():
		return isSummable(value.Int(), math.MaxInt64)
	case a.result != types.Interval:
		return value.Numeric().HasHeader() && value.Numeric().IsSmall()
	case !a.result.CanRepresent(value):
		return false
	}
	interval := value.Interval()
	return isSummable(interval.Microseconds, math.MaxInt64) && isSummable(int64(interval.Days), math.MaxInt32) && isSummable(int64(interval.Months), math.MaxInt32)
}

func isSummable(value, maxTotal int64) bool {
	return value >= -maxTotal/MaxPartialValueCount && value <= maxTotal/MaxPartialValueCount
}

func (c *counter) Merge(count int64, _ types.Datum) error {
	c.count += count
	return nil
}

func (e *extremum) Merge(_ int64, value types.Datum) error { return e.Add(value) }

func (s *summation) Merge(count int64, value types.Datum) error {
	if s.argument == types.Interval {
		s.count += count - 1
		return s.Add(value)
	}
	s.count += count
	if value.IsBytes() {
		s.decimalTotal.Add(value.Numeric())
	} else {
		s.decimalTotal.AddInt(value.Int())
	}
	return nil
}

// AppendAccumulator adds the values of source after those of target. Both belong to one aggregate, which has a GetPartialName.
func AppendAccumulator(target, source Accumulator) error {
	switch source := source.(type) {
	case *counter:
		return target.(*counter).Merge(source.count, types.Null)
	case *summation:
		return target.(*summation).addTotals(source)
	}
	return target.Add(source.(*extremum).value)
}

func (s *summation) addTotals(source *summation) error {
	switch {
	case source.count == 0:
		return nil
	case s.argument == types.Interval:
		total, err := s.intervalTotal.Add(source.intervalTotal, 1)
		s.count, s.intervalTotal = s.count+source.count, total
		return err
	}
	total, err := source.decimalTotal.GetResult()
	if err != nil {
		return err
	}
	s.decimalTotal.AddInt(source.integerTotal)
	return s.Merge(source.count, types.NewBytes(total))
}
