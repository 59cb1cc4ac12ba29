package catalog

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
)

// Statistics holds the estimates for one table.
type Statistics struct {
	RowCount float64 `json:"row_count"`
	// Columns is indexed by position. It lacks the columns that were added after the sample.
	Columns []ColumnStatistics `json:"columns"`
	// Timestamp is the snapshot that was sampled, or 0 if that is unknown.
	Timestamp uint64 `json:"timestamp,omitempty"`
	// IsAutomatic marks the estimates that a gateway took by itself, perhaps in the middle of a load.
	IsAutomatic bool `json:"-"`
}

// ColumnStatistics holds the estimates for one column.
type ColumnStatistics struct {
	// DistinctCount is the number of distinct values other than NULL.
	DistinctCount float64 `json:"distinct_count"`
	NullFraction  float64 `json:"null_fraction"`
	// CommonValues is ordered by hash. It is empty unless the column is skewed.
	CommonValues []CommonValue `json:"common_values,omitempty"`
	// Histogram is empty, or divides the finite values of ConvertToScale into parts of equal size.
	Histogram []float64 `json:"histogram,omitempty"`
}

// CommonValue is the HashValue of a value, and the share of the rows that have it.
type CommonValue struct {
	Hash     uint64  `json:"hash"`
	Fraction float32 `json:"fraction"`
}

// HashValue returns a hash that is the same for equal values, also of different integer or text types.
func HashValue(dataType types.Type, value types.Datum) uint64 {
	var buffer [64]byte
	return xxhash.Sum64(encoding.KeyColumn{Type: dataType}.Append(buffer[:0], value))
}

// GetFraction returns the share of the rows with a common value, and 0 for any other hash.
func (c *ColumnStatistics) GetFraction(hash uint64) float64 {
	index, found := slices.BinarySearchFunc(c.CommonValues, hash, func(value CommonValue, hash uint64) int { return cmp.Compare(value.Hash, hash) })
	if !found {
		return 0
	}
	return float64(c.CommonValues[index].Fraction)
}

// GetRareFraction returns the share of the rows with one value that is not among CommonValues.
func (c *ColumnStatistics) GetRareFraction() float64 {
	remaining := 1 - c.NullFraction
	for _, value := range c.CommonValues {
		remaining -= float64(value.Fraction)
	}
	return max(remaining, 0) / max(c.DistinctCount-float64(len(c.CommonValues)), 1)
}

// HaveSameScale reports whether ConvertToScale applies to both types, and makes their values comparable.
// A time zone shifts a bound by hours, which is near enough for an estimate.
func HaveSameScale(left, right types.Type) bool {
	isTime := func(t types.Type) bool {
		return t.Base() == types.Date || t.Base() == types.Timestamp || t.Base() == types.TimestampTZ
	}
	return left.IsNumber() && right.IsNumber() || isTime(left) && isTime(right)
}

// ConvertToScale returns a number, or a time in microseconds, as a float.
func ConvertToScale(dataType types.Type, value types.Datum) float64 {
	switch {
	case dataType.IsFloat():
		return value.Float()
	case dataType.Base() == types.Date:
		return float64(value.Int()) * float64(24*time.Hour/time.Microsecond)
	case dataType.Base() == types.Numeric:
		// A value out of range gives an infinity.
		number, _ := strconv.ParseFloat(value.Numeric().String(), 64)
		return number
	}
	return float64(value.Int())
}

// GetFractionBelow returns the share of the values in the histogram that are below position.
func (c *ColumnStatistics) GetFractionBelow(position float64) float64 {
	index, _ := slices.BinarySearch(c.Histogram, position)
	if index == 0 || index == len(c.Histogram) {
		return float64(min(index, 1))
	}
	// Halving keeps the differences finite.
	low, high := c.Histogram[index-1]/2, c.Histogram[index]/2
	return (float64(index-1) + (position/2-low)/max(high-low, math.SmallestNonzeroFloat64)) / float64(len(c.Histogram)-1)
}
