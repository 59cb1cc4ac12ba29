package catalog

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"ordex/internal/encoding"
	"ordex/internal/sql/types"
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
