package statistics

import (
	"cmp"
	"math"
	"slices"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/pushdown"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

const (
	// A sample holds at most maxSampleRowCount rows and maxSampleValueCount values, which take 4 MiB.
	maxSampleRowCount   = 32_000
	maxSampleValueCount = 1 << 18
	// nullHash stands for NULL in a sample.
	nullHash = 0

	histogramPartCount  = 32
	maxCommonValueCount = 64
	// Among many values, a common one is sampled minCommonCount times, and minSkew times as often as the mean.
	minCommonCount = 10
	minSkew        = 3
)

// sample holds the rows whose keys have a pushdown.GetSampleLevel of at least level: one in 2^level.
// It raises the level whenever it is full.
type sample struct {
	table    *catalog.Table
	decoder  *encoding.Decoder
	capacity int
	level    int
	// levels has the level of each row, and hashes the hashes of its columns, row after row.
	levels []uint8
	hashes []uint64
	// scaled parallels hashes. It has catalog.ConvertToScale of each value, or NaN.
	scaled []float64
	// clusterEnds has the length of scaled after each run of adjacent rows, if the sample consists of such runs.
	clusterEnds []int
	row         []types.Datum
	scratch     []byte
}

func newSample(table *catalog.Table) (*sample, error) {
	slots := make([]encoding.ColumnSlot, len(table.Columns))
	for position := range slots {
		slots[position] = encoding.ColumnSlot{Column: position, Slot: position}
	}
	decoder, err := encoding.NewDecoder(table.GetPrimaryIndex().Layout, slots)
	return &sample{table: table, decoder: decoder, capacity: min(maxSampleRowCount, maxSampleValueCount/len(slots)), row: make([]types.Datum, len(slots))}, err
}

func (s *sample) addEntry(key, value []byte) error {
	level := pushdown.GetSampleLevel(key)
	if level < s.level {
		return nil
	}
	s.scratch = s.scratch[:0]
	if err := s.decoder.Decode(key, value, s.row, &s.scratch); err != nil {
		return err
	}
	for position, column := range s.row {
		hash, scaled := uint64(nullHash), math.NaN()
		// Rows keep the values of a dropped column until an erasure, which must not find them in a later sample.
		if dataType := s.table.Columns[position].Type; !column.IsNull() && !s.table.Columns[position].IsDropped {
			hash = catalog.HashValue(dataType, column)
			if catalog.HaveSameScale(dataType, dataType) {
				scaled = catalog.ConvertToScale(dataType, column)
			}
		}
		s.hashes, s.scaled = append(s.hashes, hash), append(s.scaled, scaled)
	}
	s.levels = append(s.levels, uint8(level))
	if len(s.levels) > s.capacity {
		s.raiseLevel()
	}
	return nil
}

// raiseLevel drops about half of the rows.
func (s *sample) raiseLevel() {
	s.level++
	width, levels, hashes, scaled := len(s.row), s.levels[:0], s.hashes[:0], s.scaled[:0]
	for index, level := range s.levels {
		if int(level) >= s.level {
			levels, hashes = append(levels, level), append(hashes, s.hashes[index*width:][:width]...)
			scaled = append(scaled, s.scaled[index*width:][:width]...)
		}
	}
	s.levels, s.hashes, s.scaled = levels, hashes, scaled
}

func (s *sample) estimateScannedCount() float64 { return math.Ldexp(float64(len(s.levels)), s.level) }

// estimateTable returns the statistics of a table of which scannedFraction was sampled.
func (s *sample) estimateTable(scannedFraction float64) *catalog.Statistics {
	scannedCount := s.estimateScannedCount()
	result := &catalog.Statistics{RowCount: math.Round(scannedCount / scannedFraction)}
	hashes := make([]uint64, len(s.levels))
	for position := range s.row {
		for index := range hashes {
			hashes[index] = s.hashes[index*len(s.row)+position]
		}
		column := estimateColumn(hashes, result.RowCount)
		if position == s.table.GetPrimaryIndex().KeyColumns[0].Position && scannedFraction < 1 {
			// The ranges that were left out have other values of this column.
			column = estimateColumn(hashes, scannedCount)
			column.DistinctCount, column.CommonValues = column.DistinctCount/scannedFraction, nil
		}
		result.Columns = append(result.Columns, column)
	}
	return result
}

// estimateColumn applies the Duj1 estimator of Haas and Stokes to a sample of a column of rowCount rows.
func estimateColumn(hashes []uint64, rowCount float64) (result catalog.ColumnStatistics) {
	counts := map[uint64]int{}
	for _, hash := range hashes {
		counts[hash]++
	}
	result.NullFraction = float64(counts[nullHash]) / float64(max(len(hashes), 1))
	sampledCount := float64(len(hashes) - counts[nullHash])
	delete(counts, nullHash)
	if sampledCount == 0 {
		return result
	}
	singletonCount := 0.0
	for _, count := range counts {
		if count == 1 {
			singletonCount++
		}
	}
	valueCount := rowCount * (1 - result.NullFraction)
	result.DistinctCount = sampledCount * float64(len(counts)) / (sampledCount - singletonCount + singletonCount*sampledCount/valueCount)
	result.CommonValues = listCommonValues(counts, sampledCount/float64(len(counts)), len(hashes))
	return result
}

// listCommonValues returns the most frequent values of a column, ordered by hash, or nil if it is not skewed.
func listCommonValues(counts map[uint64]int, meanCount float64, rowCount int) (values []catalog.CommonValue) {
	isComplete, leastCount, greatestCount := len(counts) <= maxCommonValueCount, rowCount, 0
	for hash, count := range counts {
		leastCount, greatestCount = min(leastCount, count), max(greatestCount, count)
		if isComplete || float64(count) >= max(minCommonCount, minSkew*meanCount) {
			values = append(values, catalog.CommonValue{Hash: hash, Fraction: float32(count) / float32(rowCount)})
		}
	}
	if greatestCount < max(minCommonCount, minSkew*leastCount) {
		return nil
	}
	slices.SortFunc(values, func(a, b catalog.CommonValue) int {
		return cmp.Or(cmp.Compare(b.Fraction, a.Fraction), cmp.Compare(a.Hash, b.Hash))
	})
	values = slices.Clone(values[:min(len(values), maxCommonValueCount)])
	slices.SortFunc(values, func(a, b catalog.CommonValue) int { return cmp.Compare(a.Hash, b.Hash) })
	return values
}
