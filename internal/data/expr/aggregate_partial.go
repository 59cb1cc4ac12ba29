package expr

import "ordex.invalid/ordex.git/internal/data/types"

// MaxPartialBytes bounds the aggregate of values that satisfy Aggregate.FitsPartial.
const MaxPartialBytes = 64

// PartialAccumulator is the Accumulator of an aggregate that can be computed in parts.
type PartialAccumulator interface {
	// Merge adds count values, at least one, that are not NULL. value is their aggregate under GetPartialName.
	Merge(count int64, value types.Datum) error
}

// GetPartialName returns the aggregate that computes a part of a, or "" if a has no exact parts: a
// sum of floats depends on the order of its additions, and one of intervals can overflow midway.
func (a *Aggregate) GetPartialName() string {
	switch a.Name {
	case "array_agg", "string_agg", "json_agg", "jsonb_agg", "json_object_agg", "jsonb_object_agg":
		return ""
	case "sum", "avg":
		if argument := a.arguments[0].Type().Base(); argument.IsInteger() || argument == types.Numeric {
			return "sum"
		}
		return ""
	}
	return a.Name
}

// IgnoresDuplicates reports whether adding a value again leaves the result equal.
func (a *Aggregate) IgnoresDuplicates() bool {
	_, isExtremum := a.NewAccumulator().(*extremum)
	return isExtremum
}

// FitsPartial reports whether value keeps the result of a within MaxPartialBytes.
func (a *Aggregate) FitsPartial(value types.Datum) bool {
	switch {
	case !value.IsBytes() || a.result.IsScalar():
		return true
	case a.Name == "sum":
		return value.Numeric().HasHeader() && value.Numeric().IsSmall()
	}
	return len(value.Bytes()) <= MaxPartialBytes
}

func (c *counter) Merge(count int64, _ types.Datum) error {
	c.count += count
	return nil
}

func (e *extremum) Merge(_ int64, value types.Datum) error { return e.Add(value) }

func (s *summation) Merge(count int64, value types.Datum) error {
	s.count += count
	if value.IsBytes() {
		s.decimalTotal.Add(value.Numeric())
	} else {
		s.decimalTotal.AddInt(value.Int())
	}
	return nil
}
